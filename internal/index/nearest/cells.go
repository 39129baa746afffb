package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

// cells holds a large segment's rows a second time, grouped by the nearest of some directions.
//
// A row is a*direction + sqrt(1-a²)*residual, the residual being a unit vector at right angles to the
// direction. Only the residual's signs are kept. Each cell's rows are sorted by a, their alignment, and cut
// into shells, which record its range. So the score that a row needs becomes a cosine that its residual needs.
type cells struct {
	cellsHeader
	panels     []kernel.Panel // the directions, to multiply all at once
	directions []kernel.Code
	list       []cell
	shells     []span
	signs      []kernel.Block
	rows       []uint32 // the row at each position of signs
}

type cellsHeader struct {
	Cells, Shells, Blocks uint32
	// Stretch is how much further than independent residuals would these rows must be searched: 1 or more.
	Stretch float32
	// Typical is what one of the cheaper walks costs when all rows are visible.
	Typical uint32
	All     span
}

type cell struct {
	block, shell uint32 // its first of each
	rows         uint32
	scale        float32 // makes the direction's code a unit vector
	span
}

const (
	shellBlocks = 4
	shellRows   = shellBlocks * blockRows
)

func shellsFor(rows int) int { return (rows + shellRows - 1) / shellRows }

func newCells(m *memory, h cellsHeader) *cells {
	return &cells{
		cellsHeader: h,
		panels:      allocate[kernel.Panel](m, int(h.Cells/kernel.PanelRows)),
		directions:  allocate[kernel.Code](m, int(h.Cells)),
		list:        allocate[cell](m, int(h.Cells)),
		shells:      allocate[span](m, int(h.Shells)),
		signs:       allocate[kernel.Block](m, int(h.Blocks)),
		rows:        allocate[uint32](m, int(h.Blocks)*blockRows),
	}
}

// span is a range of alignments.
type span struct{ Lo, Hi alignment }

// alignment is a, and one over the length that it leaves for the residual.
type alignment struct{ A, PerResidual float32 }

func alignmentOf(a float32) alignment { return alignment{a, 1 / sqrt(1.0001-a*a)} }

var noSpan = span{Lo: alignmentOf(1), Hi: alignmentOf(-1)}

func (sp span) join(other span) span {
	if other.Lo.A < sp.Lo.A {
		sp.Lo = other.Lo
	}
	if other.Hi.A > sp.Hi.A {
		sp.Hi = other.Hi
	}
	return sp
}

// angle is a query's parts along a cell's direction and across it.
type angle struct{ along, across float32 }

func angleOf(along float32) angle { return angle{along, sqrt(atLeast(1-along*along, 1e-4))} }

// need returns the least that the query's product with a residual must be, for a row in the span to score bar.
// Divided by the query's part across the direction, it is a cosine.
func (sp *span) need(along, bar float32) float32 {
	if along > sp.Lo.A*bar && along < sp.Hi.A*bar {
		return sqrt(bar*bar - along*along) // the least lies inside, at a = along/bar
	}
	return min((bar-sp.Lo.A*along)*sp.Lo.PerResidual, (bar-sp.Hi.A*along)*sp.Hi.PerResidual)
}

// atLeast is max without its costly care for NaN and -0.
func atLeast(x, least float32) float32 {
	if x < least {
		return least
	}
	return x
}

// rarity sets how far a search reaches: a shell is skipped if, were all visible rows like its own, they would
// be expected to hold less than this share of the result. Most skipped shells are far below that.
const rarity = 0.25

// reachFor returns the cosine that rarity*k of so many independent residuals would exceed.
func reachFor(k, visible int) float32 {
	z := math.Sqrt2 * math.Erfcinv(2*min(0.1, rarity*float64(k)/float64(visible)))
	return float32(math.Sqrt(1 - math.Exp(-z*z/(dim-2.5)))) // from the normal to the sphere
}

// nearby returns how far below the query's best direction a cell is searched whatever the reach.
// Near-duplicates are far likelier than independence allows. They lie in the query's nearest few cells,
// and raise the bar until no other row seems within reach.
func nearby(bar float32) float32 {
	if bar < duplicateScore {
		return 0.01
	}
	return min(0.1, 0.01+0.3*sqrt(max(0, 2-2*bar)))
}

const duplicateScore = 0.8
