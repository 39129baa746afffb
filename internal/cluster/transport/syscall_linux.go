package transport

import (
	"syscall"
	"unsafe"
)

// A socket's reads and writes never block, so Go's scheduler needn't be told of them. Telling it wakes its
// monitor thread after every quiet moment, which costs more than the call itself.

func readNow(fd uintptr, b []byte) (int, error) { return rawSyscall(syscall.SYS_READ, fd, b) }

func writeNow(fd uintptr, b []byte) (int, error) { return rawSyscall(syscall.SYS_WRITE, fd, b) }

func rawSyscall(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
