package nearest

import (
	"context"
	"math/rand/v2"
	"slices"
)

const (
	rehearsals = 128
	rehearsalK = 10
	// rehearsalRecall is what a walk must find of what row order finds. Independent residuals give 0.97.
	rehearsalRecall = 0.965
	// eagerCost overstates row order, so that every walk that a real search might finish is rehearsed.
	eagerCost = 4 * rowBlockCost
)

// stretches are tried in turn. The first steps are small, since 1% more reach scans 8% more rows.
// With the last, every cell is within reach.
var stretches = []float32{1, 1.007, 1.015, 1.03, 1.06, 1.1, 1.15, 1.2, 1.3, 1.45, 1.7, 10}

// calibrate measures how well these rows obey the assumption behind the reach, that residuals are
// independent of queries. It finds some of the rows' own neighbours in row order, which assumes nothing,
// and stretches the reach until a walk finds them too.
func (s *Segment) calibrate(ctx context.Context) error {
	var some Filter
	for row := 0; row+shellRows <= s.Rows(); row += 16 * shellRows {
		some.Runs = append(some.Runs, Run{uint32(row), uint32(row + shellRows)})
	}
	r := rehearsal{seg: s, searcher: NewSearcher()}
	filters, step := []Filter{some, {Runs: []Run{{End: uint32(s.Rows())}}}}, 0
	for _, r.filter = range filters {
		for want := r.run(ctx, 0); step < len(stretches)-1; step++ {
			s.cells.Stretch = stretches[step]
			if agreement(r.run(ctx, eagerCost), want) >= rehearsalRecall {
				break
			}
		}
	}
	// Real queries may stray further than the rows themselves do, so any stretch counts double.
	s.cells.Stretch = 2*stretches[step] - 1
	typical := 0
	for _, r.filter = range filters {
		if r.run(ctx, eagerCost); r.err != nil {
			return r.err
		}
		slices.Sort(r.costs)
		typical = max(typical, r.costs[len(r.costs)/2])
	}
	s.cells.Typical = uint32(typical)
	return nil
}

type rehearsal struct {
	seg      *Segment
	searcher *Searcher
	filter   Filter
	costs    []int // of each search in the last run
	err      error // the context's, which cut the last run short
}

// run searches for the neighbours of the same rows each time, with the planner told what row order costs.
func (r *rehearsal) run(ctx context.Context, rowBlockCost int) (results [][]Hit) {
	s, filter, rng := r.searcher, r.filter, rand.New(rand.NewPCG(uint64(r.seg.Rows()), 1))
	s.rowBlockCost, r.costs = rowBlockCost, r.costs[:0]
	r.err = inSteps(ctx, rehearsals, 1, func(int, int) {
		own := uint32(rng.IntN(r.seg.Rows()))
		filter.Allow = func(row uint32) bool { return row != own }
		s.start(decode(&r.seg.codes[own], &r.seg.tails[own]), rehearsalK, -2)
		s.Search(r.seg, filter, 0)
		results, r.costs = append(results, slices.Clone(s.Hits())), append(r.costs, s.spent)
	})
	return results
}

// agreement returns the share of got's hits that are as good as the last that was wanted.
func agreement(got, want [][]Hit) float64 {
	good, all := 1, 1
	for i, hits := range got {
		for _, h := range hits {
			if all++; h.Score >= want[i][len(want[i])-1].Score {
				good++
			}
		}
	}
	return float64(good) / float64(all)
}
