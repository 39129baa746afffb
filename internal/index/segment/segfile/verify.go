package segfile

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"
)

// A mapped file may go bad at any time, so whoever reads it verifies the bytes afterwards, and before anything that
// follows from them is given out or saved. A piece is too much to read for that. So a File keeps in memory a checksum
// for each block, which it works out when it checks the pieces. journal/scrubbing-segments.md has the costs.
const blockBytes = 512

func appendBlockSums(sums []uint32, b []byte) []uint32 {
	for block := range slices.Chunk(b, blockBytes) {
		sums = append(sums, crc32.Checksum(block, castagnoli))
	}
	return sums
}

// Verify checks some bytes of one of the file's arrays. If they are damaged, it ends the work of the Guard that it
// runs in. The nil File stands for memory, and passes anything.
func (f *File) Verify(b []byte) {
	if f != nil {
		v := f.Verifier()
		v.Verify(b)
	}
}

// A Verifier is for many small parts of a file that have all been read already. It skips the block that it has just
// checked.
type Verifier struct {
	file *File
	last int // at first a block of the header, which has no array
}

// Verifier returns a new one.
func (f *File) Verifier() Verifier { return Verifier{file: f} }

// Verify is File.Verify.
func (v *Verifier) Verify(b []byte) {
	f := v.file
	if f.IsCopied(b) {
		return
	}
	at := f.offsetOf(b)
	last := (at + len(b) - 1) / blockBytes
	for block := at / blockBytes; block <= last; block++ {
		// The state is read last, since a checksum says nothing of the file if a copy had taken its place by then.
		if block != v.last && (!f.matches(block) || f.stateOf(block) == partChanging) {
			f.recheck(block)
		}
	}
	v.last = last
}

func (f *File) offsetOf(b []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(b))) - uintptr(unsafe.Pointer(unsafe.SliceData(f.mapped))))
}

func (f *File) stateOf(block int) uint32 { return f.states[block*blockBytes/partBytes].Load() }

func (f *File) matches(block int) bool {
	return atomic.LoadUint32(&f.blockSums[block]) == crc32.Checksum(f.mapped[block*blockBytes:][:blockBytes], castagnoli)
}

// recheck tells damage from a patch that had written the bytes, but not yet their checksum. It also waits for a copy
// that is replacing the block.
func (f *File) recheck(block int) {
	f.patching.Lock()
	defer f.patching.Unlock()
	if !f.matches(block) || f.stateOf(block) == partChanging {
		panic(mismatch{f.condemn(wrongChecksum(block * blockBytes))})
	}
}

func wrongChecksum(at int) error { return fmt.Errorf("%w: wrong checksum at byte %d", ErrDamaged, at) }

func (f *File) condemn(damage error) error {
	damage = fmt.Errorf("%s: %w", f.file.Name(), damage)
	f.damage.Store(&damage)
	return damage
}

// Damage returns what Verify, Copy or Keep has ever found wrong. That counts even if the file seems sound again.
func (f *File) Damage() error {
	if f == nil || f.damage.Load() == nil {
		return nil
	}
	return *f.damage.Load()
}

// write makes some writes in a piece of a file, which leave the blocks from an offset with these checksums. The File is
// that file's, or nil.
func (f *File) write(file *os.File, offset int64, sums []uint32, writes ...write) error {
	piece := offset / pieceBytes
	if f == nil {
		return writeAll(file, piece, writes)
	}
	f.patching.Lock()
	defer f.patching.Unlock()
	if start := int(piece) * pieceBytes; start < len(f.mapped) && f.states[start/partBytes].Load() != partMapped {
		for _, w := range writes {
			copy(f.mapped[min(start+int(w.offset), len(f.mapped)):], w.bytes)
		}
	}
	if err := writeAll(file, piece, writes); err != nil {
		return err
	}
	// A Writer's mapping lacks the arrays that came later.
	own := f.blockSums[min(int(offset/blockBytes), len(f.blockSums)):]
	for i := range min(len(own), len(sums)) {
		atomic.StoreUint32(&own[i], sums[i])
	}
	return nil
}
