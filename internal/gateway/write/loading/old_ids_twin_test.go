package loading_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A claim is one of many on the same form.
type claim struct {
	number int
	words  []string
	moved  bool
}

func newClaim(number int) *claim {
	return &claim{number: number, words: strings.Fields("the policyholder was examined at home by our own doctor who found that " +
		"no more treatment is needed for now and that a return to work may be expected before the end of next spring")}
}

func (c *claim) text() string {
	return fmt.Sprintf("This form is for claims of injury. Claim %d says %s", c.number, strings.Join(c.words, " "))
}

// Feeds and programs write claims to an old id, with edits, notes and dates. Some are merged into the new id, which a
// person renews. The twin never looks at a text: it knows whether the old id has been reused since the last move.
func TestADateReachesTheNewIDJustIfItsDocumentHasMovedThere(t *testing.T) {
	before := []string{"", "", "", "VOID\n", "[Closed 2019] ", "Lapsed - "}
	after := []string{"", "", ". Lapsed.", " (lapsed)", " - Lapsed", "; see 12", ", Void", "—Void", " [Ended 1 May]", "\nLapsed. See Policy 9."}
	for seed := range uint64(200) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 4))
		claims := []*claim{newClaim(17), newClaim(18), newClaim(19)}
		// The old id has the claim at, and the date has.
		at, has, want := claims[0], 2060, 2060
		merged := []string{at.text()}
		f.load(expiring("old", has, at.text()))
		move := reusing(2000, renamed("old", document("new", merged...)))
		f.load(move)
		at.moved = true
		for step := range 16 {
			switch r.IntN(8) {
			case 0, 1:
				want = 2090
				require.NoError(t, f.SetExpiry("new", new(inYear(want).AsTime().UnixMicro())))
			case 2:
				if !at.moved {
					merged, at.moved, want = append(merged, at.text()), true, min(want, has)
					move = reusing(2001+step, renamed("old", document("new", merged...)))
				}
				f.load(move)
			case 3:
				at = claims[r.IntN(len(claims))]
				at.moved = false
				f.load(reusing(2001+step, document("old", at.text())))
			default:
				if i := r.IntN(len(at.words)); r.IntN(3) == 0 {
					at.words[i] = "re" + at.words[i]
				}
				doc := document("old", before[r.IntN(len(before))]+at.text()+after[r.IntN(len(after))])
				load := []*picketv1.Load{nil, nil, {Source: "feed"}, {Source: "retention"}}[r.IntN(4)]
				if r.IntN(3) == 0 {
					has--
					if doc.ExpiresAt = inYear(has); at.moved {
						want = has
					}
				} else if load == nil && r.IntN(2) == 0 {
					doc.ExpiresAt = inYear(has) // a repeat is no news
				}
				f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: load})
			}
			require.Equal(t, want, f.year("new"), "seed %d, step %d", seed, step)
		}
	}
}

func TestAnUndatedNoteMakesNoNewsOfAnOldDate(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2020, flood))
	f.load(renamed("old", expiring("new", 2090, flood)))
	for _, doc := range []*picketv1.Document{document("old", flood+"\nLapsed."), expiring("old", 2020, flood+"\nLapsed. Renewed.")} {
		f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
	}
	require.Equal(t, 2090, f.year("new"))
}

func TestADateReachesAnIDOnTheWayThatHasGotANote(t *testing.T) {
	f := newFeed(t)
	f.load(document("a", flood))
	f.load(renamed("a", document("b", flood)))
	f.load(renamed("b", document("c", flood)))
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("b", flood, "See C.")}})
	f.send(loadOf("retention", expiring("a", 2020, flood)))
	require.Equal(t, 2020, f.year("b"))
}

func TestOnlyANewTimeMakesASecondMerge(t *testing.T) {
	first, second := newClaim(17).text(), newClaim(18).text()
	for year, want := range map[int]int{2024: never, 2026: 2020} {
		f := newFeed(t)
		f.load(document("old", first))
		f.load(reusing(2024, renamed("old", document("new", first))))
		f.load(reusing(2025, document("old", second)))
		f.load(reusing(year, renamed("old", document("new", first, second))))
		f.load(expiring("old", 2020, second))
		require.Equal(t, want, f.year("new"), year)
	}
}
