package shard

import (
	"math"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
)

// Most users may see most of the rows in their plans, and it costs least to refuse the few others that score well.
// A search that meets refusal after refusal stops, narrows its plan, and starts on the part again. Each step is taken
// only once the refusals have cost about as much as it will:
//
//  1. It drops the documents that the index knows to be hidden, 64 at a time.
//  2. It asks the whole rule about each document that is left, which covers every other cause.
//
// A search by words prunes by its best scores so far, so among hidden rows it prunes nothing. It starts again as a whole, with both steps.

// Asking the rule about documentsPerRefusal documents costs about what a search by words has spent on a row that it then refuses.
const documentsPerRefusal = 32

// allowedRefusals returns how many a search may meet before it starts again with narrow plans.
func (q *searcher) allowedRefusals() int {
	if r := q.req; q.isNarrow || r.Keywords == nil && r.Listing == nil && len(r.SampleTerms) == 0 {
		return math.MaxInt
	}
	documents := 0
	for i := range q.view.parts {
		documents += int(q.view.parts[i].Size())
	}
	return documentsPerRefusal*q.shard.tuning.refusals + documents/documentsPerRefusal
}

// rowsPerRefusal is about how many rows step 1 gets through in the time of a refusal.
const rowsPerRefusal = 8192

// searchPart adds the rows of the current part to the result.
func (q *searcher) searchPart(tag uint32) {
	mostRefusals := q.mostRefusals()
	if q.scanWithBundles(tag, mostRefusals) {
		return
	}
	runs := q.plan()
	if q.scan(runs, tag, mostRefusals) {
		return
	}
	documents := q.dropHidden(runs)
	if documents > q.shard.tuning.documents && q.scan(q.rowsOfSlots(), tag, 1+q.skippedRows()+documents/4) {
		return
	}
	q.scan(q.allowedRows(), tag, 0)
}

// mostRefusals returns how many a search of the current part may meet before step 1.
func (q *searcher) mostRefusals() int {
	return q.shard.tuning.refusals + q.skippedRows() + q.part.Rows()/rowsPerRefusal
}

// skippedRows guesses the rows that the request skips. These score well, and no step drops them.
func (q *searcher) skippedRows() int { return 16 * len(q.skipped.Members) }

// scan hands runs to the engine, and reports whether it got through them, or need not.
func (q *searcher) scan(runs []sets.Run, tag uint32, mostRefusals int) bool {
	if q.refusesByFilter { // those refusals are expected, and step 1 would spare none of them
		mostRefusals *= usualOdds
	}
	q.filter.Runs, q.filter.MostRefusals = runs, mostRefusals
	return q.abandoned || q.engine.Search(q.part.segment.vectors, q.filter, tag) || q.abandoned
}

// dropHidden sets q.slots to the documents in the runs that are not known to be hidden, and counts them.
func (q *searcher) dropHidden(runs []sets.Run) (documents int) {
	return q.dropMarked(runs, func(slots sets.Bitmap) { q.part.hidden.mark(slots, q.principals.Members, q.req.Level, q.req.Time) })
}

// dropMarked is dropHidden for the slots that mark sets, unless they have changed since the index was made.
func (q *searcher) dropMarked(runs []sets.Run, mark func(slots sets.Bitmap)) (documents int) {
	p, size := q.part, int(q.part.Size())
	q.planned, q.hidden = q.planned.Cleared(size), q.hidden.Cleared(size)
	for _, r := range runs {
		q.planned.SetSpan(p.SlotsOf(r))
	}
	q.applyRules()
	mark(q.hidden)
	for _, slot := range p.changed {
		q.hidden.ClearSpan(sets.Span{Start: slot, End: slot + 1})
	}
	q.slots = q.planned.AppendSpans(q.slots[:0], q.hidden)
	for _, s := range q.slots {
		documents += int(s.End - s.Start)
	}
	return documents
}

// rowsOfSlots returns the rows of q.slots.
func (q *searcher) rowsOfSlots() []sets.Run {
	q.set.Runs = q.appendRowsOfSlots(q.set.Runs[:0])
	return q.set.Runs
}

func (q *searcher) appendRowsOfSlots(runs []sets.Run) []sets.Run {
	for _, s := range q.slots {
		runs = append(runs, sets.Run{Start: q.part.RowsOf(s.Start).Start, End: q.part.RowsOf(s.End - 1).End})
	}
	return runs
}

// allowedRows returns those rows of q.slots that the user may see.
func (q *searcher) allowedRows() []sets.Run {
	runs := q.set.Runs[:0]
	var pace pace.Pacer
	for _, s := range q.slots {
		for at := s.Start; at < s.End; at++ {
			pace.Step(1)
			slot := &q.part.segment.slots[at]
			if st := slot.state(); q.allowsDocument(slot, st) && q.wantsDocument(at) {
				runs = appendUnretracted(runs, q.part.RowsOf(at), q.retractedChunks(slot, st))
			}
		}
	}
	q.set.Runs = runs
	return runs
}

// appendUnretracted appends a document's rows, less its sorted chunks.
func appendUnretracted(runs []sets.Run, rows sets.Run, chunks []uint64) []sets.Run {
	from := rows.Start
	for _, chunk := range chunks {
		if chunk < uint64(rows.End-rows.Start) {
			runs = sets.AppendRun(runs, sets.Run{Start: from, End: rows.Start + uint32(chunk)})
			from = rows.Start + uint32(chunk) + 1
		}
	}
	return sets.AppendRun(runs, sets.Run{Start: from, End: rows.End})
}
