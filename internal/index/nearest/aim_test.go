package nearest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// dealt is a corpus dealt out to shards, some rows at a time.
type dealt struct {
	rows [][]Vector
	segs []*Segment
}

func deal(t *testing.T, rows []Vector, shards, together int) (d dealt) {
	d.rows = make([][]Vector, shards)
	for i, row := range rows {
		d.rows[i/together%shards] = append(d.rows[i/together%shards], row)
	}
	for _, own := range d.rows {
		d.segs = append(d.segs, buildWithCells(t, own))
	}
	return d
}

// gather searches as a gateway does: a few hits from each shard, and then all from any that may have more.
// It returns the true scores of the best ten.
func (d *dealt) gather(t *testing.T, s *Searcher, q *Vector, ask int) (scores []float32) {
	const limit = 10
	found := make([][]Hit, len(d.segs))
	one := func(shard, k int, winners float32) {
		s.Exact = func(_, row uint32, into *Vector) bool { *into = d.rows[shard][row]; return true }
		s.Start(q, k, noMinScore)
		s.Expect(winners)
		s.Search(d.segs[shard], everything(len(d.rows[shard])), uint32(shard))
		found[shard] = slices.Clone(s.Hits())
		require.Len(t, found[shard], k)
	}
	best := func() []Hit {
		all := slices.Concat(found...)
		slices.SortFunc(all, func(a, b Hit) int { return cmp.Compare(b.Score, a.Score) })
		return all[:limit]
	}
	for shard := range found {
		one(shard, ask, limit/float32(len(found)))
	}
	floor := best()[limit-1].Score
	for shard, hits := range found {
		if hits[ask-1].Score > floor {
			one(shard, limit+1, 0)
		}
	}
	for _, h := range best() {
		scores = append(scores, dot(q, &d.rows[h.Tag][h.Row]))
	}
	return scores
}

func TestShardsThatExpectFewStillFindTheBestOfAll(t *testing.T) {
	for _, kind := range corpora {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c, s := kind.make(t, 6*(manyRows+1000), 100), NewSearcher()
			truth := c.truth(slices.Repeat([]Filter{everything(len(c.rows))}, len(c.queries)), 10)
			for shards, ask := range map[int]int{2: 11, 6: 10} {
				d := deal(t, c.rows, shards, 14)
				for _, s.rowTileCost = range []int{neverWalk, alwaysWalk} {
					found := 0
					for i, q := range c.queries {
						for _, score := range d.gather(t, s, &q, ask) {
							if score >= truth[i][9].Score-1e-6 {
								found++
							}
						}
					}
					require.GreaterOrEqual(t, found, 960, "of 1,000, in %d shards, with row order costing %d", shards, s.rowTileCost)
				}
			}
		})
	}
}

func TestOutstandingRowsDoNotHideTheNextBest(t *testing.T) {
	rng, s, found := rand.New(rand.NewPCG(9, 1)), NewSearcher(), 0
	rows, queries := uniform(rng, manyRows), uniform(rng, 200)
	for _, q := range queries {
		for range 4 {
			rows = append(rows, near(rng, q, 0.3))
		}
	}
	seg := build(t, rows)
	for _, q := range queries {
		s.Start(&q, 7, noMinScore)
		s.Expect(0.5)
		s.Search(seg, everything(len(rows)), 0)
		fifth := exact(rows, &q, everything(len(rows)), 5)[4]
		if slices.ContainsFunc(s.Hits(), func(h Hit) bool { return h.Row == fifth.Row }) {
			found++
		}
	}
	require.GreaterOrEqual(t, found, 190)
}

func TestExpectingFewScoresFewer(t *testing.T) {
	c, s := uniformCorpus(t, 50_000, 30), NewSearcher()
	seg, spent := build(t, c.rows), map[float32]int{}
	for _, winners := range []float32{0, 0.5} {
		for _, q := range c.queries {
			s.Start(&q, 7, noMinScore)
			s.Expect(winners)
			s.Search(seg, everything(len(c.rows)), 0)
			spent[winners] += s.spent - len(seg.signs.tiles)*streamTileCost
		}
	}
	require.Less(t, spent[0.5], spent[0]*2/3)
}

func TestNonsenseExpectationsChangeNothing(t *testing.T) {
	c, s := uniformCorpus(t, 2*manyRows, 10), NewSearcher()
	seg, all := build(t, c.rows), everything(len(c.rows))
	for _, q := range c.queries {
		want := slices.Clone(search(s, seg, &q, all, 7))
		for _, winners := range []float64{-1, 7, 1e30, math.Inf(1), math.NaN()} {
			s.Start(&q, 7, noMinScore)
			s.Expect(float32(winners))
			s.Search(seg, all, 0)
			require.Equal(t, want, s.Hits(), "expecting %v", winners)
		}
	}
}
