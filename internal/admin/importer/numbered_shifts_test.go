package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Most of each record belongs to its id, and its one sentence of its own has a new figure. The twin is the list of claims.
func TestWallsFollowNumberedRecordsPastMuchTextThatStays(t *testing.T) {
	for seed := range 12 {
		f := claimsFeed{site: newSite(t), r: rand.New(rand.NewPCG(uint64(seed), 10))}
		for range 130 {
			f.names = append(f.names, f.word())
		}
		claims, form := f.r.Perm(40), strings.Join(f.names[50:50+seed%3*40], " ")
		night := func(isLater bool) {
			var texts []string
			for i, claim := range claims {
				texts = append(texts, fmt.Sprintf("Claim %d has a reserve of %d euros. This place in the queue is handled by clerk %s. %s",
					4000+7*claim, f.r.IntN(100_000), []string{f.names[i], fmt.Sprint(i)}[seed%2], form))
			}
			f.loadQueue(texts, isLater)
		}
		night(false)
		claims = slices.Insert(claims, 0, 40)
		night(true)
		var want []string
		at := seed / 6 * 15
		for i := 2; i < 40; i += 5 {
			f.closeSomehow(2, fmt.Sprint(i))
			if want = append(want, fmt.Sprintf("doc:%d,blocked,user:ben", i)); i >= at {
				want = append(want, fmt.Sprintf("doc:%d,blocked,user:ben", i+1))
			}
		}
		claims = slices.Insert(claims, at, 41)
		night(true)
		require.ElementsMatch(t, want, f.wallRows(), "seed %d", seed)
	}
}
