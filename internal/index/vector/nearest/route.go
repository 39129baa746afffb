package nearest

import (
	"math"
	"math/bits"
)

// A stripe is so many consecutive rows of a segment. A search reads each one either in row order or in cell order.
const mostStripes = 1024

// stripeShift returns the logarithm of the rows in a stripe.
func (s *Segment) stripeShift() int { return max(10, bits.Len(uint(max(s.rows-1, 0)/mostStripes))) }

func (s *Segment) stripes() int { return (s.rows-1)>>s.stripeShift() + 1 }

// A stripeSet has a bit for each stripe.
type stripeSet [mostStripes / 64]uint64

func (b *stripeSet) add(stripe uint16)      { b[stripe%mostStripes/64] |= 1 << (stripe % 64) }
func (b *stripeSet) has(stripe uint16) bool { return b[stripe%mostStripes/64]>>(stripe%64)&1 != 0 }

// A stretch is consecutive places in a scope. Their rows are one piece of each cell.
type stretch struct{ first, end int }

// A route is the stripes that a search walks.
type route struct {
	shift int
	// rowCost is what each stripe would cost in row order.
	rowCost [mostStripes]int

	scope            *scope
	stretches, spare []stretch // in that scope
	walked           stripeSet
	count            int // of those

	// next has, for each place in the scope, the first from there on whose stripe is walked.
	next    [mostStripes]uint16
	hasNext bool
}

// jumpRows is how many rows cost as much to scan as it does to jump to another run.
const jumpRows = 48

// start has every stripe of a scope walked.
func (r *route) start(seg *Segment, sc *scope, runs []Run, rowTileCost int) {
	r.shift, r.scope, r.count = seg.stripeShift(), sc, len(sc.stripes)
	r.stretches = append(r.stretches[:0], stretch{0, r.count})
	r.walked = sc.set
	clear(r.rowCost[:seg.stripes()])
	stripe, end, rows := uint32(0), uint32(0), 0
	for _, run := range runs {
		for run.Start < run.End {
			if run.Start>>r.shift != stripe {
				r.rowCost[stripe] = rows * rowTileCost / tileRows
				stripe, rows = run.Start>>r.shift, 0
			}
			piece := Run{run.Start, min(run.End, (stripe+1)<<r.shift)}
			rows += piece.rows() + int(min(piece.Start-end, jumpRows))
			if piece.rows() >= longRun {
				rows -= piece.rows() / streamSaving
			}
			run.Start, end = piece.End, piece.End
		}
	}
	r.rowCost[stripe] = rows * rowTileCost / tileRows
}

// keep goes on walking only the stretches where that effort costs less than row order. It returns what they would cost in
// row order, and the stripes that it has dropped.
func (r *route) keep(e effort) (rowCost int, dropped stripeSet) {
	kept := r.spare[:0]
	for _, within := range r.stretches {
		// The places from undecided on are kept once their gain would pay for a stretch, and dropped once they have none.
		undecided, gain := within.first, 0
		for place := within.first; place < within.end; place++ {
			switch gain += r.rowCost[r.scope.stripes[place]%mostStripes] - e.perStripe; {
			case gain <= 0:
				undecided, gain = place+1, 0
			case gain > e.perStretch:
				if last := len(kept) - 1; last < 0 || kept[last].end != undecided {
					kept = append(kept, stretch{first: undecided})
				}
				kept[len(kept)-1].end, undecided, gain = place+1, place+1, e.perStretch
			}
		}
	}
	dropped = r.walked
	r.stretches, r.spare, r.walked, r.count, r.hasNext = kept, r.stretches, stripeSet{}, 0, false
	for _, st := range kept {
		for _, stripe := range r.scope.stripes[st.first:st.end] {
			r.walked.add(stripe)
			rowCost += r.rowCost[stripe]
		}
		r.count += st.end - st.first
	}
	for i := range dropped {
		dropped[i] &^= r.walked[i]
	}
	return rowCost, dropped
}

// costOf returns what a walk of the route costs.
func (r *route) costOf(e effort) int {
	return e.fixed + r.count*e.perStripe + len(r.stretches)*e.perStretch
}

// split appends the parts of some sorted runs that lie within some stripes, and the other parts.
func split(inside, outside, runs []Run, stripes *stripeSet, shift int) (_, _ []Run) {
	for _, run := range runs {
		for run.Start < run.End {
			stripe := run.Start >> shift
			has := stripes.has(uint16(stripe))
			for stripe++; stripe<<shift < run.End && stripes.has(uint16(stripe)) == has; {
				stripe++
			}
			piece := Run{run.Start, min(run.End, stripe<<shift)}
			if has {
				inside = append(inside, piece)
			} else {
				outside = append(outside, piece)
			}
			run.Start = piece.End
		}
	}
	return inside, outside
}

// takesWholeCells reports whether so few of the scope's stripes are left out that it costs less to read them too.
func (r *route) takesWholeCells() bool { return 8*r.count >= 7*len(r.scope.stripes) }

// enter readies appendTiles.
func (r *route) enter() {
	if r.hasNext || r.takesWholeCells() {
		return
	}
	next := uint16(math.MaxUint16)
	for place := len(r.scope.stripes) - 1; place >= 0; place-- {
		if r.walked.has(r.scope.stripes[place]) {
			next = uint16(place)
		}
		r.next[place] = next
	}
	r.hasNext = true
}

// appendTiles appends those tiles from first on that may have rows of a walked stripe. There is a mark for each, and one more.
func (r *route) appendTiles(list []uint32, first uint32, marks []uint16) []uint32 {
	for ; len(marks) > 1; first += 64 {
		n := min(64, len(marks)-1)
		for walked := r.sift(marks[:n+1]); walked != 0; walked &= walked - 1 {
			list = append(list, first+uint32(bits.TrailingZeros64(walked)))
		}
		marks = marks[n:]
	}
	return list
}

// sift returns a bit for each of up to 64 tiles. It has no branch and no store, for later loads to wait for.
//
//go:noinline
func (r *route) sift(marks []uint16) (walked uint64) {
	to := uint64(marks[len(marks)-1])
	for i := len(marks) - 2; i >= 0; i-- {
		from := uint64(marks[i])
		walked = 2*walked + (uint64(r.next[from%mostStripes])-to-1)>>63
		to = from
	}
	return walked
}
