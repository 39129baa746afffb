package shard

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/schema/wire"
)

// A segment may lack its postings: their file is yet to be checked after a start, or was damaged or of another format,
// or there was no room for it. It is searched by vector meanwhile, and the shard says that it can't be searched by
// words. The postings are made again from content, a piece at a time.

// errWordsLost ends the work that has found a segment's postings damaged.
var errWordsLost = errors.New("a segment's postings are damaged")

// WithWords runs a search by words or for samples, and reports whether every segment had its postings throughout.
// If not, what it found is incomplete.
func (s *Shard) WithWords(search func()) (complete bool) {
	losses := s.wordLosses.Load()
	s.searchedByWords.Store(true)
	if !s.hasWords() {
		return false
	}
	return s.guard(search) == nil && s.hasWords() && s.wordLosses.Load() == losses
}

func (s *Shard) hasWords() bool {
	v := s.view.Load()
	return v != nil && !slices.ContainsFunc(v.parts, func(p part) bool { return !p.segment.words().usable() })
}

// openWords gives the loaded segments, which are busy, their saved postings. That takes a pass over the files, which
// also brings them into the page cache, so it runs while the node loads its rules and versions.
//
// A gateway of protocol 8 doesn't know that a replica is warming (warm.go), and a busy cluster's share of searches would swamp it.
// So if searches by words are expected, they are then refused until the postings have been copied and have their bounds.
func (s *Shard) openWords(segments []*segment) {
	expected := s.takeWordsMarker() && !s.tuning.inForce(wire.MendsProtocol)
	for _, seg := range segments {
		seg.words().preparing.Store(expected)
		began := time.Now()
		if err := seg.words().open(s.running, s.wordsFile(seg), seg.Rows()); err != nil && s.running.Err() == nil {
			s.log.Warn("a segment's postings will be made again from content", "rows", seg.Rows(), "cause", err)
			seg.words().drop(s.wordsFile(seg))
		} else if seg.Rows() >= s.tuning.costlyRows {
			s.log.Info("checked a segment's postings", "rows", seg.Rows(), "took", time.Since(began))
		}
	}
	if expected {
		s.keepAndBoundWords(pages.Spare, s.isRunning)
	}
	for _, seg := range segments {
		seg.words().preparing.Store(false)
	}
	s.release(segments)
}

// checkWords checks the file of a busy segment's postings, and drops them if it is damaged. It must precede a merge
// and a purge, which would trip over the damage.
func (s *Shard) checkWords(ctx context.Context, seg *segment) error {
	w := seg.words()
	if w.lacking.Load() {
		return nil
	}
	err := w.index.Load().Check(ctx.Err)
	if !segfile.IsUnsound(err) && !w.damaged.Load() {
		return err
	}
	s.log.Warn("a segment's postings will be made again from content", "rows", seg.Rows(), "cause", err)
	w.drop(w.fileOr(s.wordsFile(seg)))
	return errWordsLost
}

// wordsFile returns the path of a busy segment's postings, or "" if it has not been saved.
func (s *Shard) wordsFile(seg *segment) string {
	if seg.file == "" {
		return ""
	}
	return filepath.Join(s.dir, seg.file) + wordsSuffix
}

// needsWords reports whether a row may still be found.
func (seg *segment) needsWords(row uint32) bool {
	return seg.slots[seg.SlotOf(row)].state().is(live) && !seg.vectors.IsErased(row)
}

// dueWarming picks a segment whose postings should be read into the page cache now. It needs s.mu.
func (s *Shard) dueWarming() *segment {
	for _, seg := range s.segments {
		if !seg.busy && seg.words().cold {
			return seg
		}
	}
	return nil
}

// warmWords reads a new segment's postings from start to end, once the files that they replace have gone. Searches
// would bring them in a page at a time. It reports whether there were any.
func (d *disk) warmWords(ctx context.Context) bool {
	s := d.shard
	seg := s.take(s.dueWarming)
	if seg == nil {
		return false
	}
	seg.words().cold = false
	_ = s.checkWords(ctx, seg) // it has dealt with any damage
	s.release([]*segment{seg})
	return true
}

// dueRemake picks a segment whose postings should be made again now. It needs s.mu.
func (s *Shard) dueRemake() *segment {
	for _, seg := range s.segments {
		if seg.words().lacking.Load() && !seg.busy && !seg.loaded && time.Now().After(s.nextRemake) {
			return seg
		}
	}
	return nil
}

// remakeIfDue makes one segment's postings again, and reports whether it tried.
func (d *disk) remakeIfDue(ctx context.Context) bool {
	s := d.shard
	seg := s.take(s.dueRemake)
	if seg == nil {
		return false
	}
	began, w := time.Now(), seg.words()
	s.endRemake(ctx, seg, began, (&remake{shard: s, catalog: seg.Catalog, wanted: seg.needsWords}).run(ctx, w, s.wordsFile(seg)))
	return true
}

// endRemake releases a segment whose postings have been made again, or could not be.
func (s *Shard) endRemake(ctx context.Context, seg *segment, began time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.busy, s.remakeFailure = false, ""
	if err == nil {
		s.log.Info("made a segment's postings again", "rows", seg.Rows(), "took", time.Since(began))
	} else if ctx.Err() == nil {
		s.log.Warn("cannot make a segment's postings again", "rows", seg.Rows(), "error", err)
		pause := longestPause / 2 * s.tuning.retryPause
		if errors.Is(err, errUnreadable) { // a sound copy has been asked for
			pause = min(pause, s.tuning.retryPause+time.Since(began))
		}
		s.remakeFailure, s.nextRemake = err.Error(), time.Now().Add(pause)
	}
	s.publish()
}
