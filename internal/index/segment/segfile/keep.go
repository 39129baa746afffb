package segfile

import (
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/sys/unix"
)

// Verifying what a search has read from a mapped file costs more than half as much as the search. So Keep replaces the
// mapping, a part at a time and at the same addresses, with private memory that was verified on its way in. Damage to
// the disk can't reach such a copy, and Verify passes it unread. journal/checking-postings-once.md has the figures.

// partBytes is how much of a file is copied or given back at a time. It is a whole number of huge pages.
const partBytes = 4 * bufferBytes

// The states of a part. They change under File.patching.
const (
	partMapped uint32 = iota
	// partChanging may be the copy already, though a reader had its bytes from the file. A part stays in this state only if
	// the file turned out to be damaged.
	partChanging
	partCopied
)

func (f *File) part(i int) []byte { return f.mapped[i*partBytes : min((i+1)*partBytes, len(f.mapped))] }

// Keep copies the file into private memory, from its end to its start, for as long as hasRoom is true. It calls rest after
// each part, and stops if that returns false.
func (f *File) Keep(hasRoom, rest func() bool) error {
	return f.KeepOnly([][]byte{f.mapped}, hasRoom, rest)
}

// KeepMain is Keep for all but the lesser parts.
func (f *File) KeepMain(hasRoom, rest func() bool) error {
	return f.KeepOnly([][]byte{f.mapped[:f.lesserStart*partBytes], f.mapped[f.lesserEnd*partBytes:]}, hasRoom, rest)
}

// SetLesser names a stretch that is read less than the others, for its size. The parts that lie wholly in it are copied
// last, and given back first. It must precede any Keep.
func (f *File) SetLesser(b []byte) {
	if len(b) >= 2*partBytes {
		at := f.offsetOf(b)
		f.lesserStart, f.lesserEnd = (at+partBytes-1)/partBytes, (at+len(b))/partBytes
	}
}

// A Share is some of a file's parts.
type Share int

// The shares.
const (
	Whole Share = iota
	Main
	Lesser
)

func (f *File) isIn(share Share, part int) bool {
	return share == Whole || (share == Lesser) == (f.lesserStart <= part && part < f.lesserEnd)
}

// partsOf lists, in order, the parts that have any of some stretches of the file's arrays.
func (f *File) partsOf(stretches [][]byte) (parts []int) {
	for _, b := range stretches {
		for at, i := f.offsetOf(b), f.offsetOf(b)/partBytes; len(b) > 0 && i*partBytes < at+len(b); i++ {
			parts = append(parts, i)
		}
	}
	slices.Sort(parts)
	return slices.Compact(parts)
}

// KeepOnly is Keep for some stretches of the file's arrays.
func (f *File) KeepOnly(stretches [][]byte, hasRoom, rest func() bool) error {
	for _, i := range slices.Backward(f.partsOf(stretches)) {
		if i < f.firstKept || f.states[i].Load() != partMapped {
			continue
		}
		if !canCopy || f.Damage() != nil {
			return nil
		}
		if !hasRoom() {
			f.isShort.Store(true)
			return nil
		}
		if err := Guard(func() error { return f.copyPart(i) }); err != nil || !rest() {
			return err
		}
	}
	return nil
}

// KeepFrom says that the arrays before one are no longer read, so that Keep needn't copy them. It must precede any Keep.
func (f *File) KeepFrom(array int) { f.firstKept = int(f.header.offset(array) / partBytes) }

func (f *File) copyPart(i int) error {
	part := f.part(i)
	private, err := newPrivate(len(part))
	if err != nil {
		return fmt.Errorf("copying %s: %w", f.file.Name(), err)
	}
	defer private.free()
	// This mapping goes on showing the file once the copy has replaced the other.
	original, err := unix.Mmap(int(f.file.Fd()), int64(i)*partBytes, len(part), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("mapping %s: %w", f.file.Name(), err)
	}
	defer f.uncacheIfCopied(i*partBytes, len(part))
	defer func() { _ = unix.Munmap(original) }() // it fails only for memory that is not mapped
	readAhead(original)

	f.patching.Lock()
	defer f.patching.Unlock()
	copy(private.bytes, original)
	if err := f.comparePart(i, private.bytes); err != nil {
		return err
	}
	f.states[i].Store(partChanging)
	if err := private.moveTo(part); err != nil {
		f.mapPart(i) // the failure may have left a hole
		return fmt.Errorf("copying %s: %w", f.file.Name(), err)
	}
	// A search may have read damage that came after the copying, and would now verify the copy in its place.
	if err := f.comparePart(i, original); err != nil {
		return err
	}
	f.states[i].Store(partCopied)
	return nil
}

