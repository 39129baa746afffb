package nearest

import "slices"

// A rowSet is a hash set of rows. Unlike a map, it costs little to empty after it has once been large.
type rowSet struct {
	cells []uint32 // rows plus one
	size  int
}

func (s *rowSet) reset() {
	const least = 256
	s.cells, s.size = slices.Grow(s.cells[:0], least)[:least], 0
	clear(s.cells)
}

// cell returns the cell that has a row, or the empty one where it belongs.
func (s *rowSet) cell(row uint32) *uint32 {
	for i := int(uint64(row*0x9e3779b9) * uint64(len(s.cells)) >> 32); ; i = (i + 1) & (len(s.cells) - 1) {
		if c := &s.cells[i]; *c == 0 || *c == row+1 {
			return c
		}
	}
}

func (s *rowSet) has(row uint32) bool { return *s.cell(row) != 0 }

// add takes a row that the set doesn't have.
func (s *rowSet) add(row uint32) {
	*s.cell(row) = row + 1
	if s.size++; 2*s.size < len(s.cells) {
		return
	}
	old := s.cells
	s.cells = make([]uint32, 4*len(old))
	for _, c := range old {
		if c != 0 {
			*s.cell(c - 1) = c
		}
	}
}
