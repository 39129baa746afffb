package shard

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
)

// A row's postings lie all over their file. Blanking them takes a pass over it, and writes a page for each of the
// row's terms. So in a large file they wait, for as long as that work calls for, and are blanked together.
const (
	// purgeBytesPerRow is about how much is written for one row, and reading the file counts for a share of its size.
	purgeBytesPerRow, purgeReadShare = 256 << 10, 16
	// While searches arrive, a purge works a third of the time, until it has to hurry to end within the epoch.
	purgeRestFactor = 2
	purgeRestsFor   = 45 * time.Second
)

// Erase blanks the rows' wordings in the file, and leaves their postings to purgeIfDue.
func (w *words) Erase(rows []sets.Run, path string) error {
	if w.lacking.Load() {
		return nil // they will be made without these rows
	}
	x := w.withText()
	w.unwanted = w.unwanted.With(x, rows)
	if path = w.fileOr(path); path == "" {
		return nil // Save or purgeIfDue will erase them
	}
	return x.EraseWordings(path, rows, w.unwanted)
}

// withText returns the postings of a busy segment, ready to have rows erased or left out of a merge.
func (w *words) withText() *inverted.Index {
	x := w.index.Load()
	x.RowMayHave = func(row uint32, word *keyword.Word) bool {
		has := true
		w.shard.readRow(w.segment, row, nil, func(r *keyword.Reader) { has = r.HasListed(word) })
		return has
	}
	return x
}

// purgeWait returns how long the unwanted rows wait, from when the first of them became so.
func (w *words) purgeWait() time.Duration {
	t, size := &w.shard.tuning, w.index.Load().Size()
	work := min(size, size/purgeReadShare+w.unwanted.Rows.Count()*purgeBytesPerRow)
	return time.Duration(float64(max(work-t.freePurgeBytes, 0)) * float64(t.purgeWaitPerByte) * w.patience)
}

func (w *words) isPurgeDue() bool {
	return w.unwanted.Rows != nil && (w.shard.isHurried() || time.Since(w.unwanted.Since) >= w.purgeWait())
}

// purgeIfDue blanks the unwanted postings of a busy segment, if they have waited long enough. Postings in the heap are
// small, so they are made again at once, without those rows.
func (s *Shard) purgeIfDue(seg *segment) error {
	w := seg.words()
	if w.unwanted.Rows != nil && w.index.Load().InHeap() {
		return w.takeWanted("")
	}
	if !w.isPurgeDue() {
		return nil
	}
	if err := s.checkWords(s.running, seg); errors.Is(err, errWordsLost) {
		return nil // their file has gone
	} else if err != nil {
		return err
	}
	began, duty := time.Now(), clock.DutyCycle{RestFactor: purgeRestFactor, LongestRest: 20 * time.Millisecond}
	return w.purge(s.running, w.fileOr(s.wordsFile(seg)), func() {
		if !s.idle() && time.Since(began) < purgeRestsFor {
			duty.Rest(s.running)
		}
	})
}

// purge blanks the unwanted postings in the file that they are mapped from, and calls rest now and then.
func (w *words) purge(ctx context.Context, path string, rest func()) error {
	if w.unwanted.Rows == nil {
		return nil
	}
	if err := w.withText().ErasePostings(ctx, path, w.unwanted.Rows, rest); err != nil {
		return err
	}
	w.unwanted = inverted.Unwanted{}
	return nil
}
