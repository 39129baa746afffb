package nearest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A query that is a copy of a row misses it only if the row is never read.
func TestLongRunsAreReadToTheirEnds(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(11, 1)), NewSearcher()
	rows := uniform(rng, 5*windowRows+7)
	seg := build(t, rows)
	for i := range uint32(groupRows + 1) {
		second := Run{2*windowRows + i, uint32(len(rows)) - i*5%groupRows}
		f := Filter{Runs: []Run{{0, windowRows}, second}}
		for _, at := range []uint32{second.Start, second.Start + windowRows, second.End - groupRows, second.End} {
			for row := at - 1; row <= min(at, uint32(len(rows)-1)); row++ {
				best := search(s, seg, &rows[row], f, 3)[0]
				require.Equal(t, inRuns(f.Runs, row), best.Row == row, "row %d of %v", row, second)
			}
		}
	}
}

func TestLongRunsOfBundlesKeepToTheFilter(t *testing.T) {
	c, s := uniformCorpus(t, 5*windowRows, 50), NewSearcher()
	seg, runs := build(t, c.rows), []Run{{100, 2 * windowRows}, {3 * windowRows, 5*windowRows - 9}}
	bundle, err := seg.Bundle(runs)
	require.NoError(t, err)
	allow, mean := func(row uint32) bool { return row%3 != 0 }, 0.0
	for _, q := range c.queries {
		got := search(s, seg, &q, Filter{Bundles: []Bundled{{bundle, []Run{{0, uint32(CountRows(runs))}}}}, Allow: allow}, 10)
		for _, h := range got {
			require.True(t, inRuns(runs, h.Row) && allow(h.Row), "row %d is forbidden", h.Row)
		}
		mean += recall(c.rows, &q, got, exact(c.rows, &q, Filter{Runs: runs, Allow: allow}, 10)) / float64(len(c.queries))
	}
	require.Greater(t, mean, 0.96)
}

// The rows of a topic all pass the cut, and so fill the list of doubtful rows more than once.
func TestOneLargeTopicIsStreamed(t *testing.T) {
	c := drawCorpus(4*mostDoubtful, 20, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[0], 0.5) })
	seg, s, mean := build(t, c.rows), c.searcher(), 0.0
	for _, q := range c.queries {
		mean += checked(t, s, seg, c.rows, &q, everything(len(c.rows)), 10) / float64(len(c.queries))
	}
	require.Greater(t, mean, 0.96)
	require.Less(t, cap(s.stream.doubtful), 2*(mostDoubtful+windowRows))
}
