package pages

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// Huge pages could use up the reserve before any copy of postings has been given back. So while memory is short, they
	// are taken at a gigabyte a second.
	stepBytes, stepPause = 32 << 20, 32 * time.Millisecond
)

func mapPages(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	// Both are only advice. A huge page's first touch can take milliseconds, and in a system call,
	// unlike a fault, it doesn't keep other goroutines from the processor.
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	for step := range slices.Chunk(b, stepBytes) {
		if len(step) == stepBytes && Spare() < 0 {
			time.Sleep(stepPause)
		}
		for page := range slices.Chunk(step, hugePage) {
			_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE)
		}
	}
	return b, nil
}

func unmapPages(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic("pages: unmapping a segment: " + err.Error())
	}
}
