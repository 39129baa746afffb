package segfile

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Touch makes the system count every page of the file as just used, and reads those that it has dropped. It calls
// rest after each few hundred pages, and stops if that returns false.
func (f *File) Touch(rest func() bool) {
	for stretch := range slices.Chunk(f.mapped, bufferBytes) {
		_ = unix.Madvise(stretch, unix.MADV_WILLNEED) // only advice, so that the disk reads them side by side
		load(stretch)
		if !rest() {
			return
		}
	}
}
