package segfile

import (
	"os"

	"golang.org/x/sys/unix"
)

// Once memory has been too short for a copy, the page cache may lack that part too. A fault would then keep a processor from
// all other searches until the disk has answered. These let a reader find that out first, and wait more cheaply.

var memoryPage = os.Getpagesize()

// IsShort reports whether memory has ever been too short for a copy of some part. The file may be nil.
func (f *File) IsShort() bool { return f != nil && f.isShort.Load() }

// Uncopied returns how many bytes of some stretches have no copy for want of memory.
func (f *File) Uncopied(stretches [][]byte) (bytes int) {
	if !f.IsShort() {
		return 0
	}
	for _, i := range f.partsOf(stretches) {
		if i >= f.firstKept && f.states[i].Load() != partCopied {
			bytes += len(f.part(i))
		}
	}
	return bytes
}

// All returns the stretch that is the whole file.
func (f *File) All() [][]byte { return [][]byte{f.mapped} }

// IsAbsent reports whether a read of some of the file's bytes would wait for the disk. It asks the system only if the file IsShort.
func (f *File) IsAbsent(b []byte) bool {
	return f.IsShort() && !f.IsCopied(b) && !isResident(f.pagesOf(b))
}

// Load returns once some stretches are in the page cache. The disk reads them side by side.
func (f *File) Load(stretches [][]byte) {
	for _, b := range stretches {
		_ = unix.Madvise(f.pagesOf(b), unix.MADV_WILLNEED) // only advice
	}
	for _, b := range stretches {
		load(f.pagesOf(b))
	}
}

func (f *File) pagesOf(b []byte) []byte {
	at := f.offsetOf(b)
	return f.mapped[at&^(memoryPage-1) : at+len(b)]
}
