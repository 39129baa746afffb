package segfile

import "hash/crc32"

// unknownSize stands for the size of an array that is still growing.
const unknownSize = 1 << 62

// CreateGrowing is Create for a file whose first array has a size that isn't known yet. It ends with CommitGrown.
func CreateGrowing(path, format string) (*Writer, error) { return Create(path, format, unknownSize) }

// CommitGrown ends the first array, appends the others, and commits.
func (w *Writer) CommitGrown(others ...[]byte) error {
	w.header.Sizes[0] -= w.left
	w.header.Arrays += int64(len(others))
	for i, array := range others {
		w.header.Sizes[1+i] = int64(len(array))
	}
	w.left = 0
	w.endArrays()
	for _, array := range others {
		w.Append(array)
	}
	w.flush()
	if w.err == nil {
		w.err = w.rewriteHeader()
	}
	return w.Commit()
}

func (w *Writer) rewriteHeader() error {
	piece := make([]byte, min(pieceBytes, w.written))
	if _, err := w.file.ReadAt(piece, 0); err != nil {
		return err
	}
	copy(piece, Bytes([]header{w.header}))
	w.sums[0] = crc32.Checksum(piece, castagnoli)
	_, err := w.file.WriteAt(piece[:pageBytes], 0)
	return err
}
