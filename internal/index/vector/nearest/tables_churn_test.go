package nearest

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Tables of all scopes come and go, and rows are erased, while searches run. A search for a row's own vector finds
// that row whatever the tables, so no timing decides the outcome.
func TestSearchesAndErasuresGoOnWhileTablesComeAndGo(t *testing.T) {
	const rows, rounds, step = 40_000, 12, 1000
	c := uniformCorpus(t, rows, 0)
	seg := build(t, c.rows)
	addTables(t, seg, 1, 1)
	var retracted atomic.Uint32 // so many multiples of step
	isRetracted := func(row uint32) bool { return row%step == 0 && row/step < retracted.Load() }
	var done atomic.Bool
	var searchers sync.WaitGroup
	defer searchers.Wait()
	defer done.Store(true)
	for seed := range uint64(2) {
		searchers.Go(func() {
			rng, s := rand.New(rand.NewPCG(seed, 22)), NewSearcher()
			s.rowTileCost, s.allTables = alwaysWalk, true
			for right := true; right && !done.Load(); {
				f := someRuns(rng, rows, 0.6, 500)
				f.Allow = func(row uint32) bool { return !isRetracted(row) }
				own := f.Runs[rng.IntN(len(f.Runs))].Start
				hits := search(s, seg, &c.rows[own], f, 10)
				right = assert.Len(t, hits, 10) && (own%step == 0 || assert.Equal(t, own, hits[0].Row))
				for i, h := range hits {
					right = right && assert.True(t, inRuns(f.Runs, h.Row) && !slices.Contains(hits[:i], h), "row %d", h.Row)
				}
			}
		})
	}
	for round := range uint32(rounds) {
		popular := seg.scopeOf(func(stripe uint16) bool { return uint32(stripe)%3 == round%3 })
		seg.tables.poll.chosen.Store(popular)
		var others sync.WaitGroup
		others.Go(func() {
			seg.DropOutdatedTables()
			seg.DropTable()
		})
		others.Go(func() {
			retracted.Add(1)
			assert.NoError(t, seg.Erase([]Run{{round * step, round*step + 1}}, ""))
		})
		for i, sc := range []*scope{popular, popular, nil, popular} {
			assert.NoError(t, seg.addTable(job{ctx: t.Context()}, sc, uint64(round)<<8+uint64(i)))
		}
		others.Wait()
		for _, table := range seg.tables.list {
			require.False(t, slices.ContainsFunc(table.rows, isRetracted))
		}
	}
}
