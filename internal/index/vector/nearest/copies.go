package nearest

import "math"

// Copies says how many copies of a shard share one search.
//
// A walk that must reach 99 in 100 of the rows at the kth score reads about a fifth of the cells, and one that need
// only reach half of them reads a hundredth. Each copy has its own random cells, so whether one misses a row says
// nothing of the others. Several short walks therefore find as much as one long one, sooner and for less in all.
// Whatever is not walked, every copy searches in full.
type Copies struct {
	// Most is how many the caller could ask.
	Most int
	// Count, if it is above 1, says that the result is only as good as any other once it has been joined with those
	// of Count-1 other copies, which searched with the same Count. If it is 0, a costly search sets it.
	Count int
}

const (
	// MostCopies is the largest Count. Beyond it, a walk costs less than starting a search does.
	MostCopies = 6

	// soleMiss is the share of the rows at the kth score that lie beyond the reach of one copy's walk. Its cuts lose
	// more than as many again. Those of several copies lose different rows, so their reaches may leave sharedMiss.
	soleMiss, sharedMiss = 0.01, 0.02

	// callCost is what asking one more copy costs besides its search, and roundCost is how long it takes to ask any.
	callCost, roundCost = 250_000, 1_000_000
)

// marginFor returns the reach, in deviations, of each of so many copies.
func marginFor(copies int) float32 {
	miss := soleMiss
	if copies > 1 {
		miss = math.Pow(sharedMiss, 1/float64(copies))
	}
	return float32(math.Sqrt2 * math.Erfcinv(2*miss))
}

// count is at least 1. A nil Copies is a search that one copy makes alone.
func (c *Copies) count() int {
	if c == nil {
		return 1
	}
	return max(1, min(c.Count, MostCopies))
}

// chooseCopies sets the filter's count of copies, if it is free to. It weighs a search's wait and its cost alike.
func (s *Searcher) chooseCopies(share float64) {
	c := s.filter.Copies
	if c == nil || c.Count > 0 {
		return
	}
	least := 2 * s.costWith(s.seg.cells.typical(share, 1))
	for count := 2; count <= min(c.Most, MostCopies) && least > roundCost; count++ {
		each := s.costWith(s.seg.cells.typical(share, count))
		wait, cost := 2*each+roundCost, count*each+(count-1)*callCost
		if wait+cost < least {
			least, c.Count = wait+cost, count
		}
	}
}

// costWith returns what the regions would cost, each in the cheaper order, if a walk took that effort.
func (s *Searcher) costWith(e effort) (cost int) {
	for i := range s.regions {
		cost += min(s.regions[i].rowCost, s.regions[i].walkCost(e))
	}
	return cost * 8 / 5 // scoring and the filter add about so much, in either order
}
