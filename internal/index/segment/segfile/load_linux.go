package segfile

import "golang.org/x/sys/unix"

// load reads part of a mapping from the disk. In a system call, unlike a fault, that doesn't keep other goroutines
// from the processor.
func load(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_POPULATE_READ) } // only advice

// join makes one huge page of a stretch that has been loaded, which takes a millisecond or two unless it is one already.
// A machine whose memory is full caches a file in small pages, however it was written.
func join(mapped []byte) {
	_ = unix.Madvise(mapped, unix.MADV_COLLAPSE) // only advice
	load(mapped)                                 // the new page is locked only once it is mapped
}
