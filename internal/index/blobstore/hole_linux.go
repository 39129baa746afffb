package blobstore

import (
	"os"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/base/durable"
)

// punchHole frees the whole blocks in a gap. If it fails, they only stay in use.
func punchHole(f *os.File, g gap) {
	const block = durable.BlockSize
	if start, end := (g.start+block-1)/block*block, g.end/block*block; start < end {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
	}
}
