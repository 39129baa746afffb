package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// workOf returns the exact census for Ana, and holds the two cheaper bounds to it.
func (w *twin) workOf(text string) (work int) {
	q, _ := w.withOperators(text, 10)
	q.Vector = nil
	w.shard.searchSteadily(q.ShardSearchRequest, onlyTurn{}, func(s *searcher) {
		if search := s.newWordSearch(q.Keywords, s.goOn); search.scorer.Condition != nil {
			work, _ = search.workOfVisibleRows()
			require.GreaterOrEqual(w.t, search.workOfPlannedRows(), min(work, search.allowedWork()), text)
			require.GreaterOrEqual(w.t, search.workOfAllRows(), work, text)
		}
	})
	return work
}

func (w *twin) putHidden(documents ...*picketv1.Document) {
	w.putWritten(documents...)
	for _, d := range documents {
		w.set("doc:"+d.Id, keys.Viewer, "user:ana", false)
	}
	w.flush()
}

// A search that meets the good chunks first would never read the costly ones. Each limit is tried from both sides.
func TestTheOrderOfRowsDecidesNoRefusal(t *testing.T) {
	const tooManyToList = mostWork / inverted.ReadingWork
	tuning := finalized(defaultTuning)
	tuning.rankingAllowance = 2 // the least that tells the two limits apart
	tooManyToRank := tuning.rankingAllowance * tooManyToList
	good := withTexts("good", slices.Repeat([]string{"insurer insurer insurer"}, 50)...)
	for _, costly := range []int{tooManyToList - 51, tooManyToList, tooManyToRank - 51, tooManyToRank} {
		for _, isGoodFirst := range []bool{true, false} {
			w := newTwin(t, 1, tuning)
			documents := []*picketv1.Document{good, withTexts("costly", slices.Repeat([]string{"insurance of the roof"}, costly)...)}
			if !isGoodFirst {
				slices.Reverse(documents)
			}
			w.putWritten(documents[0])
			w.putWritten(documents[1])
			w.putHidden(withTexts("hidden", slices.Repeat([]string{"insurance"}, 100)...))
			for text, isCostly := range map[string]bool{"insurer -insura*": true, `insurer -"insurance"`: false, "insura*": false} {
				for _, listing := range []*wire.ListingRequest{nil, {}, {Order: &wire.Order{Key: "opened"}}} {
					q, _ := w.withOperators(text, 10)
					q.Vector, q.Listing = nil, listing
					var found, tooMany int
					if listing == nil {
						found, tooMany = len(w.shard.Search(q.ShardSearchRequest)), tooManyToRank
					} else {
						found, tooMany = len(w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil).Contents), tooManyToList
					}
					require.Equal(t, isCostly && costly >= tooMany, GaveUp(q.Keywords), "%s, %d chunks, %v", text, costly, listing)
					require.Equal(t, GaveUp(q.Keywords), found == 0, text)
				}
			}
		}
	}
}

// A gateway believes a refusal if it allows all that the shard names, so those alone must be too costly.
func TestARefusalNamesEnoughDocumentsForItsLimit(t *testing.T) {
	const perListing = 4
	tuning := finalized(defaultTuning)
	tuning.rankingAllowance = 2
	w := newTwin(t, 1, tuning)
	for i := range 2 * perListing {
		texts := slices.Repeat([]string{"insurance"}, mostWork/inverted.ReadingWork/perListing)
		w.putWritten(withTexts(fmt.Sprint("d", i), texts...))
	}
	q, _ := w.withOperators("insurer -insura*", 10)
	q.Vector = nil
	w.shard.Search(q.ShardSearchRequest)
	require.Len(t, q.Keywords.GetCharged().GetContents(), 2*perListing)
}

// Ana sees too many chunks of insurance for all to be read. A ranked search needs to read none of them.
func TestARankedSearchIsAnsweredWhereACountIsTooCostly(t *testing.T) {
	w := newTwin(t, 1, finalized(defaultTuning))
	w.putWritten(withTexts("good", slices.Repeat([]string{"insurer insurer insurer"}, 50)...))
	w.putWritten(withTexts("costly", slices.Repeat([]string{"insurance of the roof"}, 2*mostWork/inverted.ReadingWork)...))
	q, _ := w.withOperators("insurer -insura*", 10)
	q.Vector = nil
	require.Len(t, w.shard.Search(q.ShardSearchRequest), 10)

	q.Listing = &wire.ListingRequest{}
	w.shard.List(q.ShardSearchRequest, onlyTurn{}, nil)
	require.True(t, GaveUp(q.Keywords))
}

// One shard has only what Ana may see. The other has it in other segments, among hidden documents with other forms of her words.
func TestTheCostOfOperatorsDependsOnlyOnWhatTheUserMaySee(t *testing.T) {
	alone, among := newTwin(t, 1, finalized(defaultTuning)), newTwin(t, 2, finalized(small))
	random := alone.rng
	some := func(id string) *picketv1.Document {
		d := withTexts(id, someForms(random, 1+random.IntN(8)), someForms(random, 20))
		d.Title, d.Metadata = someForms(random, 2), map[string]string{"claimant": "The Kowalski", "note": someForms(random, 12)}
		return d
	}
	visible := []*picketv1.Document{withTexts("forms", "public relations")}
	for i := range 150 {
		visible = append(visible, some(fmt.Sprint("d", i)))
	}
	alone.putWritten(visible...)
	slices.Reverse(visible)
	for i, d := range visible {
		among.putWritten(d)
		among.putHidden(some(fmt.Sprint("hidden", i)), withTexts(fmt.Sprint("other", i), "relatedly insurability carpeting subsidise"))
	}
	among.awaitMerges()

	// "relatedly" has the stem of "relations", and the same code in a wording.
	texts := []string{"public -relatedl*", `relatedl* -"of the"`, "flood -insurab*", `title:insurab* OR title:kowalski`}
	for range 300 {
		texts = append(texts, someOperators(random, 1+random.IntN(2)))
	}
	costs := map[int]bool{}
	for _, text := range texts {
		work := alone.workOf(text)
		require.Equal(t, work, among.workOf(text), text)
		costs[work] = true
	}
	require.Greater(t, len(costs), 50)
}

func TestEveryCheckOfAPhraseIsCounted(t *testing.T) {
	w := newTwin(t, 1, finalized(defaultTuning))
	w.putWritten(withTexts("a", slices.Repeat([]string{"the roof of the house"}, 100)...), withTexts("b", "a flood of the house"))
	for text, want := range map[string]int{
		`"of the" OR "the roof"`: 201, `flood -"of the"`: 4, `"of the" -roof`: 1, "roof -flood": 0, "roo* AND house": 0,
	} {
		require.Equal(t, want, w.workOf(text), text)
	}
}
