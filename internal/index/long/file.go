package long

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/nearest"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segfile"
)

const format = "long vectors 2"

// The arrays of a file. Those of the cells are empty in a small segment.
const (
	headerArray = iota
	meanArray
	scalesArray
	sketchArray
	cellListArray
	cellSketchArray
	cellRowsArray
	cellOfArray
	recordsArray
	centreScalesArray
	centreSketchArray
	centreCodesArray
	codesArray
	arrayCount
)

type header struct {
	Dimensions uint32
	Radius     float32
	cellsHeader
}

// arrays returns all but the codes.
func (s *Segment) arrays() [][]byte {
	arrays, h := make([][]byte, codesArray), header{Dimensions: uint32(s.engine.dimensions), Radius: s.radius}
	arrays[meanArray], arrays[scalesArray] = segfile.Bytes(s.mean), segfile.Bytes(s.scales)
	arrays[sketchArray] = segfile.Bytes(s.sketch.blocks)
	if cs := s.cells; cs != nil {
		h.cellsHeader = cs.cellsHeader
		arrays[cellListArray], arrays[cellRowsArray] = segfile.Bytes(cs.list), segfile.Bytes(cs.rowAt)
		arrays[cellSketchArray] = segfile.Bytes(cs.sketch.blocks)
		arrays[cellOfArray], arrays[recordsArray] = segfile.Bytes(cs.cellOf), segfile.Bytes(cs.records.lines)
		arrays[centreScalesArray] = segfile.Bytes(cs.centres.scales)
		arrays[centreSketchArray] = segfile.Bytes(cs.centres.sketch.blocks)
		arrays[centreCodesArray] = segfile.Bytes(cs.centres.codes)
	}
	arrays[headerArray] = segfile.Bytes([]header{h})
	return arrays
}

// Save writes the segment durably, and replaces path in one step. It does nothing if Finish saved it there.
func (s *Segment) Save(path string) error {
	if path == s.builtAt {
		return nil
	}
	b := s.engine.NewBuilder()
	b.AddFrom(s, nearest.Run{End: uint32(s.Rows())})
	return b.save(context.Background(), s, path)
}

// save writes a segment, with the builder's rows for its codes.
func (b *Builder) save(ctx context.Context, seg *Segment, path string) error {
	defer runtime.KeepAlive(seg)
	arrays := seg.arrays()
	var sizes []int
	for _, array := range arrays {
		sizes = append(sizes, len(array))
	}
	w, err := segfile.Create(path, format, append(sizes, b.rows*b.engine.width)...)
	if err != nil {
		return err
	}
	defer w.Discard()
	for _, array := range arrays {
		if len(array) > 0 {
			w.Append(array)
		}
	}
	zeros := make([]byte, b.engine.width)
	if err := b.eachRow(ctx, func(row int, from *Segment, at int) {
		if seg.scales[row] > noVector {
			w.Append(segfile.Bytes(from.code(at)))
		} else {
			w.Append(zeros) // an erased row's code may still be in a file that could not be patched
		}
	}); err != nil {
		return err
	}
	return w.Commit()
}

func (b *Builder) saveAndMap(ctx context.Context, seg *Segment, path string) (err error) {
	if err := b.save(ctx, seg, path); err != nil {
		return err
	}
	if seg.file, err = segfile.Open(path, format); err != nil {
		_ = segfile.Remove(path) // otherwise the shard's sweep does
		return err
	}
	seg.builtAt, seg.codes = path, segfile.Values[int8](seg.file.Array(codesArray))
	return nil
}

func (s *Segment) saveHeader(path string) error {
	return segfile.Patch(path, []segfile.Change{{Array: headerArray, Bytes: s.arrays()[headerArray]}})
}

// Check reads the whole of a saved segment. Its error may wrap segfile.ErrFormat or segfile.ErrDamaged.
func Check(ctx context.Context, path string) error { return segfile.Check(ctx, path, format) }

// Load reads a saved segment's sketches into memory, and maps its codes. The error for a segment of another format, or
// of other dimensions, wraps segfile.ErrFormat.
func (e *Engine) Load(path string) (*Segment, error) {
	file, err := segfile.Open(path, format)
	if err != nil {
		return nil, err
	}
	seg := e.newSegment()
	seg.file = file
	if err := seg.read(); err != nil {
		seg.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return seg, nil
}

func (s *Segment) read() (err error) {
	e := s.engine
	if s.file.Arrays() != arrayCount {
		return fmt.Errorf("%w: it has %d arrays", segfile.ErrDamaged, s.file.Arrays())
	}
	h := readArray[header](s, headerArray, &err)
	if len(h) != 1 || int(h[0].Dimensions) != e.dimensions {
		return fmt.Errorf("%w: its vectors don't have %d dimensions", segfile.ErrFormat, e.dimensions)
	}
	readSketch := func(array int) sketch { return sketch{readArray[kernel.LongBlock](s, array, &err), 1 + e.slices} }
	s.mean, s.radius = readArray[float32](s, meanArray, &err), h[0].Radius
	s.scales, s.sketch = readArray[float32](s, scalesArray, &err), readSketch(sketchArray)
	s.codes = segfile.Values[int8](s.file.Array(codesArray))
	if list := readArray[cell](s, cellListArray, &err); len(list) > 0 {
		centres := e.newSegment()
		centres.mean, centres.codes = s.mean, readArray[int8](s, centreCodesArray, &err)
		centres.scales, centres.sketch = readArray[float32](s, centreScalesArray, &err), readSketch(centreSketchArray)
		s.cells = &cells{
			centres: centres, list: list, cellsHeader: h[0].cellsHeader,
			sketch: readSketch(cellSketchArray), rowAt: readArray[uint32](s, cellRowsArray, &err),
			cellOf:  readArray[uint16](s, cellOfArray, &err),
			records: records{readArray[kernel.Line](s, recordsArray, &err), e.recordLines()},
		}
	}
	if err != nil {
		return err
	}
	if !s.valid() {
		return fmt.Errorf("%w: its arrays don't add up", segfile.ErrDamaged)
	}
	return nil
}

// readArray copies an array of the segment's file into its arena. If it can't, it sets *failure.
func readArray[T any](s *Segment, array int, failure *error) []T {
	values := pages.Allocate[T](s.arena, len(segfile.Values[T](s.file.Array(array))))
	*failure = cmp.Or(*failure, s.arena.Err(), s.file.Copy(array, segfile.Bytes(values)))
	return values
}

// valid reports whether every index in the segment is in range.
func (s *Segment) valid() bool {
	rows, width := s.Rows(), s.engine.width
	if len(s.mean) != width || len(s.codes) != rows*width || s.sketch.groups() != groupsFor(rows) {
		return false
	}
	cs, groups := s.cells, 0
	if cs == nil {
		return true
	}
	for _, c := range cs.list {
		if int(c.group) != groups {
			return false
		}
		groups += groupsFor(int(c.rows))
	}
	return len(cs.list) <= maxCells && cs.centres.Rows() == len(cs.list) && cs.centres.valid() &&
		cs.sketch.groups() == groups && len(cs.rowAt) == groups*blockRows &&
		len(cs.cellOf) == rows && slices.Max(cs.cellOf) <= noCell && len(cs.records.lines) == rows*cs.records.stride &&
		!slices.ContainsFunc(cs.rowAt, func(row uint32) bool { return int(row) >= rows })
}
