package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Overwrite is Zero for a file whose sync may have failed. The system then reads back zeros that it has never written, and
// the next sync succeeds without them. So Overwrite reads nothing, and passes over only holes. It moves the file's offset.
func Overwrite(file *os.File, start, end int64) error {
	zeros := make([]byte, min(zeroBytes, max(end-start, 0)))
	for start < end {
		data, err := file.Seek(start, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) { // only a hole is left
			return nil
		}
		if err != nil {
			return err
		}
		hole, err := file.Seek(data, unix.SEEK_HOLE)
		if err != nil {
			return err
		}
		stop := min(hole, end)
		for at := data; at < stop; at += zeroBytes {
			if _, err := file.WriteAt(zeros[:min(zeroBytes, stop-at)], at); err != nil {
				return err
			}
		}
		start = stop
	}
	return nil
}
