package pages

import (
	"maps"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyMemoryThatIsInUseIsCollapsed(t *testing.T) {
	b, err := unix.Mmap(-1, 0, 14*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer unmapPages(b)
	_ = unix.Madvise(b, unix.MADV_NOHUGEPAGE) // a kernel that refuses has none anyway
	start := uintptr(unsafe.Pointer(&b[0]))
	skipped := -start % hugePage
	for page, used := range []int{4, 3, 0, 4, 4, 4, 4, 4, 4, 4, 4, 4, 1} {
		for at := 0; at < used*hugePage/4; at += 4096 {
			b[int(skipped)+page*hugePage+at] = 1
		}
	}
	first := start + skipped
	want := map[uintptr]uintptr{first: hugePage, first + 3*hugePage: 8 * hugePage, first + 11*hugePage: hugePage}
	require.Equal(t, want, maps.Collect(denseStretches(start, start+uintptr(len(b)))))
}
