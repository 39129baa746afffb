package long

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const (
	// diskWait is longer than a few codes take from memory, and shorter than they take from any disk.
	diskWait = 60 * time.Microsecond
	// coldReads is for how many reads one that was slow makes a segment count as cold.
	coldReads = 16
)

// multiply sets the products of the query with the codes of some rows. If reads of the segment's file have lately waited
// for the disk, it first asks for all of the rows at once, and waits for them through s.Wait. Otherwise it doesn't, since
// asking costs ten times as much as a cached code.
func (s *Searcher) multiply(seg *Segment, rows []uint32, products []int32) {
	read := func() { kernel.LongDots(seg.codes, rows, s.query.rounded, products) }
	cold := seg.isCold()
	if cold {
		seg.coldReads.Add(-1)
	}
	switch {
	case !slices.ContainsFunc(rows, seg.isInFile):
		read()
	case cold:
		s.Wait(func() { seg.timeRead(func() { seg.load(rows) }) })
		read()
	default:
		seg.timeRead(read)
	}
	for _, row := range rows {
		seg.verify(int(row))
	}
}

// isInFile reports whether a row's code has no copy in private memory.
func (s *Segment) isInFile(row uint32) bool { return !s.file.IsCopied(segfile.Bytes(s.code(int(row)))) }

func (s *Segment) isCold() bool { return s.coldReads.Load() > 0 }

// timeRead makes the segment count as cold, if a read of its codes is slow.
func (s *Segment) timeRead(read func()) {
	start := time.Now()
	if read(); time.Since(start) > diskWait {
		s.coldReads.Store(coldReads)
	}
}

// load returns once the codes of some rows are in memory. The disk reads them side by side.
func (s *Segment) load(rows []uint32) {
	for _, row := range rows {
		s.fetch(int(row), int(row)+1)
	}
	for _, row := range rows {
		segfile.Await(s.pagesOf(int(row), int(row)+1))
	}
}

// File returns the file that the codes are read from, or nil if they are in memory.
func (s *Segment) File() *segfile.File { return s.file }

// verify follows the reading of a row's code. It needs a segfile.Guard, and so does any search.
func (s *Segment) verify(row int) { s.file.Verify(segfile.Bytes(s.code(row))) }

// Damage returns what has been found wrong with the file that the codes are read from, if anything.
func (s *Segment) Damage() error { return s.file.Damage() }

// fetch asks the disk for the codes of the rows from start up to end, and doesn't wait for them.
func (s *Segment) fetch(start, end int) {
	if s.file != nil {
		_ = unix.Madvise(s.pagesOf(start, end), unix.MADV_WILLNEED) // only advice
	}
}

// pagesOf returns the codes of the rows from start up to end, from the beginning of their first page.
func (s *Segment) pagesOf(start, end int) []byte {
	from, to := start*s.engine.width, end*s.engine.width
	return segfile.Bytes(s.codes[from-from%os.Getpagesize() : to])
}