// comparePart condemns the file unless some bytes have the checksums of a part. It needs f.patching.
func (f *File) comparePart(i int, b []byte) error {
	for at := i * partBytes; len(b) > 0; at, b = at+blockBytes, b[blockBytes:] {
		if f.blockSums[at/blockBytes] != crc32.Checksum(b[:blockBytes], castagnoli) {
			return f.condemn(wrongChecksum(at))
		}
	}
	return nil
}

// mapPart has a part show the file again. It needs f.patching.
func (f *File) mapPart(i int) {
	f.states[i].Store(partMapped) // first, so that whatever is read from the file is verified
	if err := mapAt(f.part(i), f.file, int64(i)*partBytes); err != nil {
		// The addresses may be free now, and a reader would take whatever is mapped there next for the file.
		panic(fmt.Sprintf("segfile: mapping %s again: %v", f.file.Name(), err))
	}
	_ = unix.Madvise(f.part(i), unix.MADV_RANDOM) // as ReadAhead has it at first
}

// GiveBack frees at least so many bytes of what Keep has copied, or else all, from the file's start on. It returns how many.
func (f *File) GiveBack(bytes int) (freed int) { return f.GiveBackOf(Whole, bytes) }

// GiveBackOf is GiveBack for a share.
func (f *File) GiveBackOf(share Share, bytes int) (freed int) {
	f.patching.Lock()
	defer f.patching.Unlock()
	for i := 0; i < len(f.states) && freed < bytes; i++ {
		if f.states[i].Load() == partCopied && f.isIn(share, i) {
			f.isShort.Store(true)
			f.mapPart(i)
			freed += len(f.part(i))
		}
	}
	return freed
}

// Copied returns how many of the file's bytes are in private memory.
func (f *File) Copied() (bytes int) { return f.CopiedOf(Whole) }

// CopiedOf is Copied for a share.
func (f *File) CopiedOf(share Share) (bytes int) {
	for i := range f.states {
		if f.states[i].Load() == partCopied && f.isIn(share, i) {
			bytes += len(f.part(i))
		}
	}
	return bytes
}

// IsCopied reports whether some bytes that have been read need no verifying.
func (f *File) IsCopied(b []byte) bool {
	if f == nil || len(b) == 0 {
		return true
	}
	at := f.offsetOf(b)
	if uint(at) >= uint(len(f.mapped)) { // they were made in the heap
		return true
	}
	for i := at / partBytes; i <= (at+len(b)-1)/partBytes; i++ {
		if f.states[i].Load() != partCopied {
			return false
		}
	}
	return true
}

// Touch reads the parts that have no copy into the page cache, and counts them as just used. It calls rest as Keep does.
func (f *File) Touch(rest func() bool) { f.TouchOnly([][]byte{f.mapped}, rest) }

// TouchOnly is Touch for some stretches of the file's arrays.
func (f *File) TouchOnly(stretches [][]byte, rest func() bool) {
	for _, i := range f.partsOf(stretches) {
		if f.states[i].Load() != partMapped {
			continue
		}
		if readAhead(f.part(i)); !rest() {
			return
		}
	}
}

func readAhead(mapped []byte) {
	for stretch := range slices.Chunk(mapped, bufferBytes) {
		_ = unix.Madvise(stretch, unix.MADV_WILLNEED) // only advice, so that the disk reads the pages side by side
	}
	load(mapped)
}

// uncacheIfCopied drops some bytes of one part from the page cache, unless searches read them there.
func (f *File) uncacheIfCopied(at, size int) {
	if i := at / partBytes; i < len(f.states) && f.states[i].Load() == partCopied {
		uncache(f.file, int64(at), int64(size))
	}
}
