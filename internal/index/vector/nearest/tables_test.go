package nearest

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A first segment sets the kth score. The second has ten rows that only just beat it, so every one is at the margin.
func TestFewRowsAtTheKthScoreAreLostWithAnyNumberOfTables(t *testing.T) {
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
	s.rowTileCost, s.allTables = alwaysWalk, true
	for more := true; more; more = seg.DropTable() {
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
// tables are outdated. They are made again one by one, and searches are right throughout, and cheaper at the end.
// Recall is 0.979 in every state. That of 200 queries deviates by 0.003, so the limit holds whatever the tables' seeds.
func TestTablesFollowWhatMostUsersSee(t *testing.T) {
	const rows, shelves, shelf = 900_000, 100, 4096
	c := drawCorpus(rows, 200, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[rng.IntN(400)], 0.6) })
	seg, s := build(t, c.rows), c.searcher()
	addTables(t, seg, 3, 1)
	filterOf := func(user int) (f Filter) {
		for i := range uint32(shelves) {
			f.Runs = append(f.Runs, Run{2 * i * shelf, (2*i + 1) * shelf})
		}
		own := uint32(2*shelves+user%16) * shelf
		return Filter{Runs: append(f.Runs, Run{own, own + shelf}), Guess: &Guess{}}
	}
	truth := make([][]Hit, len(c.queries))
	inParallel(len(truth), func(i int) { truth[i] = exact(c.rows, &c.queries[i], filterOf(i), 10) })
	spent := func() (total int) {
		var mean float64
		for i, q := range c.queries {
			mean += recall(c.rows, &q, search(s, seg, &q, filterOf(i), 10), truth[i]) / float64(len(c.queries))
			total += s.spent
		}
		require.Greater(t, mean, 0.96)
		return total
	}
	require.False(t, seg.WantsTable())
	before := spent()
	require.True(t, seg.WantsTable())
	require.False(t, seg.HasOutdatedTable())
	for range pollStep * pollSize / len(c.queries) {
		spent()
	}
	for seed := range uint64(3) {
		require.True(t, seg.HasOutdatedTable())
		require.True(t, seg.DropTable())
		addTables(t, seg, 1, 2+seed)
		spent()
	}
	require.False(t, seg.HasOutdatedTable())
	require.Less(t, 5*spent(), 4*before)
}

func TestAnErasureReachesATableThatIsBeingMade(t *testing.T) {
	rows := uniform(rand.New(rand.NewPCG(20, 1)), 20_000)
	seg, erased := build(t, rows), []Run{{10, 20}, {19_000, 19_500}}
	requireGone := func(from *table) {
		for position, row := range from.rows {
			require.False(t, inRuns(erased, row), "row %d", row)
			require.True(t, row != seg.noRow() || from.get(uint32(position)) == 0, "position %d", position)
		}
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
	require.NoError(t, seg.addTable(job{ctx: between}, 1))
	require.True(t, seg.IsErased(10))
	requireGone(seg.tables.list[0])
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
		go func() { dropped <- seg.DropTable() }()
		require.Eventually(t, func() bool { return seg.FurtherTables() == mostTables-2 }, time.Minute, time.Millisecond)
	})
	f.Allow = func(uint32) bool {
		drop()
		return true
	}
	require.Equal(t, want, search(s, seg, &c.queries[0], f, 10))
	require.True(t, <-dropped)
}
