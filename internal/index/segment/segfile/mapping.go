package segfile

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reserve maps untouched private memory that starts at a huge page's boundary. unmap frees it.
func reserve(size, protection int) ([]byte, error) {
	page := os.Getpagesize()
	whole := (size + page - 1) / page * page
	start, err := unix.MmapPtr(-1, 0, nil, uintptr(whole+bufferBytes), protection, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	all, before := unsafe.Slice((*byte)(start), whole+bufferBytes), int(-uintptr(start)%bufferBytes)
	unmap(all[:before])
	unmap(all[before+whole:])
	return all[before:][:size:size], nil
}

// mapAt replaces mapped memory with a file's bytes from an offset on.
func mapAt(b []byte, file *os.File, offset int64) error {
	_, err := unix.MmapPtr(int(file.Fd()), offset, unsafe.Pointer(&b[0]), uintptr(len(b)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

func unmap(b []byte) {
	if len(b) > 0 {
		_ = unix.MunmapPtr(unsafe.Pointer(&b[0]), uintptr(len(b))) // it fails only for memory that is not mapped
	}
}
