package nearest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A first segment sets the kth score. The second has ten rows that only just beat it, so every one is at the margin.
func TestFewRowsAtTheKthScoreAreLostWithAnyNumberOfTables(t *testing.T) {
	t.Parallel()
	const queries, each = 400, 10
	rng, scores := rand.New(rand.NewPCG(19, 1)), []float32{0.55, 0.7, 0.85, 0.97}
	rows, asked := uniform(rng, 100_000), uniform(rng, queries*len(scores))
	var earlier []Vector
	for i, q := range asked {
		for j := range each {
			earlier = append(earlier, at(rng, q, scores[i/queries]-0.003))
			rows[i*each+j] = at(rng, q, scores[i/queries])
		}
	}
	first, seg, s := build(t, earlier), buildWithCells(t, rows), NewSearcher()
	addTables(t, seg, mostTables-wholeTables, 1)
	s.rowTileCost, s.allTables = alwaysWalk, true
	for more := true; more; more = seg.DropTable() > 0 {
		for n, score := range scores {
			found := 0
			for i := n * queries; i < (n+1)*queries; i++ {
				s.Start(&asked[i], each, noMinScore)
				s.Search(first, Filter{Runs: []Run{{uint32(i * each), uint32((i + 1) * each)}}}, 0)
				s.Search(seg, everything(len(rows)), 1)
				for _, h := range s.Hits() {
					if h.Tag == 1 {
						found++
					}
				}
			}
			t.Log(seg.tables.count(), score, float64(found)/(queries*each))
			assert.Greater(t, float64(found)/(queries*each), 0.965, "%d tables, at %v", seg.tables.count(), score)
		}
	}
}

// Everybody sees a library of many short stretches, and a department of their own. After some hundreds of searches the
// library gets tables of its own, and later it moves. Searches are right throughout, and cheaper with those tables.
// Recall is about 0.98 in every state. That of 200 queries deviates by 0.003, so the limit holds whatever the tables' seeds.
func TestTablesFollowWhatMostUsersSee(t *testing.T) {
	t.Parallel()
	const shelves, shelf = 100, 4096
	const rows = 4*shelves*shelf - 100 // the last stripe is short
	c := drawCorpus(rows, 200, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[rng.IntN(400)], 0.6) })
	seg, s := build(t, c.rows), c.searcher()
	addTables(t, seg, 2, 1)
	dropOldestTable(seg) // which had no seed of the test's
	var filters []Filter
	var truth [][]Hit
	openLibrary := func(first uint32) {
		filters = c.filters(viewer{filter: func(_ *rand.Rand, _ *corpus, user int) Filter {
			var runs []Run
			for i := range uint32(shelves) {
				if i == uint32(user%shelves) { // which makes the user see the library's shelves in part
					runs = append(runs, Run{4*i*shelf + 100, (4*i+3)*shelf + 100})
				} else {
					runs = append(runs, Run{(4*i + first) * shelf, min(rows, (4*i+first+1)*shelf)})
				}
			}
			return Filter{Runs: runs, Guess: &Guess{}}
		}})
		truth = c.truth(filters, 10)
	}
	spent := func() (total int) {
		var mean float64
		for i, q := range c.queries {
			hits := search(s, seg, &q, filters[i], 10)
			for n, h := range hits {
				require.True(t, inRuns(filters[i].Runs, h.Row) && !slices.Contains(hits[:n], h), "row %d", h.Row)
			}
			mean += recall(c.rows, &q, hits, truth[i]) / float64(len(c.queries))
			total += s.spent
		}
		require.Greater(t, mean, 0.96)
		return total
	}
	require.Zero(t, seg.WantedTableBytes())
	whole := seg.FurtherTableBytes()
	for _, first := range []uint32{0, 3} {
		openLibrary(first)
		seg.tables.poll.searches.Store(0) // as if it had rested
		before := spent()
		spent()
		seg.DropOutdatedTables()
		require.Equal(t, whole, seg.FurtherTableBytes())
		for seed := uint64(2); seg.WantedTableBytes() < whole; seed++ {
			require.NoError(t, seg.addTable(job{ctx: t.Context()}, seg.nextScope(), seed))
			spent()
		}
		require.InDelta(t, 2.3, float64(seg.FurtherTableBytes())/float64(whole), 0.1, "five tables of a quarter of the rows")
		require.Less(t, 5*spent(), 4*before)
	}

	best := search(s, seg, &c.rows[rows-1], filters[0], 1)[0]
	require.EqualValues(t, rows-1, best.Row)
	require.NoError(t, seg.Erase([]Run{{rows - 1, rows}}, ""))
	for _, table := range seg.tables.list {
		require.False(t, slices.Contains(table.rows, best.Row))
	}
	now := time.Unix(0, seg.tables.demand.previous.Load())
	require.Zero(t, seg.DropIdleTable(now))
	require.Equal(t, whole, seg.DropIdleTable(now.Add(demandTime)))
	require.Zero(t, seg.DropIdleTable(now.Add(demandTime)), "the popular stripes' tables go last")
	require.Positive(t, seg.DropIdleTable(now.Add(popularGrace)))
}

