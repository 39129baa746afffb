package nearest

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// A scope is the stripes that a table has, in rising order. It decides what a search costs, and not what it finds.
//
// What most users may see is a small part of a segment, and lies all over it. Tables of those popular stripes alone are
// small and quick to make, so there can be many, and a search reads each of their cells in one piece.
type scope struct {
	stripes []uint16
	set     stripeSet
	rows    int
}

func (s *Segment) scopeOf(has func(stripe uint16) bool) *scope {
	sc, shift := &scope{}, s.stripeShift()
	for stripe := range uint16(s.stripes()) {
		if has(stripe) {
			sc.stripes, sc.rows = append(sc.stripes, stripe), sc.rows+min(1<<shift, s.rows-int(stripe)<<shift)
			sc.set.add(stripe)
		}
	}
	return sc
}

func (s *Segment) wholeScope() *scope { return s.scopeOf(func(uint16) bool { return true }) }

// isLike reports whether they differ in at most a quarter as many stripes as sc has.
func (sc *scope) isLike(other *scope) bool {
	differing := 0
	for i := range sc.set {
		differing += bits.OnesCount64(sc.set[i] ^ other.set[i])
	}
	return 4*differing <= len(sc.stripes)
}

const (
	// A poll asks one wide search in pollStep, until it has pollSize.
	pollStep, pollSize = 4, 64
	// pollRest is how many wide searches pass after the choice of a scope, so that they save more than its tables cost.
	pollRest = 1 << 16
)

// A poll finds the stripes that most wide searches read.
type poll struct {
	searches atomic.Int64
	// chosen is nil until some stripes are worth tables of their own.
	chosen atomic.Pointer[scope]

	mu    sync.Mutex
	asked int
	votes [mostStripes]uint8
}

// isDue counts a wide search, and reports whether it should vote.
func (p *poll) isDue() bool {
	n := p.searches.Add(1)
	return n > 0 && n%pollStep == 0
}

// vote is for the stripes of which a search's runs have over a quarter.
func (p *poll) vote(seg *Segment, runs []Run) {
	var rows [mostStripes]int
	shift := seg.stripeShift()
	for _, run := range runs {
		for run.Start < run.End {
			end := min(run.End, (run.Start>>shift+1)<<shift)
			rows[run.Start>>shift] += int(end - run.Start)
			run.Start = end
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for stripe, n := range rows {
		if 4*n > 1<<shift {
			p.votes[stripe]++
		}
	}
	if p.asked++; p.asked < pollSize {
		return
	}
	popular := seg.scopeOf(func(stripe uint16) bool { return 2*p.votes[stripe] >= pollSize })
	p.asked, p.votes = 0, [mostStripes]uint8{}
	if old := p.chosen.Load(); seg.popularTablesFor(popular) > 0 && (old == nil || !old.isLike(popular)) {
		p.chosen.Store(popular)
		p.searches.Store(-pollRest)
	}
}

// popularTablesFor returns how many tables a scope is worth. Together they take no more memory than 1.4 whole ones.
func (s *Segment) popularTablesFor(sc *scope) int {
	if sc == nil || sc.rows < wideRows {
		return 0
	}
	if n := s.tableBytes(s.rows) * 14 / 10 / s.tableBytes(sc.rows); n >= wholeTables {
		return min(n, mostTables)
	}
	return 0
}
