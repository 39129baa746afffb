package shard

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/wire"
)

// Postings of earlier formats are read, merged and, until the upgrade is final, written as before, so a node can go back.
// After that each is made again from content, and is searched meanwhile. Those that lack only the text keep their lists.

// wordsFormat returns the newest format that postings may have.
func (s *Shard) wordsFormat() inverted.Format {
	switch {
	case s.tuning.inForce(wire.RulesProtocol):
		return inverted.Current
	case s.tuning.inForce(wire.PostingsProtocol):
		return inverted.Textless
	}
	return inverted.Outdated
}

func (w *words) format() inverted.Format { return w.index.Load().Format() }

// dueUpgrade picks the smallest segment whose postings should be brought to the current format. Whatever is merged with
// one gets its format, and the small ones are merged most. It needs s.mu.
func (s *Shard) dueUpgrade() (due *segment) {
	if time.Now().Before(s.nextRemake) {
		return nil
	}
	for _, seg := range s.segments {
		if seg.words().format() < s.wordsFormat() && !seg.busy && !seg.loaded && (due == nil || seg.Rows() < due.Rows()) {
			due = seg
		}
	}
	return due
}

// upgradeIfDue upgrades one segment's postings, and reports whether it tried. Replicas take turns with large ones, since a
// gateway can avoid one slow replica, and not all.
func (d *disk) upgradeIfDue(ctx context.Context) bool {
	s := d.shard
	seg := s.take(s.dueUpgrade)
	if seg == nil {
		return false
	}
	if exchange := s.exchange.Load(); exchange != nil && seg.Rows() >= s.tuning.costlyRows {
		defer exchange.EndTurn()
		if !exchange.TakeTurn(ctx) {
			s.release([]*segment{seg})
			clock.Sleep(ctx, s.tuning.retryPause/8) // the release may wake this worker
			return false
		}
	}
	began := time.Now()
	err := d.upgradeWords(ctx, seg)
	if segfile.IsUnsound(err) && errors.Is(s.checkWords(ctx, seg), errWordsLost) {
		s.release([]*segment{seg}) // to be made again at once, from content alone
		return true
	}
	s.endRemake(ctx, seg, began, err)
	return true
}

// upgradeWords needs the segment to be busy.
func (d *disk) upgradeWords(ctx context.Context, seg *segment) error {
	s := d.shard
	w, made := seg.words(), lackingWords(s, seg.Rows())
	r := remake{shard: s, catalog: seg.Catalog, wanted: seg.needsWords, inBackground: true}
	if w.format() == inverted.Textless { // its lists are those of the current format
		r.lender, r.shred = w.withText(), d.shred
		if err := s.checkRoom(w.size() + w.size()/8); err != nil && !r.lender.InHeap() {
			return err
		}
		// The new rows take about two thirds of the postings' size, and are merged from their files in another order.
		defer s.leaveToCache(w.size()*2/3, pages.Spare)()
	}
	if err := r.run(ctx, made, ""); err != nil {
		return err
	}
	saved := s.wordsFile(seg)
	for saved != "" && !s.mayErase() { // a peer is copying the old file
		if !clock.Sleep(ctx, s.tuning.retryPause) {
			made.Close()
			return ctx.Err()
		}
	}
	// The new postings lack the rows that were dead, and a start would take that for damage unless those are erased.
	made.segment = seg
	if err := s.eraseUnwanted(seg, made); err != nil {
		made.Close()
		return err
	}
	var err error
	if old := w.fileOr(saved); old != "" {
		err = segfile.Remove(old) // to be zeroed, as a file that is merely replaced would not be
	}
	if saved != "" {
		err = cmp.Or(err, made.Save(saved))
	}
	if err != nil {
		made.Close()
		w.drop(w.fileOr(saved))
		return err
	}
	w.unsaved, w.cold, w.unwanted = made.unsaved, made.cold, made.unwanted
	w.take(made.index.Load())
	return nil
}

// eraseUnwanted erases the unwanted rows of a busy segment, and of postings that are about to become its own.
func (s *Shard) eraseUnwanted(seg *segment, made *words) (err error) {
	seg.patching.Lock()
	defer seg.patching.Unlock()
	rows := s.unwantedRows(seg)
	if len(rows) == 0 {
		return nil
	}
	tripped := s.guard(func() {
		if err = made.Erase(rows, ""); err == nil {
			err = seg.erase(rows, strings.TrimSuffix(s.wordsFile(seg), wordsSuffix))
		}
	})
	return errors.Join(tripped, err)
}