func TestATableIsGivenUpWhenOtherStripesBecomePopular(t *testing.T) {
	seg := build(t, uniform(rand.New(rand.NewPCG(21, 1)), 20_000))
	addTables(t, seg, 1, 1)
	seg.tables.demand.count()
	require.NoError(t, seg.AddTable(pausing{t.Context(), func() { seg.tables.poll.chosen.Store(&scope{}) }}, nil))
	require.Zero(t, seg.FurtherTableBytes())
	require.NoError(t, seg.AddTable(t.Context(), nil))
	require.Positive(t, seg.FurtherTableBytes())
}

func TestAnErasureReachesATableThatIsBeingMade(t *testing.T) {
	rows, erased := uniform(rand.New(rand.NewPCG(20, 1)), 20_000), []Run{{10, 20}, {1030, 1040}, {19_000, 19_500}}
	for _, step := range []uint16{1, 2} { // all the stripes, and every other one
		seg := build(t, rows)
		scope := seg.scopeOf(func(stripe uint16) bool { return stripe%step == 0 })
		requireGone := func(from *table) (kept int) {
			for position, row := range from.rows {
				require.False(t, inRuns(erased, row), "row %d", row)
				if row != seg.noRow() {
					kept++
				} else {
					require.Zero(t, from.get(uint32(position)), "position %d", position)
				}
			}
			return kept
		}
		var once sync.Once
		between := pausing{t.Context(), func() {
			if growing := seg.tables.growing; growing != nil {
				once.Do(func() {
					require.NoError(t, seg.Erase(erased, ""))
					requireGone(growing)
				})
			}
		}}
		require.NoError(t, seg.addTable(job{ctx: between}, scope, 1))
		require.True(t, seg.IsErased(10))
		inScope, _ := split(nil, nil, erased, &scope.set, seg.stripeShift())
		require.Equal(t, scope.rows-CountRows(inScope), requireGone(seg.tables.list[0]))
	}
}

// pausing is a context that runs a function whenever a job pauses.
type pausing struct {
	context.Context
	atPause func()
}

func (p pausing) Err() error {
	p.atPause()
	return nil
}

func TestATableIsFreedOnlyOnceItsSearchesHaveEnded(t *testing.T) {
	c := uniformCorpus(t, 150_000, 1) // enough for tables that are mapped, and so fault once they are freed
	seg, s, dropped := buildWithCells(t, c.rows), NewSearcher(), make(chan bool)
	s.rowTileCost, s.allTables = alwaysWalk, true
	f := everything(len(c.rows))
	want := append([]Hit(nil), search(s, seg, &c.queries[0], f, 10)...)
	drop := sync.OnceFunc(func() {
		go func() { dropped <- seg.DropTable() > 0 }()
		require.Eventually(t, func() bool { return seg.tables.count() == wholeTables-1 }, time.Minute, time.Millisecond)
	})
	f.Allow = func(uint32) bool {
		drop()
		return true
	}
	require.Equal(t, want, search(s, seg, &c.queries[0], f, 10))
	require.True(t, <-dropped)
}
