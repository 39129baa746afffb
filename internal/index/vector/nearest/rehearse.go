package nearest

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
)

const (
	rehearsals = 128
	rehearsalK = 10
)

// rehearse measures the usual walks, for the planner. They decide what a search costs, and not what it finds.
func (s *Segment) rehearse(j job) error {
	r := rehearsal{job: j, seg: s, searcher: NewSearcher()}
	for i, every := 0, 1; i < len(s.cells.Typical); i, every = i+1, every*filterStep {
		r.filter = s.oneIn(every)
		s.cells.Typical[i] = r.usualWalk()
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

// usualWalk returns the median of the walks that the searches would need, had they known their kth scores at once.
func (r *rehearsal) usualWalk() effort {
	s, filter, rng := r.searcher, r.filter, rand.New(rand.NewPCG(uint64(r.seg.Rows()), 1))
	st, efforts := r.seg.store.Load(), []effort{{}}
	defer runtime.KeepAlive(st)
	r.err = r.inSteps(rehearsals, 1, func(int, int) {
		own := uint32(rng.IntN(r.seg.Rows()))
		filter.Allow = func(row uint32) bool { return row != own }
		s.start(decode(&st.codes[own], &st.tails[own]), rehearsalK, -2)
		s.Search(r.seg, filter, 0)
		s.walk.start(r.seg.cells, &s.query)
		efforts = append(efforts, s.walk.ahead(s.top.kthScore, 1))
	})
	slices.SortFunc(efforts, func(a, b effort) int { return cmp.Compare(a.Rows, b.Rows) })
	return efforts[len(efforts)/2]
}
