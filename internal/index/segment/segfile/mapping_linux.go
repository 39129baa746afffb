package segfile

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// canCopy says that the system can move memory over a mapping in one step, which readers don't notice.
const canCopy = true

// load reads part of a mapping from the disk. In a system call, unlike a fault, that doesn't keep other goroutines
// from the processor.
func load(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_POPULATE_READ) } // only advice

// isResident reports whether some whole pages of a mapping are in memory. It looks at the first few, and says yes if it can't tell.
func isResident(pages []byte) bool {
	var states [16]byte
	pages = pages[:min(len(pages), len(states)*memoryPage)]
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&states[0])))
	isOut := func(state byte) bool { return state&1 == 0 }
	return errno != 0 || !slices.ContainsFunc(states[:(len(pages)+memoryPage-1)/memoryPage], isOut)
}

func uncache(file *os.File, offset, size int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, size, unix.FADV_DONTNEED) // only advice
}

// private is memory that is on its way into a File's mapping.
type private struct{ bytes []byte }

func newPrivate(size int) (*private, error) {
	b, err := reserve(size, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)       // only advice
	_ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) // as in load
	return &private{b}, nil
}

func (p *private) moveTo(mapped []byte) error {
	from, to, size := unsafe.Pointer(&p.bytes[0]), unsafe.Pointer(&mapped[0]), uintptr(len(mapped))
	if _, err := unix.MremapPtr(from, size, to, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED); err != nil {
		return err
	}
	p.bytes = nil
	_ = unix.Mlock(mapped) // past the limit on locked memory, it may be swapped out as the heap may
	return nil
}

// free does nothing once the memory has been moved.
func (p *private) free() { unmap(p.bytes) }
