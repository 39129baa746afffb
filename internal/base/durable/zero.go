package durable

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const zeroBytes = 1 << 20

// Zero overwrites part of a file with zeros, and leaves the sync to the caller. It reads first, so that it writes
// nothing into a hole, or where an earlier process has erased.
func Zero(file *os.File, start, end int64) error {
	buffer := make([]byte, min(zeroBytes, max(end-start, 0)))
	for at := start; at < end; at += zeroBytes {
		piece := buffer[:min(zeroBytes, end-at)]
		if _, err := file.ReadAt(piece, at); err == nil && !slices.ContainsFunc(piece, func(b byte) bool { return b != 0 }) {
			continue
		}
		clear(piece)
		if _, err := file.WriteAt(piece, at); err != nil {
			return err
		}
	}
	return nil
}

// IsFull reports whether an error says that the disk has no room. If it comes from overwriting, the disk copies on
// write, and zeros would never have reached the old blocks.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
