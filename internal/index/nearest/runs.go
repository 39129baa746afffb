package nearest

// scanRuns searches in row order: it reads the signs of every row in the filter, and of few others.
func (s *Searcher) scanRuns() {
	b := &s.batch
	b.limit, s.share = firstBlocks, 1
	for _, run := range s.filter.Runs {
		for row := run.Start; row < run.End; {
			block := row / blockRows
			end := min(run.End, (block+1)*blockRows)
			mask := lowBits(end-row) << (row % blockRows)
			row = end
			if last := len(b.blocks) - 1; b.window() > 0 && b.blocks[last] == block {
				b.pending[last] |= mask
				continue
			}
			if b.window() == windowBlocks {
				s.closeWindow()
			}
			b.add(block, mask)
		}
	}
	if b.window() > 0 {
		s.closeWindow()
	}
	s.finishBatch()
}

func (s *Searcher) closeWindow() {
	// Whole rows are their own residuals: they have no part along any direction.
	b, whole := &s.batch, alignment{A: 0, PerResidual: 1}
	b.parts = append(b.parts, part{span: span{whole, whole}, start: int32(len(b.sums)), end: int32(len(b.blocks)), perTable: 1})
	s.scanWindow()
}

// fewRows are cheaper to score than to scan. A search that sees no more than this in all is exact.
const fewRows = 256

// scoreAll scores every row of a filter that has at most fewRows.
func (s *Searcher) scoreAll() {
	rows := s.few[:0]
	for _, run := range s.filter.Runs {
		for row := run.Start; row < run.End; row++ {
			rows = append(rows, row)
		}
	}
	s.score(rows)
}
