package shard

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// shred zeroes and unlinks the removed files that no search maps any more. It counts an erasure that waited for them.
func (d *disk) shred() {
	s := d.shard
	if time.Now().Before(d.nextShred) {
		return
	}
	removed, err := segfile.Removed(s.dir)
	for _, path := range removed {
		_, failure := segfile.Shred(s.running, path)
		err = errors.Join(err, failure)
	}
	if d.uncounted && !slices.ContainsFunc(d.awaited, mayExist) {
		if failure := durable.SyncDir(s.dir); failure == nil || errors.Is(failure, fs.ErrNotExist) {
			d.uncounted, d.awaited = false, nil
			s.erasures.Add(1)
		} else {
			err = errors.Join(err, failure)
		}
	}
	s.publishFailure(&s.shredFailure, "cannot erase the files of old segments", err)
	if err != nil {
		d.nextShred = time.Now().Add(s.tuning.retryPause)
	}
}

func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// abandon gives the next sweep the unsaved postings of a segment that has gone, though searches may still read it.
// It needs s.mu.
func (s *Shard) abandon(seg *segment) {
	if w := seg.words(); w.unsaved != "" {
		s.abandoned, w.unsaved = append(s.abandoned, w.unsaved), ""
	}
}

// removeFiles leaves to shred those of some files that exist.
func removeFiles(paths ...string) (errs error) {
	for _, path := range paths {
		if err := segfile.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			errs = errors.Join(errs, err)
		}
	}
	return errs
}
