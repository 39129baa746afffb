package segfile

import "golang.org/x/sys/unix"

// Forget lets the system take back the pages that have been read. They are read again if they are needed.
func (f *File) Forget() { _ = unix.Madvise(f.mapped, unix.MADV_DONTNEED) } // only advice

// Await returns once some pages of a file's array are in memory. Unlike a fault, it leaves the processor to other goroutines.
func Await(pages []byte) { load(pages) }
