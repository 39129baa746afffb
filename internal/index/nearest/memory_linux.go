package nearest

import "golang.org/x/sys/unix"

func mapPages(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		_ = unix.Madvise(b, unix.MADV_HUGEPAGE) // only advice: small pages are slower, and as right
	}
	return b, err
}

func unmapPages(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic("nearest: unmapping a segment: " + err.Error())
	}
}
