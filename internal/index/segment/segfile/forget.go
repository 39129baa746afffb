package segfile

import "golang.org/x/sys/unix"

// Forget lets the system take back the pages that have been read. They are read again if they are needed.
func (f *File) Forget() { f.forget(f.mapped) }

// forget is Forget for some of the mapping. It spares private copies, which the system would turn into zeros.
func (f *File) forget(b []byte) {
	f.patching.Lock()
	defer f.patching.Unlock()
	for len(b) > 0 {
		at := f.offsetOf(b)
		inPart := min(len(b), partBytes-at%partBytes)
		if f.states[at/partBytes].Load() == partMapped {
			_ = unix.Madvise(b[:inPart], unix.MADV_DONTNEED) // only advice
		}
		b = b[inPart:]
	}
}

// Await returns once some pages of a file's array are in memory. Unlike a fault, it leaves the processor to other goroutines.
func Await(pages []byte) { load(pages) }
