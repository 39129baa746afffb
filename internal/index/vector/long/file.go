package long

import (
	"cmp"
	"context"
	"fmt"
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

const format = "long vectors 3"

// The arrays of a file. That of the records is empty in a small segment.
const (
	headerArray = iota
	meanArray
	scalesArray
	sketchArray
	recordsArray
	codesArray
	arrayCount
)

type header struct {
	Dimensions uint32
	Radius     float32
}

// arrays returns all but the codes.
func (s *Segment) arrays() [][]byte {
	arrays, h := make([][]byte, codesArray), header{Dimensions: uint32(s.engine.dimensions), Radius: s.radius}
	arrays[meanArray], arrays[scalesArray] = segfile.Bytes(s.mean), segfile.Bytes(s.scales)
	arrays[sketchArray], arrays[recordsArray] = segfile.Bytes(s.sketch.blocks), segfile.Bytes(s.records.lines)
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
	return segfile.Guard(func() error { return b.save(context.Background(), s, path) })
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
	seg.builtAt = path
	seg.mapCodes()
	return nil
}

func (s *Segment) mapCodes() {
	s.codes = segfile.Values[int8](s.file.Array(codesArray))
	s.file.KeepFrom(codesArray)
}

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
	s.mean, s.radius = readArray[float32](s, meanArray, &err), h[0].Radius
	s.scales = readArray[float32](s, scalesArray, &err)
	s.sketch = sketch{readArray[kernel.LongBlock](s, sketchArray, &err), 1 + e.slices}
	s.records = records{readArray[kernel.Line](s, recordsArray, &err), e.recordLines()}
	s.mapCodes()
	if err != nil {
		return err
	}
	if !s.valid() {
		return fmt.Errorf("%w: its arrays don't add up", segfile.ErrDamaged)
	}
	return s.makeColumns(context.Background())
}

// readArray copies an array of the segment's file into its arena. If it can't, it sets *failure.
func readArray[T any](s *Segment, array int, failure *error) []T {
	values := pages.Allocate[T](s.arena, len(segfile.Values[T](s.file.Array(array))))
	*failure = cmp.Or(*failure, s.arena.Err(), s.file.Copy(array, segfile.Bytes(values)))
	return values
}

// valid reports whether the arrays have the same number of rows.
func (s *Segment) valid() bool {
	rows, width := s.Rows(), s.engine.width
	return len(s.mean) == width && len(s.codes) == rows*width && s.sketch.groups() == groupsFor(rows) &&
		(!s.hasRecords() || len(s.records.lines) == rows*s.records.stride)
}
