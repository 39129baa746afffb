package nearest

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
)

// walk is a search's way through the cells, from the directions nearest to the query outwards.
type walk struct {
	cells             *cells
	products          []kernel.Products // of the query with every direction
	best              float32           // the largest, as a cosine
	next              int16             // cells with products above this are done
	reach, topicReach float32
	tables            []tableRun // of the window being filled
	k, topicRows      int
	topicShare        float32
	stride            int16
	touched           float32
	blockCost         int
	band              []uint32
	ahead             []uint32
	table             kernel.Table
	factor            kernel.Factor
}

const (
	productScale = codeScale * codeScale
	// productSlack covers the rounding in a product.
	productSlack = 0.005
	// bandWidth is how much of the cosine a step of the walk covers.
	bandWidth = productScale / 50
)

func (w *walk) aim(cs *cells, q *query) {
	var code kernel.Code
	for d, x := range &q.rotated {
		code[d] = int8(round(x * codeScale))
	}
	w.cells, w.products = cs, slices.Grow(w.products[:0], len(cs.panels))[:len(cs.panels)]
	w.factor.Set(&code)
	w.next = kernel.Multiply(cs.panels, &w.factor, w.products)
	w.best, w.band, w.stride = float32(w.next)/productScale, w.band[:0], bandWidth/2
}

// along returns about the cosine between the query and a cell's direction.
func (w *walk) along(index uint32) float32 {
	return float32(w.products[index/kernel.PanelRows][index%kernel.PanelRows]) * w.cells.list[index].scale * (1.0 / codeScale)
}

// limit returns the most that rows in a cell at that cosine may need, and be scanned.
func (w *walk) limit(along, bar float32) float32 {
	reach, behind := w.reach, w.best-along
	if behind < topicWidth {
		reach = w.topicReach
		if behind < nearby(bar) {
			reach = 1.05
		}
	}
	return reach * angleOf(along).across
}

// promising reports whether rows with these alignments, in a cell at that cosine, are within reach.
func (w *walk) promising(sp *span, along, bar float32) bool {
	return sp.need(along, bar-productSlack) < w.limit(along, bar)
}

// topicWidth is how far below the best direction the query's own topic extends. Its cells are few, so rows
// in them needn't be as rare to be skipped.
const topicWidth = 0.15

// setReach sets how far to search for k rows, when so many are visible, and they are this share of the segment.
func (w *walk) setReach(k, visible int, share float32) {
	w.ahead = kernel.Between(w.products, w.next-int16(math.Floor(topicWidth*productScale)), w.next, w.ahead[:0])
	w.topicRows, w.topicShare = 0, 0
	for _, index := range w.ahead {
		w.topicRows += int(w.cells.list[index].rows)
	}
	w.k, w.reach = k, reachFor(k, visible)*w.cells.Stretch
	w.seeShare(share)
}

// seeShare takes note that some of the topic's rows are this visible. Permissions may follow topics, so the
// highest share seen stands for all of it.
func (w *walk) seeShare(share float32) {
	if share > w.topicShare {
		w.topicShare = share
		w.topicReach = min(w.reach, reachFor(w.k, int(float32(w.topicRows)*share)+1)*w.cells.Stretch)
	}
}

// over reports whether no cell with this product or less is promising.
func (w *walk) over(product int16, bar float32) bool {
	along := float32(product) / productScale
	return along < -1.1 || (along < w.best-topicWidth && !w.promising(&w.cells.All, along, bar))
}

// step returns the next band of cells, or false if no further cell is promising.
func (w *walk) step(bar float32) ([]uint32, bool) {
	if w.over(w.next, bar) {
		return nil, false
	}
	// The gap between the query's topic and all others is crossed in growing strides.
	if w.stride = min(2*w.stride, 4*bandWidth); len(w.band) > 0 {
		w.stride = bandWidth
	}
	w.band = kernel.Between(w.products, w.next-w.stride, w.next, w.band[:0])
	w.next -= w.stride
	w.touch()
	return w.band, true
}

// touch loads the band's descriptions in tight loops, so that their cache misses overlap.
func (w *walk) touch() {
	cs := w.cells
	w.ahead = w.ahead[:0]
	for _, index := range w.band {
		w.ahead = append(w.ahead, cs.list[index].shell)
	}
	var sum float32
	for _, shell := range w.ahead {
		last := uint32(len(cs.shells) - 1)
		sum += cs.shells[min(shell, last)].Lo.A + cs.shells[min(shell+4, last)].Lo.A + cs.shells[min(shell+7, last)].Lo.A
	}
	w.touched = sum
}

