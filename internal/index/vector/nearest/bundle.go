package nearest

import (
	"slices"
	"weak"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/pages"
)

// A Bundle has a copy of the signs of some rows, side by side. Rows that are scattered through a segment, but often
// searched together, then cost a search a few cache lines in sequence, in place of a miss for each run.
type Bundle struct {
	sheet
	memory *pages.Arena
}

// Bundled is some disjoint runs of positions in a bundle.
type Bundled struct {
	Bundle *Bundle
	Runs   []Run
}

// CountBundled adds up their lengths.
func CountBundled(bundles []Bundled) (rows int) {
	for _, b := range bundles {
		rows += CountRows(b.Runs)
	}
	return rows
}

// Bundle copies the rows of some runs, which may overlap. The rows take their positions in the order given.
// Erase reaches the copy for as long as it is in use.
func (s *Segment) Bundle(runs []Run) (*Bundle, error) {
	b, rows := &Bundle{memory: pages.NewArena()}, CountRows(runs)
	b.tiles = pages.Allocate[kernel.Tile](b.memory, tilesFor(rows))
	b.rows = pages.Allocate[uint32](b.memory, rows)
	if err := b.memory.Err(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	position := uint32(0)
	for i, r := range runs {
		for row := r.Start; row < r.End; row++ {
			b.rows[position] = row
			b.set(position, s.scanned.get(row))
			position++
		}
		if i%512 == 0 {
			pace.Yield()
		}
	}
	s.bundles = slices.DeleteFunc(s.bundles, func(p weak.Pointer[Bundle]) bool { return p.Value() == nil })
	s.bundles = append(s.bundles, weak.Make(b))
	return b, nil
}

// CountRows adds up the runs' lengths.
func CountRows(runs []Run) (rows int) {
	for _, r := range runs {
		rows += r.rows()
	}
	return rows
}
