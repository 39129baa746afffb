package shard

import (
	"larkmoor.example/picket/internal/index/sets"
)

// A costly search by words is divided among a shard's replicas. They copy their large segments from one another, so each can take
// some stripes of the largest one's rows. Each also searches all of its other segments, in which they differ. So a chunk that all
// of them have is found, provided that they have divided the same rows. See journal/stripes-across-replicas.md.

// leastStripes make tuning.stripedRows. That keeps a stripe long, and still deals a user's folders out evenly.
const leastStripes = 16

// mayStripe reports whether the search could be divided. One with operators can't, since it is refused by a census of all its rows.
func (w wordSearch) mayStripe() bool {
	parts := w.view.parts
	return w.scorer.Condition == nil && len(parts) > 0 && parts[0].Rows() >= w.shard.tuning.stripedRows
}

// takeStripe narrows the search to the request's stripe, if it can. It returns the rowOrder of the segment that it divides, or 0.
func (w wordSearch) takeStripe() (striped uint64) {
	count, own := w.req.Stripes, w.req.Stripe
	if count <= 1 || own >= count || !w.mayStripe() {
		return 0
	}
	p, length := &w.view.parts[0], max(1, w.shard.tuning.stripedRows/leastStripes)
	boundary := func(stripe int) uint32 { // between documents
		if stripe*length >= p.Rows() {
			return uint32(p.Rows())
		}
		return p.RowsOf(p.SlotOf(uint32(stripe * length))).Start
	}
	w.striped, w.stripes = p, w.stripes[:0]
	for stripe := int(own); stripe*length < p.Rows(); stripe += int(count) {
		w.stripes = sets.AppendRun(w.stripes, sets.Run{Start: boundary(stripe), End: boundary(stripe + 1)})
	}
	return p.segment.rowOrder(uint64(length))
}

// rowOrder returns a number that is not 0, and is the same only for segments with the same chunks in the same stripes.
func (seg *segment) rowOrder(stripeLength uint64) uint64 {
	seg.hashOnce.Do(func() {
		for slot := range seg.Size() {
			seg.hashOfRows = sets.Mix(seg.hashOfRows+seg.ID(slot)) + uint64(seg.RowsOf(slot).End)
		}
	})
	return sets.Mix(seg.hashOfRows+stripeLength) | 1
}