// blocksAhead estimates, from a sample of the cells, how many blocks the rest of the walk would scan at this bar.
func (w *walk) blocksAhead(bar float32) (blocks int) {
	const every = 4
	last := w.next
	for !w.over(last, bar) {
		last -= 2 * bandWidth
	}
	w.ahead = kernel.Between(w.products, last, w.next, w.ahead[:0])
	for i := 0; i < len(w.ahead); i += every {
		c, along := &w.cells.list[w.ahead[i]], w.along(w.ahead[i])
		if !w.promising(&c.span, along, bar) {
			continue
		}
		for j, sp := range w.cells.shells[c.shell:][:shellsFor(int(c.rows))] {
			if w.promising(&sp, along, bar) {
				blocks += every * min(shellBlocks, blocksFor(int(c.rows))-j*shellBlocks)
			}
		}
	}
	return blocks
}

// walkCells searches in cell order. It gives up, and returns false, once finishing would cost more than budget.
func (s *Searcher) walkCells(budget int) bool {
	w, start, review := &s.walk, s.spent, budget/8
	s.batch.limit = firstBlocks
	defer s.finishBatch()
	defer s.scanWindow()
	for {
		band, more := w.step(s.top.bar)
		if !more {
			return true
		}
		if len(band) == 0 {
			s.scanWindow() // what lies beyond a gap is judged against a bar that is up to date
		}
		for _, index := range band {
			if w.promising(&w.cells.list[index].span, w.along(index), s.top.bar) {
				s.addCell(index)
			}
			if s.spent-start > budget {
				return false
			}
		}
		if s.spent-start > review {
			s.scanWindow()
			if w.blocksAhead(s.top.bar)*w.blockCost > budget {
				return false
			}
			review = math.MaxInt
		}
	}
}

// tableRun is the blocks of a window, up to end, that are scanned with one table.
type tableRun struct {
	end   int
	cell  int // or queryTable
	query angle
}

const (
	// The part of the query along a cell's direction only adds noise to the sums. From this size,
	// the cell gets a table without it.
	ownTableAlong = 0.3
	queryTable    = -1
)

// addCell adds a cell's promising shells to the batch.
func (s *Searcher) addCell(index uint32) {
	w, b := &s.walk, &s.batch
	c := &w.cells.list[index]
	p, run := part{along: w.along(index), perTable: 1}, tableRun{cell: queryTable}
	if p.along > ownTableAlong {
		var product [1]int32
		kernel.Dots(w.cells.directions, []uint32{index}, &s.query.words, product[:])
		run = tableRun{cell: int(index), query: angleOf(float32(product[0]) * c.scale * (1.0 / queryScale))}
		p.along, p.perTable = run.query.along, 1/run.query.across
	}
	limit, shells := w.limit(p.along, s.top.bar), w.cells.shells[c.shell:][:shellsFor(int(c.rows))]
	for i := range shells {
		if shells[i].need(p.along, s.top.bar-tieWidth) > limit {
			continue
		}
		if b.window()+shellBlocks > b.limit {
			s.scanWindow()
		}
		p.span, p.start = shells[i], int32(len(b.blocks))
		b.addRows(c.block+uint32(i)*shellBlocks, min(c.rows-uint32(i)*shellRows, shellRows))
		p.end, run.end = int32(len(b.blocks)), len(b.blocks)
		b.parts = append(b.parts, p)
		if last := len(w.tables) - 1; last >= 0 && w.tables[last].cell == run.cell {
			w.tables[last].end = run.end
		} else {
			w.tables = append(w.tables, run)
		}
	}
	s.spend(cellCost)
}

// scan sums the batch's blocks from start on.
func (w *walk) scan(b *batch, start int, q *query) {
	kernel.Fetch(w.cells.signs, b.blocks[start:])
	for _, run := range w.tables {
		kernel.Scan(w.cells.signs, b.blocks[start:run.end], w.tableFor(run, q), b.sums[start:])
		start = run.end
	}
	w.tables = w.tables[:0]
}

func (w *walk) tableFor(run tableRun, q *query) *kernel.Table {
	if run.cell == queryTable {
		return &q.table
	}
	across := sqrt(run.query.across*run.query.across + 2e-4) // rounding must not make the weights too long
	whole := kernel.WeightScale / across
	along := whole * run.query.along * w.cells.list[run.cell].scale
	var weights kernel.Weights
	for d, x := range &w.cells.directions[run.cell] {
		weights[d] = int32(q.rotated[d]*whole - float32(x)*along)
	}
	w.table.Fill(&weights)
	return &w.table
}
