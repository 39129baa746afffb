package long

import (
	"sync/atomic"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A row's scale is positive unless it is one of these. The code of such a row is zeros.
const (
	noVector = 0
	erased   = -1
)

// A Segment is a set of rows that only Erase changes. Any number of searches may read it at once.
type Segment struct {
	engine *Engine
	arena  *pages.Arena
	// file is what codes are mapped from, or nil if they are in memory.
	file *segfile.File
	// builtAt is the path that Finish saved the segment to, if any.
	builtAt string
	// coldReads is how many more reads of codes should expect to wait for the disk.
	coldReads atomic.Int32

	// A row's rotated vector is its scale times its code.
	codes  []int8
	scales []float32

	// Vectors from a model have much in common, so sketches are of what is left once the mean is taken away.
	mean   []float32
	radius float32 // the typical length of that
	sketch sketch

	records records // none in a small segment
	columns columns // likewise
}

func (e *Engine) newSegment() *Segment {
	return &Segment{engine: e, arena: pages.NewArena(), mean: e.newVector()}
}

// Rows returns the number of rows.
func (s *Segment) Rows() int { return len(s.scales) }

func (s *Segment) code(row int) []int8 { return s.codes[row*s.engine.width:][:s.engine.width] }

// vector sets x to a row's rotated vector.
func (s *Segment) vector(x []float32, row int) { kernel.Widen(x, s.code(row), s.scales[row]) }

func (s *Segment) hasRecords() bool { return len(s.records.lines) > 0 }

// blank makes a row's sketch and record say nothing, and score below any row.
func (s *Segment) blank(row int) {
	if s.sketch.blank(row); s.hasRecords() {
		s.records.blank(row)
		s.columns.blank(row)
	}
}

// Close frees the segment at once. Nothing may still be using it.
func (s *Segment) Close() {
	s.arena.Free()
	if s.file != nil {
		s.file.Close()
	}
	s.file, s.codes, s.scales, s.sketch, s.records, s.columns = nil, nil, nil, sketch{}, records{}, columns{}
}
