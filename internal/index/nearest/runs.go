package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

// scanRuns searches in row order: it reads the signs of every row in the filter, and of few others.
func (s *Searcher) scanRuns() {
	b := &s.batch
	b.n = 0
	for _, run := range s.filter.Runs {
		for row := run.Start; row < run.End; {
			block := row / blockRows
			end := min(run.End, (block+1)*blockRows)
			mask := uint64(math.MaxUint64) >> ((blockRows - (end - row)) % blockRows) << (row % blockRows)
			row = end
			if b.n > 0 && b.blocks[b.n-1] == block {
				b.pending[b.n-1] |= mask
				continue
			}
			if b.n == batchBlocks {
				s.scanBatch()
			}
			b.blocks[b.n], b.pending[b.n] = block, mask
			b.n++
		}
	}
	s.scanBatch()
}

// scanBatch scores the promising rows of the batch, and empties it.
func (s *Searcher) scanBatch() {
	b := &s.batch
	kernel.Scan(s.seg.signs, b.blocks[:b.n], &s.query.table, b.sums[:])
	// While the bar is low, take the best sums first: they raise it, and most of the rest then fall short.
	for edge := s.firstEdge(b.n); ; edge -= edgeStep {
		cut := int(s.cutFor(s.top.bar))
		if edge < cut+edgeStep/2 || edge < -3*edgeStep {
			edge = cut
		}
		for i := range b.cuts[:b.n] {
			b.cuts[i] = int8(edge)
		}
		s.score(b.pick())
		if edge <= int(s.cutFor(s.top.bar)) {
			break
		}
	}
	s.spend(b.n)
	b.n = 0
}

// edgeStep is the width of a band of sums: about 0.6 of their deviation over unrelated rows.
const edgeStep = 9

// firstEdge returns a sum that about 2k unrelated rows in so many blocks would exceed.
func (s *Searcher) firstEdge(blocks int) int {
	ratio := float64(blocks*blockRows) / float64(2*s.top.k)
	return int(kernel.SumScale * (math.Sqrt(2*math.Log(max(ratio, 1))) - 0.8))
}
