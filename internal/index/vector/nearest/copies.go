package nearest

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

	// callCost is what asking one more copy costs besides its search, and roundCost is how long it takes to ask any.
	callCost, roundCost = 250_000, 1_000_000
)

// count is at least 1. A nil Copies is a search that one copy makes alone.
func (c *Copies) count() int {
	if c == nil {
		return 1
	}
	return max(1, min(c.Count, MostCopies))
}

// choose sets the count, if it is free to, given what each copy's search would cost. It weighs the wait and the cost alike.
func (c *Copies) choose(costOfEach func(count int) int) {
	if c == nil || c.Count > 0 {
		return
	}
	withScoring := func(count int) int { return costOfEach(count) * 8 / 5 } // that and the filter add about so much
	least := 2 * withScoring(1)
	for count := 2; count <= min(c.Most, MostCopies) && least > roundCost; count++ {
		each := withScoring(count)
		wait, cost := 2*each+roundCost, count*each+(count-1)*callCost
		if wait+cost < least {
			least, c.Count = wait+cost, count
		}
	}
}
