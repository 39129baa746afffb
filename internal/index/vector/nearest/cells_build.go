package nearest

import (
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
)

const (
	// minCellsRows is the size from which a segment has cells. Below it, row order is always quick.
	minCellsRows = 1 << 20
	minCellRows  = 512
)

const maxCells = 4096

func cellsFor(rows int) int {
	most := maxCells
	if !kernel.Vectorized() {
		most = min(most, 512) // assigning rows is that much slower, and more
	}
	return max(1, min(most, rows/minCellRows)/kernel.PanelRows) * kernel.PanelRows
}

func (s *Segment) buildCells(j job) error {
	st := s.store.Load()
	defer runtime.KeepAlive(st)
	cs, cellOf := &cells{directions: randomDirections(cellsFor(s.rows), uint64(s.rows))}, make([]uint16, s.rows)
	if err := cs.assign(j, st.codes, cellOf); err != nil {
		return err
	}
	if err := cs.layOut(j, s.memory, cellOf); err != nil {
		return err
	}
	if err := cs.fill(j, st.codes, cellOf); err != nil {
		return err
	}
	s.cells = cs
	return s.rehearse(j)
}

// layOut makes a cell of whole tiles for each direction.
func (cs *cells) layOut(j job, memory *pages.Arena, cellOf []uint16) error {
	for i := range cs.codes {
		cs.list = append(cs.list, cell{scale: scaleOf(&cs.codes[i]), span: noSpan})
	}
	err := j.inSteps(len(cellOf), 1<<16, func(start, end int) {
		for _, c := range cellOf[start:end] {
			cs.list[c].rows++
		}
	})
	if err != nil {
		return err
	}
	cs.stripes = uint32(stripesFor(len(cellOf)))
	cs.starts = pages.Allocate[uint32](memory, int(cs.stripes+1)*len(cs.list))
	if err := memory.Err(); err != nil {
		return err
	}
	tiles := 0
	for i, c := range cs.list {
		cs.startsOf(uint32(i))[0] = uint32(tiles * tileRows)
		tiles += tilesFor(int(c.rows))
	}
	cs.tiles = pages.Allocate[kernel.Tile](memory, tiles)
	cs.rows = pages.Allocate[uint32](memory, tiles*tileRows)
	cs.halves = sheet{pages.Allocate[kernel.Tile](memory, tiles), cs.rows}
	return memory.Err()
}

// fill deals the rows to their cells, in row order, and gives each cell the span of their alignments.
func (cs *cells) fill(j job, codes []kernel.Code, cellOf []uint16) error {
	next := make([]uint32, len(cs.list))
	for c := range next {
		next[c] = cs.startsOf(uint32(c))[0]
	}
	return j.inSteps(len(codes), stripeRows/8, func(start, end int) {
		for row := start; row < end; row++ {
			c := cellOf[row]
			signs, halves, a := residualOf(&codes[row], &cs.codes[c], cs.list[c].scale)
			cs.set(next[c], signs)
			cs.halves.set(next[c], halves)
			cs.rows[next[c]] = uint32(row)
			next[c]++
			cs.list[c].include(a)
		}
		if end%stripeRows == 0 || end == len(codes) {
			for c, position := range next {
				cs.startsOf(uint32(c))[stripesFor(end)] = position
			}
		}
	})
}

// halfway is the size of a unit vector's component from which its half has the same sign as itself.
const halfway = 0.9957 / 8

// residualOf returns the two bits of a row's part at right angles to a direction, and its alignment with it.
func residualOf(code, direction *kernel.Code, scale float32) (signs, halves uint64, a float32) {
	var product, square int32
	for d, x := range code {
		product += int32(x) * int32(direction[d])
		square += int32(x) * int32(x)
	}
	const one, top = 1 << 16, 1 << 63
	length := float32(product) * scale // along the direction
	along, middle := int32(length*scale*one), int32(halfway*one*sqrt(max(0, float32(square)-length*length)))
	for d, x := range code {
		residual := int32(x)*one - along*int32(direction[d])
		rest := residual - (middle ^ residual>>31) // what the sign leaves
		signs = signs>>1 | uint64(^int64(residual))&top
		halves = halves>>1 | uint64(^int64(rest))&top
	}
	return signs, halves, max(-1, min(1, length/sqrt(float32(max(square, 1)))))
}
