package nearest

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
)

const (
	rehearsals = 63
	rehearsalK = 10
)

// rehearse measures the usual walks, for the planner. They decide what a search costs, and not what it finds.
func (s *Segment) rehearse(j job) error {
	r := rehearsal{job: j, seg: s, searcher: NewSearcher()}
	for i, every := 0, 1; i < len(s.cells.usual[0]); i, every = i+1, every*filterStep {
		r.filter = s.oneIn(every)
		for copies, walk := range r.usualWalks() {
			s.cells.usual[copies][i] = walk
		}
	}
	return r.err
}

// oneIn returns a filter that allows one row in every so many, in short runs.
func (s *Segment) oneIn(every int) (f Filter) {
	const runRows = 256
	if every == 1 {
		return Filter{Runs: []Run{{End: uint32(s.rows)}}}
	}
	for row := 0; row < s.rows; row += every * runRows {
		f.Runs = append(f.Runs, Run{uint32(row), uint32(min(row+runRows, s.rows))})
	}
	return f
}

type rehearsal struct {
	job
	seg      *Segment
	searcher *Searcher
	filter   Filter
	err      error // the context's, which cut the last run short
}

// usualWalks returns, for each count of copies, the median of the walks that the searches would need, had they known
// their kth scores at once.
func (r *rehearsal) usualWalks() (usual [MostCopies]effort) {
	s, filter, rng := r.searcher, r.filter, rand.New(rand.NewPCG(uint64(r.seg.Rows()), 1))
	st, efforts := r.seg.store.Load(), [MostCopies][]effort{}
	defer runtime.KeepAlive(st)
	filter.Yield = func() bool { return r.pause() == nil }
	r.err = r.inSteps(rehearsals, 1, func(int, int) {
		own := uint32(rng.IntN(r.seg.Rows()))
		filter.Allow = func(row uint32) bool { return row != own }
		s.start(decode(&st.codes[own], &st.tails[own]), rehearsalK, -2)
		s.Search(r.seg, filter, 0)
		s.target.start(r.seg.centring, &s.query, s.top.kthScore)
		for i := range efforts {
			s.walk.start(r.seg.cells, &s.target, i+1)
			efforts[i] = append(efforts[i], s.walk.ahead(s.need(), 1))
		}
	})
	if r.err = cmp.Or(r.err, r.ctx.Err()); r.err != nil {
		return usual
	}
	for i, walks := range efforts {
		slices.SortFunc(walks, func(a, b effort) int { return cmp.Compare(a.Rows, b.Rows) })
		usual[i] = walks[len(walks)/2]
	}
	return usual
}
