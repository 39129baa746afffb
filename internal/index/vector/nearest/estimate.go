package nearest

import (
	"runtime"
	"slices"
)

// AppendEstimates appends the score of each of a segment's rows, by its code and the query of the last Start.
func (s *Searcher) AppendEstimates(to []float32, seg *Segment, rows []uint32) []float32 {
	st := seg.store.Load()
	defer runtime.KeepAlive(st)
	for part := range slices.Chunk(rows, scoreRows) {
		st.dots(part, &s.query, s.dots[:])
		for _, product := range s.dots[:len(part)] {
			to = append(to, float32(product)*(1.0/dotScale))
		}
	}
	return to
}
