package long

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/index/segment/segfile"
)

const (
	// diskWait is longer than a few codes take from memory, and shorter than they take from any disk.
	diskWait = 60 * time.Microsecond
	// coldReads is for how many reads one that was slow makes a segment count as cold.
	coldReads = 16
)

// readCodes calls read, which reads the codes of some rows. If such reads have lately waited for the disk, it first
// asks for all of the rows at once. Otherwise it doesn't, since asking costs ten times as much as a cached code.
func (s *Segment) readCodes(rows []uint32, read func()) {
	if s.file == nil {
		read()
		return
	}
	if s.coldReads.Load() > 0 {
		s.coldReads.Add(-1)
		for _, row := range rows {
			s.fetch(int(row), int(row)+1)
		}
	}
	start := time.Now()
	read()
	if time.Since(start) > diskWait {
		s.coldReads.Store(coldReads)
	}
	for _, row := range rows {
		s.verify(int(row))
	}
}

// verify follows the reading of a row's code. It needs a segfile.Guard, and so does any search.
func (s *Segment) verify(row int) { s.file.Verify(segfile.Bytes(s.code(row))) }

// Damage returns what has been found wrong with the file that the codes are read from, if anything.
func (s *Segment) Damage() error { return s.file.Damage() }

// fetch asks the disk for the codes of the rows from start up to end, and doesn't wait for them.
func (s *Segment) fetch(start, end int) {
	if s.file != nil {
		from, to := start*s.engine.width, end*s.engine.width
		_ = unix.Madvise(segfile.Bytes(s.codes[from-from%os.Getpagesize():to]), unix.MADV_WILLNEED) // only advice
	}
}
