package shard

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// Searches read postings and long vectors straight from their files, and verify what they read. A scrub reads those
// files over and over, to find damage before a search does. From then until it has been mended, the searches that would
// read the file are refused, and go to another replica.
const (
	// Each kind of file has a scrub of its own, which works a hundredth of the time, and rests between passes.
	scrubRestFactor = 100
	scrubRest       = time.Second
	// copiedRestFactor is for postings that searches read from a copy in memory, so that damage can't harm them.
	copiedRestFactor = 1000
	// longScrubRest is for the files that only a start or a peer would read.
	longScrubRest = time.Hour
)

var errReplaced = errors.New("the file has been replaced")

// isSearched reports whether searches read the files with a suffix.
func (s *Shard) isSearched(suffix string) bool {
	return suffix == wordsSuffix || suffix == vectorsSuffix && s.engine.ReadsFiles()
}

// scrub doesn't rest from an alarm until the end of the next whole pass.
func (s *Shard) scrub(ctx context.Context, suffix string, alarm <-chan struct{}) {
	rest := longScrubRest
	if s.isSearched(suffix) {
		rest = scrubRest
	}
	for {
		alarmed := false
		select {
		case <-ctx.Done():
			return
		case <-alarm:
			alarmed = true
		case <-time.After(rest):
		}
		duty := clock.DutyCycle{RestFactor: scrubRestFactor, LongestRest: time.Second}
		s.scrubOnce(suffix, func() {
			if duty.RestFactor = scrubRestFactor; suffix == wordsSuffix && s.areWordsCopied() { // a pass takes many minutes
				duty.RestFactor = copiedRestFactor
			}
			if !alarmed && len(alarm) == 0 {
				duty.Rest(ctx)
			}
		})
	}
}

func (s *Shard) areWordsCopied() bool {
	copied := true
	for _, x := range s.acquireWords() {
		copied = copied && (x.InHeap() || x.File().Copied() >= x.Size())
		x.Release()
	}
	return copied
}

// hurryScrubs has all files checked at once. It reports false if that had been asked for already.
func (s *Shard) hurryScrubs() (news bool) {
	news = true
	for _, alarm := range s.alarms {
		select {
		case alarm <- struct{}{}:
		default:
			news = false
		}
	}
	return news
}

func (s *Shard) scrubOnce(suffix string, rest func()) {
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	for _, seg := range segments {
		if suffix == wordsSuffix {
			s.scrubWords(seg, rest)
		} else {
			s.scrubFile(seg, suffix, rest)
		}
	}
}

// findDamage runs a check of one of a segment's files, and returns the damage, if there is any. It doesn't make the
// segment busy, and lets go of a file that has been replaced, so that no merge or erasure waits for it.
func (s *Shard) findDamage(seg *segment, check func(pause func() error) error, replaced func() bool, rest func()) error {
	if !segfile.IsUnsound(check(func() error {
		if rest(); replaced() {
			return errReplaced
		}
		return s.running.Err()
	})) {
		return nil
	}
	seg.patching.Lock()
	defer seg.patching.Unlock()
	if err := check(s.running.Err); segfile.IsUnsound(err) {
		return err
	}
	return nil
}

// fileOf returns the name of a segment's files, and whether the shard still has the segment.
func (s *Shard) fileOf(seg *segment) (name string, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.file, s.byNumber[seg.number] == seg
}

func (s *Shard) isGone(seg *segment) bool {
	_, current := s.fileOf(seg)
	return !current
}

// scrubWords leaves damaged postings to be dropped by a later pass, if some worker has the segment.
func (s *Shard) scrubWords(seg *segment, rest func()) {
	w := seg.words()
	if x := w.index.Load(); w.usable() && x.Acquire() {
		replaced := func() bool { return w.index.Load() != x || s.isGone(seg) }
		if s.findDamage(seg, x.Check, replaced, rest) != nil && !replaced() {
			s.mu.Lock()
			w.damaged.Store(true)
			s.publish()
			s.mu.Unlock()
		}
		x.Release()
	}
	taken := s.take(func() *segment {
		if w.damaged.Load() && !w.lacking.Load() && !seg.busy && s.byNumber[seg.number] == seg {
			return seg
		}
		return nil
	})
	if taken != nil {
		_ = s.checkWords(s.running, seg) // it drops them
		s.release([]*segment{seg})
	}
}

func (s *Shard) scrubFile(seg *segment, suffix string, rest func()) {
	name, current := s.fileOf(seg)
	if name == "" || !current || seg.damagedVectors.Load() {
		return
	}
	check := func(pause func() error) error { return segfile.Scrub(filepath.Join(s.dir, name)+suffix, pause) }
	if err := s.findDamage(seg, check, func() bool { return s.isGone(seg) }, rest); err != nil && !s.isGone(seg) {
		s.spoil(seg, suffix, err)
	}
}

// spoil has a merge replace a segment with a damaged file.
func (s *Shard) spoil(seg *segment, suffix string, damage error) {
	s.log.Warn("a segment's file is damaged, so a merge will make it again", "rows", seg.Rows(), "cause", damage)
	if s.isSearched(suffix) {
		seg.damagedVectors.Store(true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.spoilt = true
	s.publish()
}
