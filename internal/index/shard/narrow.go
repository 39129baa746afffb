package shard

// Most users may see most of the rows in their plans, and it costs least to refuse the few others that score well.
// A search that meets refusal after refusal stops, narrows its plan, and starts on the part again. Each step is taken
// only once the refusals have cost about as much as it will:
//
//  1. It drops the documents that the index knows to be hidden, 64 at a time.
//  2. It asks the whole rule about each document that is left, which covers every other cause.

// rowsPerRefusal is about how many rows step 1 gets through in the time of a refusal.
const rowsPerRefusal = 8192

// searchPart adds the rows of the current part to the result.
func (q *searcher) searchPart(tag uint32) {
	skipped := 16 * len(q.skipped.members) // these score well, and no step drops them
	mostRefusals := q.shard.tuning.refusals + skipped + q.part.rows()/rowsPerRefusal
	if q.scanWithBundles(tag, mostRefusals) {
		return
	}
	runs := q.plan()
	if q.scan(runs, tag, mostRefusals) {
		return
	}
	documents := q.dropHidden(runs)
	if documents > q.shard.tuning.documents && q.scan(q.rowsOfSlots(), tag, 1+skipped+documents/4) {
		return
	}
	q.scan(q.allowedRows(), tag, 0)
}

// scan hands runs to the engine, and reports whether it got through them, or need not.
func (q *searcher) scan(runs []run, tag uint32, mostRefusals int) bool {
	q.filter.Runs, q.filter.MostRefusals = runs, mostRefusals
	return q.abandoned || q.engine.search(q.part.segment.vectors, q.filter, tag) || q.abandoned
}

// dropHidden sets q.slots to the documents in the runs that are not known to be hidden, and counts them.
func (q *searcher) dropHidden(runs []run) (documents int) {
	p, size := q.part, int(q.part.size())
	q.planned, q.hidden = q.planned.cleared(size), q.hidden.cleared(size)
	for _, r := range runs {
		q.planned.setSpan(p.slotsOf(r))
	}
	p.hidden.mark(q.hidden, q.principals.members, q.req.Level, q.req.Time)
	for _, slot := range p.changed {
		q.hidden.clearSpan(span{slot, slot + 1})
	}
	q.slots = q.planned.appendSpans(q.slots[:0], q.planned.whole(), q.hidden, nil)
	for _, s := range q.slots {
		documents += int(s.end - s.start)
	}
	return documents
}

// rowsOfSlots returns the rows of q.slots.
func (q *searcher) rowsOfSlots() []run {
	runs := q.set.runs[:0]
	for _, s := range q.slots {
		runs = append(runs, run{Start: q.part.rowsOf(s.start).Start, End: q.part.rowsOf(s.end - 1).End})
	}
	q.set.runs = runs
	return runs
}

// allowedRows returns those rows of q.slots that the user may see.
func (q *searcher) allowedRows() []run {
	runs := q.set.runs[:0]
	var pace pacer
	for _, s := range q.slots {
		for at := s.start; at < s.end; at++ {
			pace.step(1)
			slot := &q.part.segment.slots[at]
			if st := slot.state(); q.allowsDocument(slot, st) && q.wantsDocument(at) {
				runs = appendUnretracted(runs, q.part.rowsOf(at), q.retractedChunks(slot, st))
			}
		}
	}
	q.set.runs = runs
	return runs
}

// appendUnretracted appends a document's rows, less its sorted chunks.
func appendUnretracted(runs []run, rows run, chunks []uint64) []run {
	from := rows.Start
	for _, chunk := range chunks {
		if chunk < uint64(rows.End-rows.Start) {
			runs = appendRun(runs, run{Start: from, End: rows.Start + uint32(chunk)})
			from = rows.Start + uint32(chunk) + 1
		}
	}
	return appendRun(runs, run{Start: from, End: rows.End})
}
