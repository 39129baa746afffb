package segfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"

	"larkmoor.example/picket/internal/index/pace"
)

// A Change overwrites some bytes of an array.
type Change struct {
	Array, Offset int
	Bytes         []byte
}

// A write is the part of a change that lies in one piece.
type write struct {
	offset int64 // in the piece
	bytes  []byte
}

// patchPieces are patched between syncs, since other files' syncs may have to wait behind them.
const patchPieces = 512

// Patch makes changes in a saved file, durably. A crash meanwhile may leave the file damaged, or sound with only some
// of the changes. So a change that says that the others are done needs a later call of its own.
// If the file is mapped, that File must be given, or it will take the changes for damage.
//
// After a failure, the mapping may show changes that the disk lacks, and a caller that reads it would not ask for them again.
// So the File keeps them, and its next Patch writes them first.
func Patch(path string, mapped *File, changes []Change) error {
	if mapped == nil {
		return PatchFrom(path, nil, nil, changes)
	}
	if len(mapped.owed) > 0 {
		if err := PatchFrom(path, mapped, nil, mapped.owed); err != nil {
			return err
		}
		mapped.owed = nil
	}
	err := PatchFrom(path, mapped, nil, changes)
	if err != nil {
		mapped.owed = slices.Clone(changes)
	}
	return err
}

// PatchFrom is Patch for a caller that has the file's arrays in memory, with the changes made. It reads nothing but
// the header from the disk. The file may count as damaged until it has all of the changes that the arrays have.
func PatchFrom(path string, mapped *File, arrays [][]byte, changes []Change) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	h, err := readHeader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if mapped != nil && !isSame(file, mapped.file) {
		mapped = nil
	}
	sameSize := func(array []byte, size int64) bool { return int64(len(array)) == size }
	if arrays != nil && !slices.EqualFunc(arrays, h.Sizes[:h.Arrays], sameSize) {
		return fmt.Errorf("%s: %w: it doesn't have the arrays that were saved", path, ErrDamaged)
	}
	writes, err := h.writesByPiece(changes)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for pieces := range slices.Chunk(slices.Sorted(maps.Keys(writes)), patchPieces) {
		if arrays != nil {
			err = patchFrom(file, mapped, &h, arrays, pieces, writes)
		} else {
			err = patch(file, mapped, &h, pieces, writes)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func isSame(a, b *os.File) bool {
	first, errFirst := a.Stat()
	second, errSecond := b.Stat()
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// writeAll makes some writes in a piece.
func writeAll(file *os.File, piece int64, writes []write) error {
	for _, w := range writes {
		if _, err := file.WriteAt(w.bytes, piece*pieceBytes+w.offset); err != nil {
			return err
		}
	}
	return nil
}

// patch works out the new checksums first, to keep short the time in which a crash would leave damage.
func patch(file *os.File, mapped *File, h *header, pieces []int64, writes map[int64][]write) error {
	sums, blockSums := make([]uint32, len(pieces)), make([][]uint32, len(pieces))
	buffer := make([]byte, pieceBytes)
	for i, piece := range pieces {
		// The old checksum is checked, so that the new one can't vouch for earlier damage.
		b, err := readPiece(file, h, piece, buffer)
		if err != nil {
			return err
		}
		for _, w := range writes[piece] {
			copy(b[w.offset:], w.bytes)
		}
		sums[i], blockSums[i] = crc32.Checksum(b, castagnoli), appendBlockSums(nil, b)
		pace.Yield() // lets waiting searches run
	}
	for i, piece := range pieces {
		if err := mapped.write(file, piece*pieceBytes, blockSums[i], writes[piece]...); err != nil {
			return err
		}
		if _, err := file.WriteAt(Bytes(sums[i:i+1]), h.bodySize()+piece*sumBytes); err != nil {
			return err
		}
	}
	return syncFile(file)
}

// patchFrom writes whole pages, since the system would have to read a page that it was given only part of.
func patchFrom(file *os.File, mapped *File, h *header, arrays [][]byte, pieces []int64, writes map[int64][]write) error {
	buffer := make([]byte, pieceBytes)
	for _, piece := range pieces {
		b := h.image(arrays, piece, buffer)
		sum := []uint32{crc32.Checksum(b, castagnoli)}
		for _, w := range writes[piece] {
			start, end := w.offset/pageBytes*pageBytes, (w.offset+int64(len(w.bytes))+pageBytes-1)/pageBytes*pageBytes
			pages := write{start, b[start:end]}
			if err := mapped.write(file, piece*pieceBytes+start, appendBlockSums(nil, pages.bytes), pages); err != nil {
				return err
			}
		}
		if _, err := file.WriteAt(Bytes(sum), h.bodySize()+piece*sumBytes); err != nil {
			return err
		}
		pace.Yield() // lets waiting searches run
	}
	return syncFile(file)
}

// image returns what one piece of a file with these arrays holds. It may use the buffer.
func (h *header) image(arrays [][]byte, piece int64, buffer []byte) []byte {
	start := piece * pieceBytes
	b := buffer[:min(pieceBytes, h.bodySize()-start)]
	for i, array := range arrays {
		if at := start - h.offset(i); at >= 0 && at+int64(len(b)) <= int64(len(array)) {
			return array[at:][:len(b)]
		}
	}
	clear(b)
	if piece == 0 {
		copy(b, Bytes([]header{*h}))
	}
	for i, array := range arrays {
		switch at := h.offset(i) - start; {
		case at >= 0 && at < int64(len(b)):
			copy(b[at:], array)
		case at < 0 && -at < int64(len(array)):
			copy(b, array[-at:])
		}
	}
	return b
}

func (h *header) writesByPiece(changes []Change) (map[int64][]write, error) {
	writes := map[int64][]write{}
	for _, c := range changes {
		if c.Array >= int(h.Arrays) || int64(c.Offset+len(c.Bytes)) > h.Sizes[c.Array] {
			return nil, fmt.Errorf("%w: a change lies outside array %d", ErrDamaged, c.Array)
		}
		at := h.offset(c.Array) + int64(c.Offset)
		for left := c.Bytes; len(left) > 0; {
			piece, offset := at/pieceBytes, at%pieceBytes
			n := min(int64(len(left)), pieceBytes-offset)
			writes[piece] = append(writes[piece], write{offset, left[:n]})
			at, left = at+n, left[n:]
		}
	}
	return writes, nil
}
