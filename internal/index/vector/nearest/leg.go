package nearest

// A leg is the part of a search that lies within one scope, and what it needs to walk that scope's tables.
type leg struct {
	runs   []Run
	tables []*table
	walk   walk
	route  route
	sketch sketch

	unwalked []Run   // of the stripes that are not walked, until they are scanned
	budget   int     // what the others would cost in row order
	share    float32 // of their rows, about how many are in the runs

	// These are what tryWalk has found: how many tables to walk, and that it left cells of the first.
	chosen     int
	isCutShort bool

	own, walked []Run // memory, of runs and for scratch
}

// divide returns the legs of a search of so many rows. The popular stripes are one of their own, if the search reads a
// good part of them, and they are a good part of what it reads.
func (s *Searcher) divide(rows int) []leg {
	first, second, popular := &s.legs[0], &s.legs[1], s.seg.tables.poll.chosen.Load()
	first.take(s.held, popular)
	second.take(s.held, s.seg.tables.whole)
	if len(first.tables) < max(1, len(second.tables)-1) || rows > 3*popular.rows || 4*rows < popular.rows {
		second.runs = s.filter.Runs
		return s.legs[1:]
	}
	first.own, second.own = split(first.own[:0], second.own[:0], s.filter.Runs, &popular.set, s.seg.stripeShift())
	first.runs, second.runs = first.own, second.own
	return s.legs[:]
}

// take gives the leg those tables that have a scope.
func (l *leg) take(tables []*table, sc *scope) {
	l.tables = l.tables[:0]
	for _, t := range tables {
		if t.scope == sc {
			l.tables = append(l.tables, t)
		}
	}
}

func (s *Searcher) releaseTables() {
	release(s.held)
	for i := range s.legs {
		l := &s.legs[i]
		clear(l.tables)
		l.runs, l.walk.table = nil, nil
	}
}
