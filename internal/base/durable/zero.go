package durable

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const zeroBytes = 1 << 20

// BlockSize is the usual size of a file system's blocks, and so of the smallest hole.
const BlockSize = 4096

// Zero overwrites part of a file with zeros, and leaves the sync to the caller. It reads first, so that it writes
// nothing into a hole, or where an earlier process has erased.
func Zero(file *os.File, start, end int64) error {
	buffer := make([]byte, min(zeroBytes, max(end-start, 0)))
	for at := start; at < end; at += zeroBytes {
		piece := buffer[:min(zeroBytes, end-at)]
		_, unread := file.ReadAt(piece, at)
		for from := 0; from < len(piece); {
			to := from
			for to < len(piece) && (unread != nil || !isZero(piece[to:blockEnd(at, to, len(piece))])) {
				to = blockEnd(at, to, len(piece))
			}
			clear(piece[from:to])
			if _, err := file.WriteAt(piece[from:to], at+int64(from)); err != nil {
				return err
			}
			from = blockEnd(at, to, len(piece))
		}
	}
	return nil
}

func isZero(data []byte) bool { return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) }

// blockEnd returns where the block that has byte i ends, in a piece of that size that is at that offset of its file.
func blockEnd(offset int64, i, size int) int {
	return min(size, i+BlockSize-int((offset+int64(i))%BlockSize))
}

// IsFull reports whether an error says that the disk has no room. If it comes from overwriting, the disk copies on
// write, and zeros would never have reached the old blocks.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
