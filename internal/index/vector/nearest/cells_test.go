package nearest

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// buildWithCells gives a segment cells however small it is.
func buildWithCells(t testing.TB, rows []Vector) *Segment {
	t.Helper()
	seg := build(t, rows)
	addTables(t, seg, wholeTables, uint64(len(rows)))
	return seg
}

func addTables(t testing.TB, seg *Segment, tables int, seed uint64) {
	for i := range uint64(tables) {
		assert.NoError(t, seg.addTable(job{ctx: t.Context()}, nil, seed+i<<32))
	}
}

// dropOldestTable also drops the first, which DropTable keeps.
func dropOldestTable(seg *Segment) {
	seg.tables.list[0].memory.Free()
	seg.tables.list = seg.tables.list[1:]
}

// What row order is said to cost, to steer the planner on small segments.
const (
	neverWalk   = 0
	oftenGiveUp = 70
	alwaysWalk  = 1 << 30
)

func TestRecallOnEveryKindOfData(t *testing.T) {
	t.Parallel()
	for _, kind := range corpora {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c := kind.make(t, 70_000, 100)
			seg, s := buildWithCells(t, c.rows), c.searcher()
			for _, v := range c.viewers() {
				filters := c.filters(v)
				truth := c.truth(filters, 10)
				for _, s.rowTileCost = range []int{neverWalk, oftenGiveUp, alwaysWalk} {
					var mean float64
					for i, q := range c.queries {
						mean += recall(c.rows, &q, search(s, seg, &q, filters[i], 10), truth[i]) / float64(len(truth))
					}
					require.GreaterOrEqual(t, mean, 0.95, "seeing %s, with row order costing %d", v.name, s.rowTileCost)
				}
			}
		})
	}
}

func TestEveryPlanKeepsToTheFilter(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(6, 1)), clusteredCorpus(t, 30_000, 105)
	seg, s := buildWithCells(t, c.rows), c.searcher()
	for _, s.rowTileCost = range []int{20, oftenGiveUp, 400, alwaysWalk} {
		var mean float64
		for i, q := range c.queries {
			f := someRuns(rng, len(c.rows), []float64{0.01, 0.3, 1}[i%3], []int{1, 14, 300, 5000}[i%4])
			if every := []uint32{1, 1, 1, 2, 10, 1000, 1 << 20}[i%7]; every > 1 {
				f.Allow = func(row uint32) bool { return row%every == 1 }
			}
			mean += checked(t, s, seg, c.rows, &q, f, []int{1, 5, 10, 100, 1000}[i%5]) / float64(len(c.queries))
		}
		require.Greater(t, mean, 0.95)
	}
}

// More rows score within a thousandth of each other than are kept as ties, so tails alone must nearly order them.
func TestLargeFamilyOfNearDuplicates(t *testing.T) {
	for _, noise := range []float32{0.02, 0.05, 0.1} {
		c := drawCorpus(20_000, 40, func(rng *rand.Rand, i int) Vector { return near(rng, topics[i%8], noise) })
		seg, s := buildWithCells(t, c.rows), c.searcher()
		for _, s.rowTileCost = range []int{neverWalk, alwaysWalk} {
			var mean float64
			for _, q := range c.queries {
				mean += checked(t, s, seg, c.rows, &q, everything(len(c.rows)), 10) / float64(len(c.queries))
			}
			require.Greater(t, mean, 0.95, "noise %v, with row order costing %d", noise, s.rowTileCost)
		}
	}
}

func TestRowsWithoutAVectorAreNeverFound(t *testing.T) {
	rng, rows := rand.New(rand.NewPCG(15, 1)), make([]Vector, 5000)
	for row := 0; row < len(rows); row += 100 {
		rows[row] = near(rng, Vector{}, 1)
	}
	seg, s := buildWithCells(t, rows), NewSearcher()
	for _, s.rowTileCost = range []int{neverWalk, alwaysWalk} {
		for _, visible := range []int{fewRows - 12, len(rows)} {
			hits := search(s, seg, &rows[0], everything(visible), 100)
			require.Len(t, hits, visible/100)
			for _, h := range hits {
				require.Zero(t, h.Row%100)
			}
		}
	}
}

