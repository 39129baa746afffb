package segfile

import (
	"slices"

	"golang.org/x/sys/unix"
)

// lockBytes is how much of a file is locked or let go at a time.
const lockBytes = 16 * bufferBytes

// Keep has the system keep the file in memory. It reads the pages that have been dropped, and counts them as just used.
// It locks each part for which mayLock is true, if the process is allowed to, and unlocks the others. If all are locked, it
// then joins the pages into huge ones, which would push out any that weren't. It calls rest after each few hundred
// pages, and stops if that returns false.
func (f *File) Keep(mayLock, rest func() bool) {
	locked := true
	for part := range slices.Chunk(f.mapped, lockBytes) {
		for stretch := range slices.Chunk(part, bufferBytes) {
			_ = unix.Madvise(stretch, unix.MADV_WILLNEED) // only advice, so that the disk reads them side by side
			load(stretch)
			if !rest() {
				return
			}
		}
		if !mayLock() || unix.Mlock(part) != nil { // that fails past the limit on locked memory
			_ = unix.Munlock(part) // it fails only for memory that is not mapped
			locked = false
		}
	}
	for stretch := range slices.Chunk(f.mapped, bufferBytes) {
		if !locked || !rest() {
			return
		}
		join(stretch)
	}
}

// Unlock lets the system drop the pages that Keep has locked.
func (f *File) Unlock() { _ = unix.Munlock(f.mapped) } // as in Keep
