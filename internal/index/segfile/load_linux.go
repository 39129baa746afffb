package segfile

import "golang.org/x/sys/unix"

// load reads part of a mapping from the disk. In a system call, unlike a fault, that doesn't keep other goroutines
// from the processor.
func load(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_POPULATE_READ) } // only advice
