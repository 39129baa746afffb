package long

import (
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
)

// AppendEstimates appends the score of each of a segment's rows, by its code and the query of the last Start.
// A row without a vector scores zero.
func (s *Searcher) AppendEstimates(to []float32, seg *Segment, rows []uint32) []float32 {
	defer runtime.KeepAlive(seg)
	dots := s.candidates.dots[:]
	for part := range slices.Chunk(rows, scoreRows) {
		seg.readCodes(part, func() { kernel.LongDots(seg.codes, part, s.query.rounded, dots) })
		for i, row := range part {
			to = append(to, float32(dots[i])*max(seg.scales[row], 0)/queryUnit)
		}
	}
	return to
}
