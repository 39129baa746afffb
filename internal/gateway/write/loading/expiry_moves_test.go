package loading_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// reusing gives a document the moved_at with which it comes to its id.
func reusing(year int, doc *picketv1.Document) *picketv1.Document {
	doc.MovedAt = inYear(year)
	return doc
}

// A document is renumbered, with or without edits. Feeds and programs go on writing to its old ids: its text, or quite
// another. None of that is served. The twin keeps the earliest date of a load, and a program is told that it did nothing.
func TestADateOnAnEndedIDReachesTheDocument(t *testing.T) {
	for seed := range uint64(150) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 1))
		ids, texts, want := []string{"0"}, map[string][]string{"0": {flood, theft}}, never
		if seed%2 == 0 {
			f.load(document("0", texts["0"]...))
		} else {
			f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("0", texts["0"]...)}})
		}
		for step := 1; step < 14; step++ {
			present := ids[len(ids)-1]
			if step == 1 || r.IntN(6) == 0 {
				next := fmt.Sprint(step)
				if ids, texts[next] = append(ids, next), texts[present]; r.IntN(2) == 0 {
					texts[next] = []string{fmt.Sprint("Edition ", step, "."), flood}
				}
				f.send(loadOf("policies", renamed(present, document(next, texts[next]...))))
				continue
			}
			old := ids[r.IntN(len(ids)-1)]
			doc := document(old, [][]string{texts[old], {fmt.Sprint(fire, step)}}[r.IntN(2)]...)
			if r.IntN(2) == 0 {
				doc.ExpiresAt = inYear(2060 - step)
			}
			if source := []string{"", "policies", "retention"}[r.IntN(3)]; source == "" {
				_, err := f.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
				require.Equal(t, feedmoves.Ended, refusal.ReasonOf(err))
			} else if f.send(loadOf(source, doc)); doc.ExpiresAt != nil {
				want = 2060 - step
			}
			require.Equal(t, want, f.year(present), "seed %d, step %d", seed, step)
			require.True(t, f.stored(old).Withdrawn)
		}
	}
}

func TestARefusedNewcomersDateIsNotTheMovedDocuments(t *testing.T) {
	f := newFeed(t)
	f.load(document("a", flood))
	f.load(renamed("a", document("b", flood)))
	f.load(renamed("b", document("c", flood)))
	require.Equal(t, picketv1.LoadOutcome_KIND_ID_ENDED, f.load(reusing(2026, expiring("b", 2021, fire))).Kind)
	require.Equal(t, never, f.year("c"))
	f.send(loadOf("retention", expiring("a", 2020, flood)))
	require.Equal(t, []int{2020, 2020}, []int{f.year("b"), f.year("c")})
}

// A feed renames a to b with an expiry, and the next night merges c into b and postpones that. The first night comes late.
func TestAnOutdatedLinesExpiryYieldsToItsSourcesLaterOne(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", document("a", flood), document("c", fire)))
	f.load(reusing(2003, keeping(renamed("c", expiring("b", 2099, flood, fire)))))
	require.Equal(t, picketv1.LoadOutcome_KIND_OUTDATED, f.load(reusing(2002, renamed("a", expiring("b", 2020, flood)))).Kind)
	require.Equal(t, 2099, f.year("b"))
	require.True(t, f.stored("a").Withdrawn)
}

func TestAnOutdatedLinesExpiryBindsALaterIDThatNamesNone(t *testing.T) {
	f, late := newFeed(t), reusing(2002, renamed("a", expiring("b", 2020, flood)))
	f.load(document("a", flood))
	f.load(reusing(2003, renamed("b", document("c", flood))))
	f.load(late)
	require.Equal(t, 2020, f.year("c"))
	require.NoError(t, f.SetExpiry("c", nil))
	f.load(late)
	require.Equal(t, never, f.year("c"), "a repeat is no news")
}

// keeping has a line name its own id.
func keeping(doc *picketv1.Document) *picketv1.Document {
	doc.MovedFrom = append(doc.MovedFrom, doc.Id)
	return doc
}

func TestOnlyANewTimeMakesASecondMerge(t *testing.T) {
	for year, want := range map[int]int{2024: never, 2026: 2020} {
		f := newFeed(t)
		f.load(document("old", flood))
		f.load(reusing(2024, renamed("old", document("new", flood))))
		f.load(reusing(2025, keeping(document("old", fire))))
		f.load(reusing(year, renamed("old", document("new", flood, fire))))
		require.NoError(t, f.SetExpiry("old", new(inYear(2020).AsTime().UnixMicro())))
		require.Equal(t, want, f.year("new"), year)
	}
}

func TestADatedCorrectionThatNeverMovedNeedsNoShard(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("a", 2030, flood))
	f.IndexDown = true
	f.load(expiring("a", 2029, fire))
	require.Equal(t, 2029, f.year("a"))
}

// The feed has named a date before a night that comes late, and that night brings it forward.
func TestAnOutdatedLinesExpiryYieldsToNoEarlierLine(t *testing.T) {
	for _, dated := range []string{"a", "c"} {
		f := newFeed(t)
		f.load(document("a", flood))
		f.load(expiring(dated, 2099, flood))
		f.load(reusing(2003, keeping(renamed("b", document("c", flood, fire)))))
		f.load(reusing(2002, renamed("a", expiring("b", 2020, flood))))
		require.Equal(t, 2020, f.year("c"), dated)
	}
}

// The feed postpones the date under the late line's id or a later one, and the document then moves on without naming it.
func TestAnOutdatedLinesExpiryStopsWhereItsSourceHasNamedAnother(t *testing.T) {
	for _, isOnALaterLine := range []bool{false, true} {
		f := newFeed(t)
		f.load(document("a", flood))
		if isOnALaterLine {
			f.load(reusing(2003, renamed("b", document("c", flood))))
		}
		f.load(reusing(2003, renamed("b", expiring("c", 2099, flood))))
		f.load(reusing(2003, renamed("b", document("c", flood, fire))))
		f.load(reusing(2004, renamed("c", document("d", flood))))
		f.load(reusing(2002, renamed("a", expiring("b", 2020, flood))))
		require.Equal(t, []int{2020, 2099, 2099}, []int{f.year("b"), f.year("c"), f.year("d")})
	}
}
