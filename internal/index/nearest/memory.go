package nearest

import (
	"fmt"
	"runtime"
	"unsafe"
)

// offHeapBytes is the size from which an array is mapped by itself, where the collector doesn't count it
// towards its goal and huge pages can back it.
const offHeapBytes = 1 << 20

// memory owns the mapped arrays of one segment. They are valid only while it is reachable.
type memory struct {
	mapped *[][]byte
	err    error // the first failure to map
}

func newMemory() *memory {
	m := &memory{mapped: new([][]byte)}
	runtime.AddCleanup(m, unmapAll, m.mapped)
	return m
}

func (m *memory) free() { unmapAll(m.mapped) }

func unmapAll(mapped *[][]byte) {
	for _, b := range *mapped {
		unmapPages(b)
	}
	*mapped = nil
}

// allocate returns n zero values, which must hold no pointers, or nil after setting m.err.
func allocate[T any](m *memory, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < offHeapBytes {
		return make([]T, n)
	}
	b, err := mapPages(size)
	if err != nil {
		m.err = fmt.Errorf("allocating %d bytes for a segment: %w", size, err)
		return nil
	}
	*m.mapped = append(*m.mapped, b)
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
}

func bytesOf[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(*new(T))))
}
