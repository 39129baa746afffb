package nearest

import (
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const (
	// minCellsRows is the size from which a segment has cells. Below it, row order is always quick.
	minCellsRows = 1 << 20
	minCellRows  = 512
)

const maxCells = kernel.MaxBases * kernel.PanelRows

func cellsFor(rows int) int {
	most := maxCells
	if !kernel.Vectorized() {
		most = min(most, 512) // assigning rows is that much slower, and more
	}
	return max(1, min(most, rows/minCellRows)/kernel.PanelRows) * kernel.PanelRows
}

func (s *Segment) buildCells(j job, seed uint64) error {
	st := s.store.Load()
	defer runtime.KeepAlive(st)
	cs, cellOf := &cells{directions: randomDirections(cellsFor(s.rows), seed)}, make([]uint16, s.rows)
	if err := cs.assign(j, s.centring, st.codes, cellOf); err != nil {
		return err
	}
	if err := cs.layOut(j, s.memory, cellOf); err != nil {
		return err
	}
	if err := cs.fill(j, s.centring, st, cellOf); err != nil {
		return err
	}
	for i := range cs.reaches {
		cs.reaches[i] = reachFor(len(cs.list), i+1)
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
func (cs *cells) fill(j job, centring *centring, st *store, cellOf []uint16) error {
	const step = centredRows // which divides a stripe
	var buffer [centredRows]kernel.Code
	next := make([]uint32, len(cs.list))
	for c := range next {
		next[c] = cs.startsOf(uint32(c))[0]
	}
	projections, residuals := make([]kernel.Projection, step), make([]kernel.Residual, step)
	return j.inSteps(len(cellOf), step, func(start, end int) {
		codes, of := centring.apply(st.codes[start:end], &buffer), cellOf[start:end]
		kernel.Project(codes, cs.codes, of, projections)
		for i, c := range of {
			residuals[i] = cs.list[c].admit(projections[i])
		}
		kernel.SetResidualBits(codes, cs.codes, of, residuals)
		st.file.Verify(segfile.Bytes(st.codes[start:end]))
		for i, c := range of {
			cs.set(next[c], residuals[i].Signs)
			cs.halves.set(next[c], residuals[i].Halves)
			cs.rows[next[c]] = uint32(start + i)
			next[c]++
		}
		if end%stripeRows == 0 || end == len(cellOf) {
			for c, position := range next {
				cs.startsOf(uint32(c))[stripesFor(end)] = position
			}
		}
	})
}

// halfway is the size of a unit vector's component from which its half has the same sign as itself.
const halfway = 0.9957 / 8

// admit widens the cell's span for a row, and describes the row's part at right angles to the cell's direction.
func (c *cell) admit(row kernel.Projection) kernel.Residual {
	along, square := float32(row.Product)*c.scale, float32(max(row.Square, 1))
	c.include(min(1, along/sqrt(square)))
	return kernel.Residual{
		Along:  uint8(round(along * c.scale * kernel.ResidualScale)),
		Middle: int16(halfway * kernel.ResidualScale * sqrt(max(0, square-along*along))),
	}
}
