package shard

import (
	"cmp"

	"larkmoor.example/picket/internal/index/sets"
)

// owe takes the outcome of erasing some rows of a busy segment, among them all that were owed.
func (seg *segment) owe(rows []sets.Run, err error) {
	seg.owedRows = nil
	if err != nil {
		seg.owedRows = sets.NewBitmap(seg.Rows())
		seg.owedRows.SetRuns(rows)
	}
}

// withOwed returns some rows of a busy segment, and those that are owed.
func (seg *segment) withOwed(rows []sets.Run) (all []sets.Run) {
	if seg.owedRows == nil {
		return rows
	}
	seg.owedRows.SetRuns(rows)
	for row := range uint32(seg.Rows()) {
		if seg.owedRows.Has(row) {
			all = sets.AppendRun(all, sets.Run{Start: row, End: row + 1})
		}
	}
	return all
}

// eraseFailure needs s.mu. The debt of a segment that goes passes to the sweep of its files.
func (s *Shard) eraseFailure() string {
	failure := cmp.Or(s.sweepFailure, s.shredFailure)
	for _, seg := range s.segments {
		failure = cmp.Or(failure, seg.eraseFailure)
	}
	return failure
}

// noteFailure keeps the outcome of a step of erasing, which stands until the step's next try. It needs s.mu.
func (s *Shard) noteFailure(failure *string, warning string, err error) {
	if err == nil {
		*failure = ""
		return
	}
	if s.running.Err() != nil {
		return
	}
	if *failure == "" {
		s.log.Warn(warning, "error", err)
	}
	*failure = err.Error()
}

// publishFailure is noteFailure for the disk's worker. It makes no new view, which would wake that worker to try again at once.
func (s *Shard) publishFailure(failure *string, warning string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteFailure(failure, warning, err)
	stats := s.Stats()
	stats.EraseFailure = s.eraseFailure()
	s.stats.Store(&stats)
}
