package nearest

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
)

// walk is a search's way through the cells, from the directions nearest to the query outwards.
type walk struct {
	cells  *cells
	reach  reach
	budget int // what the regions would cost in row order

	factor   kernel.Factor
	products []kernel.Products // of the target with every direction
	angle    float64           // that the target had then

	next int16    // cells with products above it are done, or in the band
	band []uint32 // the cells of the current step that are still to be added
	done []uint32

	scratch, sample []uint32
	touched         int // keeps touch's loads alive
}

const (
	productScale = codeScale * codeScale
	// productSlack covers the rounding in a product.
	productSlack = 0.005
	// bandWidth is how much of the cosine a step of the walk covers.
	bandWidth = productScale / 50
)

func (w *walk) start(cs *cells, t *target, copies int) {
	w.cells, w.products = cs, slices.Grow(w.products[:0], len(cs.panels))[:len(cs.panels)]
	w.reach, w.done = cs.reaches[copies-1], w.done[:0]
	w.aim(t)
}

// aim begins from the cells that are nearest to the target, other than those that are done.
func (w *walk) aim(t *target) {
	var code kernel.Code
	for d, x := range &t.rotated {
		code[d] = int8(round(x * codeScale))
	}
	w.factor.Set(&code)
	w.next, w.band, w.angle = kernel.Multiply(w.cells.panels, &w.factor, w.products), nil, t.angle
	for _, index := range w.done {
		w.products[index/kernel.PanelRows][index%kernel.PanelRows] = math.MinInt16
	}
}

// along returns about the cosine between the query and a cell's direction.
func (w *walk) along(index uint32) float32 {
	product := w.products[index/kernel.PanelRows][index%kernel.PanelRows]
	return float32(product) * w.cells.list[index].scale * (1.0 / codeScale)
}

// last returns the product above which a cell must be scanned.
func (w *walk) last(kthScore float32) int16 {
	return int16((w.reach.least(kthScore) - productSlack) * productScale)
}

// step fills the band with the next cells. It returns false if no further cell is within reach.
func (w *walk) step(kthScore float32) bool {
	from := max(w.next-bandWidth, w.last(kthScore))
	if from >= w.next {
		return false
	}
	w.scratch = kernel.Between(w.products, from, w.next, w.scratch[:0])
	w.band, w.next = w.scratch, from
	return true
}

// touch loads where the band's pieces are in a tight loop, so that the cache misses overlap.
func (w *walk) touch(regions []region) {
	for _, index := range w.band {
		w.touched += w.cells.rowsIn(index, regions)
	}
}

// ahead estimates, from one cell in every so many, the rest of the walk at this kth score.
func (w *walk) ahead(kthScore float32, every uint32) (e effort) {
	last := min(w.last(kthScore), w.next)
	w.sample = kernel.Between(w.products, last, w.next, append(w.sample[:0], w.band...))
	for i := 0; i < len(w.sample); i += int(every) {
		e.Cells += every
		e.Rows += every * w.cells.list[w.sample[i]].rows
	}
	return e
}
