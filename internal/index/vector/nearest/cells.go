package nearest

import "math"

// cells holds a large segment's signs a second time, grouped by the nearest of some random directions. Within a cell
// they keep the order of their rows, so a long run of rows is one piece of each cell, and a search reads only what is
// both near and visible.
//
// A row is a*direction + sqrt(1-a²)*residual, the residual being a unit vector at right angles to the
// direction. Only the residual's bits are kept, and for each cell the range of a, its rows' alignment.
// So the score that a row needs becomes a cosine that its residual needs.
type cells struct {
	directions // by cell
	sheet
	// halves has a second bit for each component of a residual, which is then its sign plus or minus a half.
	// They halve the error of a sum, and so spare most of the cache misses that scoring rows far apart would cost.
	halves  sheet
	list    []cell
	stripes uint32
	// starts has, for each cell, the position at which each stripe's rows start, and at which the last one's end.
	starts []uint32
	// reaches and usual are by the count of copies, less one. usual has the walks of a user who sees all of the rows,
	// and of each who sees filterStep times fewer.
	reaches [MostCopies]reach
	usual   [MostCopies][3]effort
}

const filterStep = 16

// typical returns the usual walk of each of so many copies, for a user who sees this share of the rows.
func (cs *cells) typical(share float64, copies int) effort {
	usual := &cs.usual[copies-1]
	steps := max(0, min(float64(len(usual)-1), math.Log(1/share)/math.Log(filterStep)))
	at := min(int(steps), len(usual)-2)
	between := func(a, b uint32) uint32 {
		return uint32(float64(a) * math.Pow(float64(b)/float64(max(a, 1)), steps-float64(at)))
	}
	return effort{between(usual[at].Cells, usual[at+1].Cells), between(usual[at].Rows, usual[at+1].Rows)}
}

type cell struct {
	rows  uint32
	scale float32 // makes the direction's code a unit vector
	span
}

// A stripe is so many consecutive rows. A piece of a cell starts and ends with a stripe.
const stripeRows = 8192

func stripesFor(rows int) int { return (rows + stripeRows - 1) / stripeRows }

func (cs *cells) startsOf(index uint32) []uint32 {
	return cs.starts[int(index)*int(cs.stripes+1):][:cs.stripes+1]
}

// rowsIn counts a cell's rows in the stripes of some regions.
func (cs *cells) rowsIn(index uint32, regions []region) (rows int) {
	starts := cs.startsOf(index)
	for i := range regions {
		rows += int(starts[regions[i].end] - starts[regions[i].first])
	}
	return rows
}

// span is a range of alignments.
type span struct{ Lo, Hi alignment }

// alignment is a, and one over the length that it leaves for the residual.
type alignment struct{ A, PerResidual float32 }

func alignmentOf(a float32) alignment { return alignment{a, 1 / sqrt(1.0001-a*a)} }

var noSpan = span{Lo: alignmentOf(1), Hi: alignmentOf(-1)}

func (sp *span) include(a float32) {
	if a < sp.Lo.A {
		sp.Lo = alignmentOf(a)
	}
	if a > sp.Hi.A {
		sp.Hi = alignmentOf(a)
	}
}

// across returns the length of a unit vector's part across a direction, given its part along it.
func across(along float32) float32 { return sqrt(max(1-along*along, 1e-4)) }

// need returns the least that the query's product with a residual must be, for a row in the span to reach kthScore.
// Divided by the query's part across the direction, it is a cosine.
func (sp *span) need(along, kthScore float32) float32 {
	if along > sp.Lo.A*kthScore && along < sp.Hi.A*kthScore {
		return sqrt(kthScore*kthScore - along*along) // the least lies inside, at a = along/kthScore
	}
	return min((kthScore-sp.Lo.A*along)*sp.Lo.PerResidual, (kthScore-sp.Hi.A*along)*sp.Hi.PerResidual)
}
