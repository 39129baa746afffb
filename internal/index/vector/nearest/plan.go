package nearest

// Costs, in about nanoseconds with cold caches. Only their ratios matter.
const (
	rowTileCost      = 9  // a tile in row order, with its share of scoring
	streamTileCost   = 4  // one that is streamed, without its scoring
	cellTileCost     = 11 // the same in cell order
	filteredTileCost = 14 // and where most of the picked rows turn out to be outside the filter
	pieceCost        = 80 // finding a region's piece of a cell, and starting to read it
	scanCost         = 7  // a tile's scan alone
	survivorCost     = 8  // a tile that survives it
	cellCost         = 20
	pickCost         = 5  // finding a picked position's row, and whether it is visible
	scoreCost        = 12 // one row by its code
	checkCost        = 40 // one row against the filter
	directionCost    = 3
	yieldCost        = 200_000 // between two calls of Filter.Yield
)

// streamSaving is the part of its cost in row order, one in so many, that streaming saves a row.
const streamSaving = 3

// jumpRows is how many rows cost as much to scan as it does to jump to another run.
const jumpRows = 96

// Cost returns about how many nanoseconds a search takes whose filter allows so many rows, in long runs.
func (s *Segment) Cost(rows int) int {
	cost := rows / tileRows * rowTileCost
	if s.cells == nil || rows == 0 {
		return cost
	}
	share := float64(rows) / float64(s.rows)
	whole := region{rows: rows, share: float32(share)}
	return min(cost, len(s.cells.list)*directionCost+whole.walkCost(s.cells.typical(share, 1)))
}

// plan searches each part of the current segment in the order that costs less. Row order costs what the filter lets
// through. What cell order costs depends on the kth score, so it is tried, and dropped where it turns out dearer.
func (s *Searcher) plan() {
	rows, cost := s.divide()
	rows += CountRows(s.filter.Bundled)
	s.visible += rows
	if rows <= fewRows {
		s.scoreAll()
		return
	}
	s.target.start(s.seg.centring, &s.query, s.top.aim())
	if !s.startWalk(rows, cost) {
		s.scanRuns(&s.seg.scanned, s.filter.Runs)
		s.scanBundled()
		return
	}
	// The nearest cells come first, since they raise the kth score most. The farthest come last, to gain most from it.
	done := s.walkCells(s.walk.budget / 8)
	if !done {
		s.review()
	}
	s.scanUnwalked()
	s.scanBundled()
	if !done && !s.walkCells(s.walk.budget) {
		s.stopWalking()
		s.scanUnwalked()
	}
}

// startWalk chooses the regions to walk, and reports whether there are any. A try that fails must be a small loss.
func (s *Searcher) startWalk(rows, rowOrderCost int) bool {
	cs, w := s.seg.cells, &s.walk
	if cs == nil || rowOrderCost < 3*len(cs.list)*directionCost {
		return false
	}
	share := float64(rows) / float64(s.seg.rows)
	s.chooseCopies(share)
	copies := s.filter.Copies.count()
	rowCost, walkCost := s.keepWalking(cs.typical(share, copies))
	if rowCost-walkCost < 2*len(cs.list)*directionCost {
		return false
	}
	w.start(cs, &s.target, copies)
	w.budget, s.share = rowCost, s.sketch.set(s.regions, s.seg.rows)
	return true
}

// review judges the rest of the walk by the kth score that it has reached.
func (s *Searcher) review() {
	rowCost, walkCost := s.keepWalking(s.walk.ahead(s.need(), 4))
	if walkCost > rowCost {
		s.stopWalking()
	}
	s.walk.budget = rowCost
}

func (s *Searcher) scanUnwalked() {
	s.scanRuns(&s.seg.scanned, s.unwalked)
	s.unwalked = s.unwalked[:0]
}

func (s *Searcher) scanBundled() {
	if len(s.filter.Bundled) > 0 {
		s.scanRuns(&s.filter.Bundle.sheet, s.filter.Bundled)
	}
}

// allows is the last word on a row that scores well enough.
func (s *Searcher) allows(row uint32) bool {
	s.spent += checkCost
	if s.window.walking && !inRuns(s.filter.Runs, row) || s.found.has(row) || !s.store.hasVector(row) {
		return false
	}
	if s.filter.Allow == nil || s.filter.Allow(row) {
		s.found.add(row)
		s.refusals -= 3
		return true
	}
	s.refusals++
	if most := s.filter.MostRefusals; most > 0 && s.refusals >= most {
		s.stopped = true
	}
	return false
}
