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
		s.multiply(seg, part, dots)
		for i, row := range part {
			to = append(to, float32(dots[i])*max(seg.scales[row], 0)/queryUnit)
		}
	}
	return to
}

// AppendCeilings appends a score that each of some rows exceeds about once in a thousand times, or less often. It reads their
// records, which are a sixth of their codes' size and never on disk. It appends nothing for a segment that has none.
func (s *Searcher) AppendCeilings(to []float32, seg *Segment, rows []uint32) []float32 {
	const wider = 3.2 / margin // a caller may ask about each winner, where a search loses only those near its last
	if !seg.hasRecords() || len(rows) == 0 {
		return to
	}
	defer runtime.KeepAlive(seg)
	if s.query.centredOn != &seg.mean[0] {
		s.query.centre(seg.mean)
	}
	var sums [screenedTogether]int32
	p, base := s.query.preparePlanes(), s.query.atMean+2.0/factorUnit
	for some := range slices.Chunk(rows, screenedTogether) {
		kernel.SumBits(seg.records.lines, some, p.lines, sums[:])
		for i, row := range some {
			gain, margin := p.estimate(sums[i], seg.records.end(row))
			to = append(to, base+gain+wider*margin)
		}
	}
	return to
}

// Similarity is AppendEstimates for one row. It depends on no other row.
func (s *Searcher) Similarity(seg *Segment, row uint32) float32 {
	var score [1]float32
	return s.AppendEstimates(score[:0], seg, append(s.candidates.rows[:0], row))[0]
}
