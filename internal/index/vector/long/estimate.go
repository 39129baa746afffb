package long

import (
	"runtime"
	"slices"
)

// AppendEstimates appends the score of each of a segment's rows, by its code and the query of the last Start.
// A row without a vector scores zero.
func (s *Searcher) AppendEstimates(to []float32, seg *Segment, rows []uint32) []float32 {
	defer runtime.KeepAlive(seg)
	dots := s.candidates.dots[:]
	for part := range slices.Chunk(rows, scoreRows) {
		s.multiply(seg, part, dots)
		for i, row := range part {
			to = append(to, float32(dots[i])*max(seg.scales[row], 0)/queryUnit)
		}
	}
	return to
}

// Similarity is AppendEstimates for one row. It depends on no other row.
func (s *Searcher) Similarity(seg *Segment, row uint32) float32 {
	var score [1]float32
	return s.AppendEstimates(score[:0], seg, append(s.candidates.rows[:0], row))[0]
}
