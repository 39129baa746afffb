package nearest

import "math"

// A region is some runs of the filter that lie so close together that they are one piece of each cell.
type region struct {
	first, end uint32 // its stripes
	runs       []Run
	rows       int     // in its runs
	rowCost    int     // of scanning them in row order
	share      float32 // of the segment, in its stripes
}

// effort is how many cells a walk visits, and the rows that they have in the whole segment.
type effort struct{ Cells, Rows uint32 }

// walkCost is what a walk would spend on the region's pieces.
func (r *region) walkCost(e effort) int {
	tiles := float32(e.Rows) * r.share / tileRows
	cost := cellTileCost
	if 2*r.rows < int(r.end-r.first)*stripeRows {
		cost = filteredTileCost
	}
	return int(e.Cells)*pieceCost + int(tiles*float32(cost))
}

// divide cuts the filter's runs into regions, all to be walked, and returns their rows and what row order would cost.
func (s *Searcher) divide() (rows, rowCost int) {
	gap, stripes := uint32(math.MaxInt32), float32(stripesFor(s.seg.rows))
	if cs := s.seg.cells; cs != nil {
		gap = uint32(len(cs.list) * tileRows / stripeRows) // these stripes have about a tile of each cell
	}
	s.regions, s.unwalked = s.regions[:0], s.unwalked[:0]
	for runs := s.filter.Runs; len(runs) > 0; {
		r, n, end, jumps, streamed := region{first: runs[0].Start / stripeRows}, 0, uint32(0), 0, 0
		for r.end = r.first; n < len(runs) && runs[n].Start/stripeRows <= r.end+gap; n++ {
			r.rows += runs[n].rows()
			if runs[n].rows() >= longRun {
				streamed += runs[n].rows()
			}
			jumps += int(min(runs[n].Start-end, jumpRows))
			end = runs[n].End
			r.end = (end + stripeRows - 1) / stripeRows
		}
		r.runs, runs = runs[:n], runs[n:]
		r.rowCost, r.share = (r.rows+jumps-streamed/streamSaving)/tileRows*s.rowTileCost, float32(r.end-r.first)/stripes
		s.regions = append(s.regions, r)
		rows, rowCost = rows+r.rows, rowCost+r.rowCost
	}
	return rows, rowCost
}

// keepWalking leaves to row order the regions where a walk of that effort would cost more. It returns what row order
// would cost for the others, and what the walk would.
func (s *Searcher) keepWalking(e effort) (rowCost, walkCost int) {
	kept := s.regions[:0]
	for _, r := range s.regions {
		if cost := r.walkCost(e); cost < r.rowCost {
			kept = append(kept, r)
			rowCost, walkCost = rowCost+r.rowCost, walkCost+cost
		} else {
			s.unwalked = append(s.unwalked, r.runs...)
		}
	}
	s.regions = kept
	return rowCost, walkCost + int(e.Cells)*cellCost
}

// stopWalking leaves all regions to row order.
func (s *Searcher) stopWalking() {
	for _, r := range s.regions {
		s.unwalked = append(s.unwalked, r.runs...)
	}
	s.regions = s.regions[:0]
}
