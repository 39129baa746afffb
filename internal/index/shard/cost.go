package shard

import (
	"math/bits"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// Postings cost a query no more than its terms' lists, but its operators may have wordings and text read for every row. A shard
// gives such a query up before it begins, by a census of all the rows that the user may see and the request wants. So a
// refusal tells nothing of the other rows, nor of the order that they have brought about.
//
// A stale shard may be wrong about what the user may see, so one that gives up names the documents that it counted, for the
// gateway to recheck.

// mostWork takes about a second. A listing does all the work that its census counts.
const mostWork = 1 << 22

// allowedWork is more for a ranked search, which nearly always passes over all but a thousandth of the rows for their scores.
func (w wordSearch) allowedWork() int {
	if w.req.Listing != nil {
		return mostWork
	}
	return mostWork * w.shard.tuning.rankingAllowance
}

// GaveUp reports whether a search has been abandoned for its cost. The keywords may be nil.
func GaveUp(keywords *wire.Keywords) bool { return keywords.GetReading() >= mostWork }

// givesUp reports whether the search is too costly, and if so notes that in its request. Two cheaper bounds spare nearly every
// search the exact count.
func (w wordSearch) givesUp() bool {
	if w.scorer.Condition == nil || w.workOfAllRows() < w.allowedWork() || w.workOfPlannedRows() < w.allowedWork() {
		return false
	}
	work, charged := w.workOfVisibleRows()
	if work < w.allowedWork() {
		return false
	}
	w.req.Keywords.Reading, w.req.Keywords.Charged = mostWork, &wire.Listing{}
	describeDocuments(w.req.Keywords.Charged, charged)
	return true
}

func (w wordSearch) workOfAllRows() (work int) {
	for i := range w.view.parts {
		work += w.view.parts[i].mostWork(w.scorer.Condition)
	}
	return work
}

func (p *part) mostWork(c *keyword.Condition) int {
	x := p.segment.words().acquire()
	defer x.Release()
	return x.MostWork(c)
}

// workOfPlannedRows stops at allowedWork.
func (w wordSearch) workOfPlannedRows() (work int) {
	w.takeCensus(func(_ uint32, rows uint64, each int) bool {
		work += each * bits.OnesCount64(rows)
		return work < w.allowedWork()
	})
	return work
}

// workOfVisibleRows stops at allowedWork, and also returns the documents that it has counted. It passes over those of which the
// request says that something is withheld.
func (w wordSearch) workOfVisibleRows() (work int, charged []listed) {
	isCharged := map[uint64]bool{} // by content id
	w.takeCensus(func(first uint32, rows uint64, each int) bool {
		w.effort.Spend(askingEffort * bits.OnesCount64(rows))
		for ; rows != 0; rows &= rows - 1 {
			row := first + uint32(bits.TrailingZeros64(rows))
			if !w.allows(row) || w.toldWithheld(row) != nil {
				continue
			}
			work += each
			slot := w.part.SlotOf(row)
			if id := w.part.ID(slot); !isCharged[id] {
				isCharged[id], charged = true, append(charged, listed{Key: w.part.Key(slot), part: w.part, slot: slot, row: row})
			}
		}
		return work < w.allowedWork()
	})
	return work, charged
}

// takeCensus makes each part the current one in turn, until count has had enough.
func (w wordSearch) takeCensus(count inverted.CountWork) {
	goOn := true
	for i := 0; i < len(w.view.parts) && goOn; i++ {
		w.part = &w.view.parts[i]
		w.takeCensusOfPart(func(first uint32, rows uint64, each int) bool {
			goOn = count(first, rows, each)
			return goOn
		})
	}
}

func (w wordSearch) takeCensusOfPart(count inverted.CountWork) {
	runs := w.plan()
	if len(runs) == 0 {
		return
	}
	x := w.part.segment.words().acquire()
	defer x.Release()
	facts := inverted.Facts{Documents: w.part.Catalog, RowsMeeting: w.rowsWithValue}
	x.Census(w.scorer.Condition, runs, facts, len(w.req.Vector) > 0, w.effort, count)
}
