package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncData is Sync without the file's times. After a write in place, that spares the file system's journal a commit.
func SyncData(file *os.File) error {
	for {
		if err := unix.Fdatasync(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
