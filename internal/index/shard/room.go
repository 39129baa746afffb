package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"larkmoor.example/picket/internal/base/space"
)

// Large merges are made on the disk or not at all, since memory could not hold them. One that has no room is put off,
// and the smaller ones that fit go on.

const (
	// Segments leave so many bytes of a disk to content, or that share of a small one.
	reservedBytes, reservedShare = 512 << 20, 8
	// rowBytes is about what a row takes of a segment's files, besides its postings and nine bits a dimension.
	rowBytes = 64
	// longestPause bounds the pause after a failure, in multiples of the first.
	longestPause = 32
)

// room is what the disk has for segments. It belongs to the shard's mutex.
type room struct {
	free int
	// failure is that of the last large merge. No other begins before retryAt, and each pause is twice the last.
	failure error
	retryAt time.Time
	pause   time.Duration
}

// bytes returns how much may be written now.
func (r *room) bytes() int {
	if r.failure != nil && time.Now().Before(r.retryAt) {
		return 0
	}
	return r.free
}

// note takes the outcome of a merge on the disk.
func (r *room) note(err error, firstPause time.Duration) {
	if r.failure = err; err == nil {
		r.pause = 0
		return
	}
	r.pause = min(max(2*r.pause, firstPause), longestPause*firstPause)
	r.retryAt = time.Now().Add(r.pause)
}

// freeBytes returns what segments may take of a directory's disk. The directory need not exist yet.
func freeBytes(dir string) int {
	disk, err := space.Of(dir)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return freeBytes(parent)
	}
	return max(0, int(disk.AvailBytes)-min(reservedBytes, int(disk.TotalBytes)/reservedShare)) // both are 0 after an error
}

// A shortage is the error of work that needs so many more bytes of the disk.
type shortage int

// Error rounds the figure up, since one that changed with every put would be hard to read.
func (s shortage) Error() string {
	const step = 100 << 20
	return fmt.Sprintf("it needs up to %d MiB more of the disk", (s/step+1)*step>>20)
}

// checkRoom refuses to write so many bytes if the disk has no room for them.
func (s *Shard) checkRoom(bytes int) error {
	if short := bytes - s.tuning.freeBytes(s.dir); short > 0 {
		return shortage(short)
	}
	return nil
}

// DiskBytes returns how much of the disk the segments have or may take.
func (s *Shard) DiskBytes() int {
	bytes := s.tuning.freeBytes(s.dir)
	files, _ := os.ReadDir(s.dir) // no directory, no files
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += int(info.Size())
		}
	}
	return bytes
}

// measureRoom looks at the disk, and brings Stats up to date with it.
func (s *Shard) measureRoom() {
	free := s.tuning.freeBytes(s.dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.free = free
	stats := s.Stats()
	stats.Merging, stats.PutOff = s.merging(), s.putOff()
	s.stats.Store(&stats)
}

// A bulk is the size of the live rows of some segments.
type bulk struct{ rows, postings int }

func (b bulk) with(seg *segment) bulk {
	share := float64(seg.liveRows) / float64(seg.Rows())
	return bulk{b.rows + seg.liveRows, b.postings + int(share*float64(seg.words().size()))}
}

// bulkOf needs the shard's mutex.
func bulkOf(segments ...*segment) (b bulk) {
	for _, seg := range segments {
		b = b.with(seg)
	}
	return b
}

// fileBytes returns about how much of the disk a segment of that size takes.
func (s *Shard) fileBytes(b bulk) int { return b.postings + b.rows*(rowBytes+s.space.Dimensions*9/8) }

// roomToMerge returns how much of the disk a merge needs, which is none if it is small enough for memory.
func (s *Shard) roomToMerge(b bulk) int {
	if b.postings < s.tuning.largePostings && b.rows < s.tuning.onDiskRows() {
		return 0
	}
	return s.fileBytes(b)
}

// putOff says why a merge that is due can't begin, if there is one. It needs s.mu.
func (s *Shard) putOff() string {
	needed := s.roomToMerge(bulkOf(s.dueMergeWithin(s.tuning.quietRatio, unlimited, unlimited)...))
	switch {
	case needed > s.room.free:
		return shortage(needed - s.room.free).Error()
	case needed > 0 && s.room.failure != nil:
		return s.room.failure.Error()
	}
	return ""
}
