package nearest

import "larkmoor.example/picket/internal/index/kernel"

// wholeRows is the part for signs of whole rows. Those are their own residuals, with no part along any direction.
var wholeRows = part{span: span{alignment{0, 1}, alignment{0, 1}}}

// scanRuns reads the signs at every position in some runs of a sheet, and at few others.
func (s *Searcher) scanRuns(sheet *sheet, runs []Run) {
	if len(runs) == 0 {
		return
	}
	s.begin(sheet, false, true)
	s.window.openPart(wholeRows)
	for _, run := range runs {
		s.addLongRun(run)
	}
	s.scanWindow()
	s.scoreDoubtful()
	s.finish()
}

// followInRowOrder moves the target if it has drifted. The few rows that a stream has listed are judged first, and the
// batch is summed again.
func (s *Searcher) followInRowOrder() {
	if s.target.hasDrifted(s.top.aim()) {
		s.scoreDoubtful()
		s.target.follow(s.top.aim())
		kernel.Scan(s.window.sheet.tiles, s.batch.tiles, &s.target.table, s.batch.sums)
	}
}

// fewRows cost about as much to score as to scan. A search that sees no more than this in all is exact.
const fewRows = 512

// scoreAll scores every row of a filter that has at most fewRows.
func (s *Searcher) scoreAll() {
	rows := s.few[:0]
	for _, run := range s.filter.Runs {
		for row := run.Start; row < run.End; row++ {
			rows = append(rows, row)
		}
	}
	for _, b := range s.filter.Bundles {
		for _, run := range b.Runs {
			rows = append(rows, b.Bundle.rows[run.Start:run.End]...)
		}
	}
	s.score(rows)
}
