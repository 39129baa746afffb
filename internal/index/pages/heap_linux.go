package pages

import (
	"bytes"
	"errors"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// onHeap tells which mapping is Go's heap.
var onHeap = bytes.Repeat([]byte{1}, 64)

// pagesPerCall is how many huge pages are made at once. Each call interrupts every core, even if it has nothing to do.
const pagesPerCall = 8

// CollapseHeap has the kernel put the dense parts of Go's heap in huge pages, where it makes those only on request.
// It calls rest between pieces of work, and stops if that returns false or the kernel has no page to give.
//
// Advising the whole heap once would be simpler, but each first touch of a page would then stall an allocation for
// milliseconds, and the memory that Go has given back would return.
func CollapseHeap(rest func() bool) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	for start, size := range denseStretches(mappingOf(onHeap)) {
		_, _, err := unix.Syscall(unix.SYS_MADVISE, start, size, unix.MADV_COLLAPSE)
		if errors.Is(err, unix.ENOMEM) || !rest() {
			return
		}
	}
}

// mappingOf returns the bounds of the mapping that has a slice, or zeros if it can't tell.
func mappingOf(b []byte) (start, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := self.ProcMaps() // none after an error
	for _, m := range mappings {
		if address := uintptr(unsafe.Pointer(&b[0])); m.StartAddr <= address && address < m.EndAddr {
			return m.StartAddr, m.EndAddr
		}
	}
	return 0, 0
}

// denseStretches yields the start and size of each few adjacent huge pages that are nearly all in memory already.
func denseStretches(start, end uintptr) func(func(start, size uintptr) bool) {
	return func(yield func(start, size uintptr) bool) {
		for at := (start + hugePage - 1) &^ (hugePage - 1); at < end; {
			var size uintptr
			for size < pagesPerCall*hugePage && at+size+hugePage <= end && isDense(at+size) {
				size += hugePage
			}
			if size > 0 && !yield(at, size) {
				return
			}
			at += max(size, hugePage)
		}
	}
}

func isDense(start uintptr) bool {
	states, resident := make([]byte, hugePage/os.Getpagesize()), 0
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, start, hugePage, uintptr(unsafe.Pointer(&states[0]))) // an error leaves zeros
	for _, state := range states {
		resident += int(state & 1)
	}
	return resident >= len(states)-len(states)/16
}
