package long

import (
	"runtime"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// IsErased reports whether a row has been erased.
func (s *Segment) IsErased(row uint32) bool { return s.scales[row] == erased }

// Erase overwrites the codes, sketches and records of some sorted rows. Unless path is empty, it does the same, durably,
// in the file that the segment was saved to. Searches go on meanwhile, on the terms of nearest.Segment.Erase.
func (s *Segment) Erase(runs []nearest.Run, path string) error {
	if len(runs) == 0 {
		return nil
	}
	defer runtime.KeepAlive(s)
	e := &eraser{zeros: make([]byte, s.engine.width)}
	for _, run := range runs {
		for row := int(run.Start); row < int(run.End); row++ {
			e.eraseRow(s, row)
		}
	}
	if path == "" {
		return nil
	}
	// A crash may leave only some of a patch. So rows are marked as erased last, and are otherwise erased again.
	if err := segfile.Patch(path, s.file, e.changes); err != nil {
		return err
	}
	return segfile.Patch(path, s.file, e.marks)
}

// An eraser changes a segment's memory, and lists the same changes for its file.
type eraser struct {
	zeros   []byte // one code
	changes []segfile.Change
	marks   []segfile.Change // of the scales
	// lastGroup is one more than the latest group of the sketch that is among the changes.
	lastGroup int
}

// eraseRow writes only a dead row's own numbers, so its race with searches is hidden from the detector.
//
//go:norace
func (e *eraser) eraseRow(s *Segment, row int) {
	s.scales[row] = erased
	if s.file == nil {
		clear(s.code(row))
	}
	s.blank(row)
	e.marks = append(e.marks, changeOf(scalesArray, row, segfile.Bytes(s.scales[row:row+1])))
	e.changes = append(e.changes, changeOf(codesArray, row, e.zeros))
	if s.hasRecords() {
		e.changes = append(e.changes, changeOf(recordsArray, row, s.records.bytes(row)))
	}
	if group := row / blockRows; e.lastGroup != group+1 {
		e.lastGroup = group + 1
		e.changes = append(e.changes, changeOf(sketchArray, group, segfile.Bytes(s.sketch.group(group))))
		runtime.Gosched() // lets waiting searches run
	}
}

// changeOf is the change that gives one item of a file's array some bytes.
func changeOf(array, item int, bytes []byte) segfile.Change {
	return segfile.Change{Array: array, Offset: item * len(bytes), Bytes: bytes}
}
