package nearest

import (
	"cmp"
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
	one := func(shard, k int) {
		s.Exact = func(_, row uint32, into *Vector) bool { *into = d.rows[shard][row]; return true }
		s.Start(q, k, noMinScore)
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
		one(shard, ask)
	}
	floor := best()[limit-1].Score
	for shard, hits := range found {
		if hits[ask-1].Score > floor {
			one(shard, limit+1)
		}
	}
	for _, h := range best() {
		scores = append(scores, dot(q, &d.rows[h.Tag][h.Row]))
	}
	return scores
}

func TestShardsTogetherFindTheBestOfAll(t *testing.T) {
	t.Parallel()
	for _, kind := range corpora {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c, s := kind.make(t, 6*(32<<10+1000), 100), NewSearcher()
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
	rows, queries := uniform(rng, 32<<10), uniform(rng, 200)
	for _, q := range queries {
		for range 4 {
			rows = append(rows, near(rng, q, 0.3))
		}
	}
	seg := build(t, rows)
	for _, q := range queries {
		s.Start(&q, 7, noMinScore)
		s.Search(seg, everything(len(rows)), 0)
		fifth := exact(rows, &q, everything(len(rows)), 5)[4]
		if slices.ContainsFunc(s.Hits(), func(h Hit) bool { return h.Row == fifth.Row }) {
			found++
		}
	}
	require.GreaterOrEqual(t, found, 190)
}

// A user who sees one huge document and a few small ones has nearly all of the winners in one shard.
func TestOneHugeDocumentAmongManyShards(t *testing.T) {
	const huge, shards = 60_000, 20
	c, s := uniformCorpus(t, huge+(shards-1)*20, 300), NewSearcher()
	d := deal(t, c.rows[huge:], shards-1, 20)
	d.rows, d.segs = append(d.rows, c.rows[:huge]), append(d.segs, build(t, c.rows[:huge]))
	truth, found := c.truth(slices.Repeat([]Filter{everything(len(c.rows))}, len(c.queries)), 10), 0
	for i, q := range c.queries {
		for _, score := range d.gather(t, s, &q, 10) {
			if score >= truth[i][9].Score-1e-6 {
				found++
			}
		}
	}
	require.GreaterOrEqual(t, found, 2900, "of 3,000")
}
