package long

import (
	"sync"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// shareBlocks is the size of the sketches in one share of a split, which take up to 0.3 ms.
	shareBlocks = 6 << 10
	// sharesPerHelper is how many must be left to repay waking another core.
	sharesPerHelper = 2
	// mostHelpers is about where the bandwidth of memory runs out.
	mostHelpers = 7
)

// A split deals out the rows of a wide search, a share at a time, to its searcher and to helpers on idle cores. They pool
// their hits after each share, so every row is judged against nearly the same score as it would be on one core.
type split struct {
	mu   sync.Mutex
	runs []nearest.Run // that nobody has finished with
	next uint32        // the rows before this have been dealt
	left int           // rows
	best top

	// These belong to the searcher. Its helpers are kept for later searches.
	helpers []*helper
	hired   int
	working sync.WaitGroup
}

type helper struct {
	*Searcher
	ready   bool
	failure error
}

// scanShares is scanRuns for a search that idle cores may help with.
func (s *Searcher) scanShares(rows int) {
	p := &s.split
	p.runs, p.next, p.left, p.hired = s.filter.Runs, 0, rows, 0
	p.best.codeError = s.top.codeError
	p.best.reset(s.top.k, s.top.minScore)
	defer p.dismiss() // they must not outlive a panic, after which the segment may be closed
	for s.scanShare(p) {
		if !s.seg.isCold() { // a helper would keep its core while it waited for the disk
			s.hire()
		}
	}
	if p.dismiss(); s.stopped {
		return
	}
	for _, h := range p.helpers[:p.hired] {
		if h.failure != nil {
			segfile.Fail(h.failure)
		}
		s.top.addAll(h.top.hits)
		s.work.add(h.work)
		// A helper whose core was wanted back leaves its candidates.
		s.candidates.list = append(s.candidates.list, h.candidates.list...)
	}
}

// scanShare scans the next share of a split, and reports whether there was one.
func (s *Searcher) scanShare(p *split) bool {
	p.mu.Lock()
	p.best.addAll(s.top.hits)
	s.top.addAll(p.best.hits)
	s.share = p.deal(s.share[:0], s.query.engine.shareRows)
	p.mu.Unlock()
	if len(s.share) == 0 {
		s.scoreRemaining()
		return false
	}
	s.scanRuns(s.share)
	return !s.stopped
}

// deal appends the runs of the next so many rows. It needs the mutex.
func (p *split) deal(share []nearest.Run, rows int) []nearest.Run {
	for rows > 0 && len(p.runs) > 0 {
		start := max(p.next, p.runs[0].Start)
		taken := min(rows, int(p.runs[0].End-start))
		if p.next = start + uint32(taken); p.next == p.runs[0].End {
			p.runs = p.runs[1:]
		}
		share, rows, p.left = append(share, nearest.Run{Start: start, End: p.next}), rows-taken, p.left-taken
	}
	return share
}

// hire starts as many helpers as there is work and an idle core for.
func (s *Searcher) hire() {
	p, e := &s.split, s.query.engine
	p.mu.Lock()
	wanted := min(mostHelpers, p.left/(sharesPerHelper*e.shareRows))
	p.mu.Unlock()
	for ; p.hired < wanted; p.hired++ {
		if p.hired == len(p.helpers) {
			p.helpers = append(p.helpers, &helper{Searcher: e.NewSearcher()})
		}
		h := p.helpers[p.hired]
		h.ready = false
		p.working.Add(1)
		if !s.Borrow(func() bool { return h.step(s) }, p.working.Done) {
			p.working.Done()
			return
		}
	}
}

// step scans one share for a searcher, and reports whether there may be more.
func (h *helper) step(of *Searcher) (more bool) {
	if !h.ready {
		h.Start(of.original, of.top.k, of.top.minScore)
		h.begin(of.seg, nearest.Filter{Allow: of.filter.Allow, Yield: func() bool { return true }}, of.tag)
		h.query.centre(of.seg.mean)
		h.ready = true
	}
	h.failure = segfile.Guard(func() error {
		more = h.scanShare(&of.split)
		return nil
	})
	return more
}

// dismiss returns once the helpers have ended the shares that they have.
func (p *split) dismiss() {
	p.mu.Lock()
	p.runs = nil
	p.mu.Unlock()
	p.working.Wait()
	for _, h := range p.helpers[:p.hired] {
		h.seg, h.filter = nil, nearest.Filter{}
	}
}
