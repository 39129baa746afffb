package long

import (
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// exactRows is the most rows that a search may see in all, for its hits to get their exact scores.
	exactRows = 256
	// fewRows are cheaper to score than to make a query ready for their sketches.
	fewRows = 32
	// yieldCost is how many blocks a search reads before it lets others run.
	yieldCost = 4 << 10
)

// A Searcher runs one search at a time over any number of segments, and keeps its scratch for the next.
type Searcher struct {
	// Exact, if set, reads a row's original vector. Hits calls it only to order near-duplicates, and for the hits of a
	// search that sees very few rows.
	Exact func(tag, row uint32, into []float32) bool
	// BeforeExact, if set, is told of the rows that Exact is about to be asked for.
	BeforeExact func([]nearest.Hit)
	// Wait runs a function that waits for the disk. It may let other searches have the core meanwhile.
	Wait func(read func())
	// Borrow, if set, runs step over and over on an idle core, until it returns false or the core is wanted, and then calls
	// done. It reports whether there was such a core. A filter's Allow is then called from several goroutines at once.
	Borrow func(step func() (more bool), done func()) bool

	original, scratch []float32
	query             query
	top               top
	visible           int // rows in the filters so far
	work              Work
	yieldAt           int

	// The current call of Search.
	seg        *Segment
	filter     nearest.Filter
	tag        uint32
	window     window
	candidates candidates
	refusals   int // counted as Filter.MostRefusals says
	stopped    bool
	split      split
	share      []nearest.Run // of the split
}

// Work counts what a search has read.
type Work struct {
	// Blocks are 512 bytes of a sketch. Records and Codes are of one row each.
	Blocks, Records, Codes int
}

func (w *Work) add(more Work) {
	*w = Work{w.Blocks + more.Blocks, w.Records + more.Records, w.Codes + more.Codes}
}

// NewSearcher returns a searcher for one goroutine.
func (e *Engine) NewSearcher() *Searcher {
	return &Searcher{
		Wait:     func(read func()) { read() },
		original: e.newVector(), scratch: e.newVector(), query: e.newQuery(), top: top{codeError: e.codeError()},
	}
}

// Start begins a search for the k best rows that score at least minScore with a unit vector. A minimum of -2 or less
// is none, and then the search returns k rows whenever the filters allow that many rows that have vectors.
func (s *Searcher) Start(q []float32, k int, minScore float32) {
	copy(s.original, q)
	s.query.engine.rotate(s.query.rotated, q, s.scratch)
	s.query.round()
	s.top.reset(max(k, 0), minScore)
	s.visible, s.work, s.yieldAt = 0, Work{}, yieldCost
}

// Search adds one segment's rows to the result, under the given tag. It returns false if it stopped at
// Filter.MostRefusals or Filter.Yield. Any next call must then search that segment again, under the same tag.
func (s *Searcher) Search(seg *Segment, filter nearest.Filter, tag uint32) (complete bool) {
	rows := nearest.CountRows(filter.Runs)
	if s.top.k == 0 || rows == 0 {
		return true
	}
	s.begin(seg, filter, tag)
	if rows <= fewRows {
		s.scoreAll()
	} else {
		if s.query.centre(seg.mean); s.Borrow != nil && rows > sharesPerHelper*seg.engine.shareRows {
			s.scanShares(rows)
		} else {
			s.scanRuns(filter.Runs)
		}
		s.scoreRemaining()
	}
	s.seg, s.filter = nil, nearest.Filter{}
	runtime.KeepAlive(seg)
	if !s.stopped {
		s.visible += rows
	}
	return !s.stopped
}

func (s *Searcher) begin(seg *Segment, filter nearest.Filter, tag uint32) {
	s.seg, s.filter, s.tag, s.refusals, s.stopped = seg, filter, tag, 0, false
	s.window.limit = firstWindow
	s.candidates.reset()
}

// Hits returns the result, best first. It is valid until the next Start.
func (s *Searcher) Hits() []nearest.Hit {
	hits, doubtful := s.top.hits, s.top.doubtful()
	if s.visible <= exactRows {
		doubtful = hits
	}
	if s.Exact != nil && len(doubtful) > 0 {
		if s.BeforeExact != nil {
			s.BeforeExact(doubtful)
		}
		clear(s.scratch)
		for i, h := range doubtful {
			if s.Exact(h.Tag, h.Row, s.scratch[:s.query.engine.dimensions]) {
				doubtful[i].Score = max(s.top.minScore, kernel.FloatDot(s.original, s.scratch))
			}
		}
		slices.SortFunc(hits, bestFirst)
	}
	return s.Estimates()
}

// Estimates is Hits without reading any original vector.
func (s *Searcher) Estimates() []nearest.Hit { return s.top.hits[:min(len(s.top.hits), s.top.k)] }

// Work returns what the search has read so far.
func (s *Searcher) Work() Work { return s.work }

// cost returns the work in blocks.
func (s *Searcher) cost() int {
	return s.work.Blocks + s.work.Records*s.query.engine.recordCost() + s.work.Codes*s.query.engine.codeCost()
}

// recordCost is about how many blocks can be scanned in the time that it takes to read one record.
func (e *Engine) recordCost() int { return 1 + e.recordLines()/2 }

// codeCost is about how many blocks can be scanned in the time that it takes to score one code.
func (e *Engine) codeCost() int { return 1 + e.slices/6 }

// maybeYield keeps a wide search from delaying narrow ones.
func (s *Searcher) maybeYield() {
	if cost := s.cost(); cost >= s.yieldAt {
		s.yieldAt = cost + yieldCost
		if s.filter.Yield == nil {
			runtime.Gosched()
		} else if !s.filter.Yield() {
			s.stopped = true
		}
	}
}
