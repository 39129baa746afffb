package nearest

import (
	"slices"
	"sync"
	"sync/atomic"
)

// An order lists a segment's stripes as a table's cells have them. It decides what a search costs, and not what it finds.
//
// A cache line costs three times as much in a short piece as in a long one, and what most users may see lies all over a
// segment. So the stripes that most wide searches read go first, and are then one piece of each cell.
type order struct{ stripes []uint16 }

// orderOf puts some of so many stripes before the others.
func orderOf(count int, first *stripeSet) *order {
	o := &order{}
	for _, isFirst := range []bool{true, false} {
		for stripe := range uint16(count) {
			if first.has(stripe) == isFirst {
				o.stripes = append(o.stripes, stripe)
			}
		}
	}
	return o
}

// stretchesOf counts those that some stripes make.
func (o *order) stretchesOf(some *stripeSet) (n int) {
	for place, stripe := range o.stripes {
		if some.has(stripe) && (place == 0 || !some.has(o.stripes[place-1])) {
			n++
		}
	}
	return n
}

const (
	// A poll asks one wide search in pollStep, until it has pollSize.
	pollStep, pollSize = 8, 64
	// mostStretches is how many the popular stripes may make before the tables are worth making again.
	mostStretches = 4
	// pollRest is how many wide searches pass after that, so that they save more than new tables cost.
	pollRest = 1 << 18
)

// A poll finds the stripes that most wide searches read.
type poll struct {
	searches atomic.Int64
	// chosen is the order for new tables. It is nil until the first has been made.
	chosen atomic.Pointer[order]

	mu    sync.Mutex
	asked int
	votes [mostStripes]uint8
}

// isDue counts a wide search, and reports whether it should vote.
func (p *poll) isDue() bool {
	n := p.searches.Add(1)
	return n > 0 && n%pollStep == 0
}

// vote is for the stripes that would cost a search more than least in row order.
func (p *poll) vote(rowCosts []int, least int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for stripe, cost := range rowCosts {
		if cost > least {
			p.votes[stripe]++
		}
	}
	if p.asked++; p.asked < pollSize {
		return
	}
	var popular stripeSet
	for stripe := range uint16(len(rowCosts)) {
		if 2*p.votes[stripe] >= pollSize {
			popular.add(stripe)
		}
	}
	p.asked, p.votes = 0, [mostStripes]uint8{}
	if p.chosen.Load().stretchesOf(&popular) > mostStretches {
		p.chosen.Store(orderOf(len(rowCosts), &popular))
		p.searches.Store(-pollRest)
	}
}

// currentOrder returns the order for a new table.
func (s *Segment) currentOrder() *order {
	s.tables.poll.chosen.CompareAndSwap(nil, orderOf(s.stripes(), &stripeSet{}))
	return s.tables.poll.chosen.Load()
}

// HasOutdatedTable reports whether DropTable would drop one that is in another order than a new one would be.
func (s *Segment) HasOutdatedTable() bool {
	tables := s.tables.acquire(nil)
	defer release(tables)
	return len(tables) > 1 && slices.ContainsFunc(tables, func(t *table) bool { return t.order != s.currentOrder() })
}