func TestIdenticalRows(t *testing.T) {
	rows := slices.Repeat([]Vector{{3: 1}}, 20_000)
	seg, s := buildWithCells(t, rows), NewSearcher()
	s.rowTileCost = alwaysWalk
	for _, q := range []Vector{{3: 1}, {3: -1}, {4: 1}} {
		require.InDelta(t, 1, checked(t, s, seg, rows, &q, everything(len(rows)), 10), 0)
	}
	require.Less(t, cap(s.top.pool), 4000, "ties must not pile up")
}

func TestKernelsGiveTheSameHits(t *testing.T) {
	c := clusteredCorpus(t, 20_000, 50)
	defer func(was string) { require.NoError(t, kernel.Use(was)) }(kernel.Name())
	answers := map[string][]Hit{}
	for _, name := range kernel.Available() {
		require.NoError(t, kernel.Use(name))
		seg, s := buildWithCells(t, c.rows), NewSearcher()
		for _, s.rowTileCost = range []int{neverWalk, alwaysWalk} {
			for _, q := range c.queries {
				answers[name] = append(answers[name], search(s, seg, &q, everything(len(c.rows)), 10)...)
			}
		}
		require.Equal(t, answers["portable"], answers[name], name)
	}
}

// FuzzLoad changes a saved segment and mends its checksums. Whatever loads must be safe to search.
func FuzzLoad(f *testing.F) {
	rows := uniform(rand.New(rand.NewPCG(7, 1)), 300)
	whole := arraysOf(buildWithCells(f, rows))
	for array := range whole {
		for _, at := range []uint32{0, 4, 8, 12, 16, 20, 512, 600} {
			f.Add(uint8(array), at, []byte{0xff, 0xff, 0xff, 0x7f}, false)
			f.Add(uint8(array), at, []byte{}, true)
		}
	}
	f.Fuzz(func(t *testing.T, array uint8, at uint32, patch []byte, cut bool) {
		arrays, path := slices.Clone(whole), filepath.Join(t.TempDir(), "segment")
		changed := slices.Clone(whole[int(array)%len(whole)])
		copy(changed[int(at)%len(changed):], patch)
		if cut {
			changed = changed[:int(at)%len(changed)]
		}
		arrays[int(array)%len(whole)] = changed
		require.NoError(t, segfile.Save(path, format, arrays...))
		seg, err := Load(path)
		if err != nil {
			require.ErrorIs(t, err, segfile.ErrDamaged)
			return
		}
		defer seg.Close()
		if seg.Rows() > 0 {
			require.NoError(t, seg.addTable(job{ctx: t.Context()}, nil, 1))
		}
		s := NewSearcher()
		s.rowTileCost = alwaysWalk
		for _, h := range search(s, seg, &rows[0], everything(seg.Rows()), 10) {
			require.Less(t, int(h.Row), seg.Rows())
		}
	})
}

// A user who sees an eighth of the rows, in one run, must not pay for the others. Where the best rows score high, they
// must not pay for all of their own either.
func TestOnlyWhatIsNearAndVisibleIsRead(t *testing.T) {
	t.Parallel()
	t.Run("tight topics", func(t *testing.T) {
		read, visible := readNearAndVisible(t, 400, 0.3)
		require.Less(t, 2*read, visible)
	})
	t.Run("loose topics", func(t *testing.T) {
		read, visible := readNearAndVisible(t, 100, 0.8)
		require.LessOrEqual(t, read, visible)
	})
}

// readNearAndVisible returns the work for that user, and that of reading all that they see.
func readNearAndVisible(t *testing.T, topicCount int, spread float32) (read, visible int) {
	c := drawCorpus(400_000, 50, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[rng.IntN(topicCount)], spread) })
	seg, s := buildWithCells(t, c.rows), c.searcher()
	spent := func(f Filter, rowTileCost int) (total int) {
		s.rowTileCost = rowTileCost
		var mean float64
		for _, q := range c.queries {
			mean += checked(t, s, seg, c.rows, &q, f, 10) / float64(len(c.queries))
			total += s.spent
		}
		require.Greater(t, mean, 0.96)
		return total
	}
	some := Filter{Runs: []Run{{100_000, 150_000}}}
	both := spent(some, rowTileCost)
	require.Less(t, 3*both, 2*spent(everything(len(c.rows)), rowTileCost), "against reading all that is near")
	return both, spent(some, neverWalk)
}
