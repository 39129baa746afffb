package nearest

import "larkmoor.example/picket/internal/index/kernel"

// walkCells searches the regions in cell order, from where it left off. It returns false if it has spent its budget
// and cells within reach remain.
func (s *Searcher) walkCells(budget int) (done bool) {
	w, start := &s.walk, s.spent
	if w.angle != s.target.angle {
		w.aim(&s.target)
	}
	s.begin(&w.cells.sheet, true)
	defer s.finish()
	for len(s.regions) > 0 && !s.stopped {
		if len(w.band) == 0 {
			s.followInCellOrder()
			if !w.step(s.need()) {
				return true
			}
			w.touch(s.regions)
		}
		for len(w.band) > 0 && !s.stopped {
			if s.spent-start > budget {
				return false
			}
			s.addCell(w.band[0])
			w.done, w.band = append(w.done, w.band[0]), w.band[1:]
		}
	}
	return true
}

// followInCellOrder moves the target if it has drifted, once the cells that were added for it have been searched.
func (s *Searcher) followInCellOrder() {
	if s.target.hasDrifted(s.top.aim()) {
		s.scanWindow()
		s.secondLook()
		s.target.follow(s.top.aim())
		s.walk.aim(&s.target)
	}
}

// The part of the query along a cell's direction only adds noise to the sums. A table without it pays from this
// cosine, and from so many rows times the square of the cosine.
const ownTableAlong, ownTableRows = 0.3, 24

// addCell adds the regions' pieces of a cell to the batch.
func (s *Searcher) addCell(index uint32) {
	w := &s.walk
	c := &w.cells.list[index]
	p := part{span: c.span, along: w.along(index), perTable: 1, table: queryTable}
	if p.along > ownTableAlong {
		var product [1]int32
		kernel.Dots(w.cells.codes, []uint32{index}, &s.target.words, product[:])
		p.along = float32(product[0]) * c.scale * (1.0 / queryScale)
		if float32(w.cells.rowsIn(index, s.regions))*p.along*p.along > ownTableRows {
			p.table, p.perTable = int32(index), 1/across(p.along)
		}
	}
	s.window.openPart(p)
	starts := w.cells.startsOf(index)
	for i := range s.regions {
		s.addRun(Run{starts[s.regions[i].first], starts[s.regions[i].end]})
	}
	s.spent += cellCost + len(s.regions)*pieceCost/2
}

// fillTable makes the table of the query's part across a cell's direction.
func (s *Searcher) fillTable(table *kernel.Table, p *part) {
	w := &s.walk
	whole := kernel.WeightScale / sqrt(1/(p.perTable*p.perTable)+2e-4) // rounding must not make the weights too long
	along := whole * p.along * w.cells.list[p.table].scale
	var weights kernel.Weights
	for d, x := range &w.cells.codes[p.table] {
		weights[d] = int32(s.target.rotated[d]*whole - float32(x)*along)
	}
	table.Fill(&weights)
}
