package segfile

// unknownSize stands for the size of an array that is still growing.
const unknownSize = 1 << 62

// CreateGrowing is Create for a file whose first array has a size that isn't known yet. That array ends with EndGrown.
func CreateGrowing(path, format string) (*Writer, error) { return Create(path, format, unknownSize) }

// Grow begins a further array of that kind, once the others are full.
func (w *Writer) Grow() {
	w.requireFull()
	w.header.Sizes[w.array], w.left = unknownSize, unknownSize
	w.header.Arrays++
}

// EndGrown ends the array that is growing.
func (w *Writer) EndGrown() {
	w.header.Sizes[w.array] -= w.left
	w.left = 0
	w.endArrays()
}
