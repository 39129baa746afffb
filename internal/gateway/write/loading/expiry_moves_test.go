package loading_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// reusing gives a document the moved_at with which it takes over its id.
func reusing(year int, doc *picketv1.Document) *picketv1.Document {
	doc.MovedAt = inYear(year)
	return doc
}

func TestADateOnAnOldIDFollowsUntilTheIDIsReused(t *testing.T) {
	for _, plain := range []bool{true, false} {
		for _, text := range []string{flood, fire} {
			for isReused, want := range map[bool]int{false: 2020, true: never} {
				f := newFeed(t)
				if plain {
					f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("old", flood)}})
				} else {
					f.load(document("old", flood))
				}
				f.load(renamed("old", document("new", flood)))
				doc := expiring("old", 2020, text)
				if doc.Title = "Expired"; isReused {
					reusing(2026, doc)
				}
				f.send(loadOf("retention", doc))
				require.Equal(t, want, f.year("new"), "plain %v: %s", plain, text)
			}
		}
	}
}

func TestADatePassesANewcomerOnItsWay(t *testing.T) {
	f := newFeed(t)
	f.load(document("a", flood))
	f.load(renamed("a", document("b", flood)))
	f.load(renamed("b", document("c", flood)))
	f.load(reusing(2026, document("b", fire)))
	f.send(loadOf("retention", expiring("a", 2020, flood)))
	require.Equal(t, never, f.year("b"))
	require.Equal(t, 2020, f.year("c"))
}

func TestADatedCorrectionThatNeverMovedNeedsNoShard(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("a", 2030, flood))
	f.IndexDown = true
	f.load(expiring("a", 2029, fire))
	require.Equal(t, 2029, f.year("a"))
}

// A claim on a form is renumbered. Feeds and programs then correct its words under the old id, until another claim on the
// same form takes that, and says so. The twin keeps the earliest date that came with the first claim.
func TestADateFollowsAnEditOfAnOldIDButNoOtherClaimOnItsForm(t *testing.T) {
	for seed := range uint64(150) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 3))
		words := strings.Fields("the policyholder was examined at home by our own doctor, who found that no more treatment is needed for now.")
		claims := []string{"Claim 17 of Ann Lee: ", "Claim 18 of Ann Lee: ", "Claim 17 of Bo Lee: ", "Claim 17 of Ann Lee ann@b.example: "}
		r.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
		claim, want := claims[0], never
		f.load(document("old", claim+strings.Join(words, " ")))
		f.load(renamed("old", document("new", []string{claim, "Claim 99: "}[r.IntN(2)]+strings.Join(words, " "))))
		for step := range 8 {
			if r.IntN(8) == 0 {
				claim = claims[1]
				f.load(reusing(2026, document("old", claim)))
			}
			if r.IntN(4) > 0 {
				i := r.IntN(len(words))
				words[i] = "re" + words[i]
			}
			doc := document("old", claim+strings.Join(words, " "))
			if r.IntN(2) == 0 {
				if doc.ExpiresAt = inYear(2060 - step); claim == claims[0] {
					want = 2060 - step
				}
			}
			load := []*picketv1.Load{nil, {Source: "feed"}, {Source: "retention"}}[r.IntN(3)]
			f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: load})
			require.Equal(t, want, f.year("new"), "seed %d, step %d", seed, step)
		}
	}
}
