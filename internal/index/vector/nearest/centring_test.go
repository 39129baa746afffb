package nearest

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
)

func TestARowThatReachesTheKthScoreHasWhatTheTargetNeeds(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(17, 1)), crowdedCorpus(t, 5000, 0)
	copy(c.rows, uniform(rng, 300))
	seg := build(t, c.rows)
	require.NotNil(t, seg.centring)
	for row, code := range seg.centring.apply(seg.store.Load().codes[:centredRows], new([centredRows]kernel.Code)) {
		score, centred := 1.99*rng.Float32()-0.995, unit(widen(&code))
		var q query
		q.set(new(rotate(new(at(rng, c.rows[row], score)))))
		var aimed target
		aimed.start(seg.centring, &q, noMinScore)
		require.Greater(t, dot(&aimed.rotated, &centred), aimed.need(score)-0.04, "before it has followed")
		aimed.follow(score)
		require.InDelta(t, aimed.need(score), dot(&aimed.rotated, &centred), 0.04)
	}
}

// Where thousands of rows tie to within what their tails can tell, even scoring them all misses some. So the twin is
// a segment without a centring, in which a search scores nearly every row.
func TestRecallHoweverCrowdedTheRows(t *testing.T) {
	t.Parallel()
	for _, noise := range []float32{0.03, 0.1, 0.3, 1, 2} {
		c := drawCorpus(30_000, 0, func(rng *rand.Rand, _ int) Vector { return near(rng, topics[0], noise) })
		seg, twin, s := buildWithCells(t, c.rows), build(t, c.rows), c.searcher()
		require.NotNil(t, seg.centring)
		twin.centring, twin.scanned = nil, twin.signs
		for _, fromMean := range []float32{-0.999, 0, 0.7, 1 / sqrt(1+noise*noise), 0.99999} {
			queries := draw(18, 30, func(rng *rand.Rand, _ int) Vector { return at(rng, topics[0], fromMean) })
			recallIn := func(seg *Segment) (mean float64) {
				for i, q := range queries {
					// These all ask for the same ten rows. With the same tables too, their mean would be of one chance.
					if fromMean == 0.99999 && s.rowTileCost == alwaysWalk && seg != twin {
						addTables(t, seg, 2, uint64(i))
						dropOldestTable(seg)
						dropOldestTable(seg)
					}
					mean += checked(t, s, seg, c.rows, &q, everything(len(c.rows)), 10) / float64(len(queries))
				}
				return mean
			}
			want := recallIn(twin) - 0.04
			for _, s.rowTileCost = range []int{neverWalk, alwaysWalk} {
				assert.Greater(t, recallIn(seg), want, "noise %v, asking at %v, with row order costing %d", noise, fromMean, s.rowTileCost)
			}
		}
	}
}

func TestCentringSparesScoringMostRows(t *testing.T) {
	c, path := crowdedCorpus(t, 100_000, 30), filepath.Join(t.TempDir(), "vectors")
	require.NoError(t, build(t, c.rows).Save(path))
	seg, err := Load(path)
	require.NoError(t, err)
	defer seg.Close()
	spent := func() (total int) {
		s := NewSearcher()
		for _, q := range c.queries {
			search(s, seg, &q, everything(len(c.rows)), 10)
			total += s.spent
		}
		return total
	}
	without := spent()
	require.NoError(t, seg.Derive(t.Context(), nil))
	require.Less(t, 4*spent(), without)
}

func TestErasureReachesCentredSigns(t *testing.T) {
	rows, erased := crowdedCorpus(t, 10_000, 0).rows, []Run{{3, 700}}
	before, seg := buildWithCells(t, rows), buildWithCells(t, rows)
	require.NotNil(t, seg.centring)
	require.NoError(t, seg.Erase(erased, ""))
	requireErased(t, before, seg, erased)
	requireErasedFromCells(t, before, seg, erased)
	requireErasedSigns(t, &before.scanned, &seg.scanned, len(rows), erased)
}

func TestNoMeanIsACopyOfTheOnlyRowWithAVector(t *testing.T) {
	rows := make([]Vector, minCentredRows)
	rows[7] = topics[0]
	seg := build(t, rows)
	require.NoError(t, seg.Erase([]Run{{7, 8}}, ""))
	require.Nil(t, seg.centring)
}
