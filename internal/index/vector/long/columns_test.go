package long

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// Each row is judged against its own score, which is the hardest case that a search can meet. Some are like the other rows,
// and some have nothing to do with them or with their mean.
func TestATallyKeepsARowThatJustReachesTheScore(t *testing.T) {
	const dimensions, rows, tries = 384, 8 << 10, 500
	for _, kind := range []string{"uniform", "like a model's", "sparse"} {
		f := newFixtureOf(t, dimensions, rows, func(rng *rand.Rand, _ int) source {
			usual := sources[kind](rng, dimensions)
			return func(place float64) []float32 {
				if int(place*rows)%16 == 1 {
					return noise(rng, dimensions, flat)
				}
				return usual(place)
			}
		})
		for _, distance := range []float32{0.1, 1, 2, 3.5} {
			for stranger := range uint32(2) {
				s, kept := f.searcher, 0
				for i := range uint32(tries) {
					row := 16*i + stranger
					query := mix(f.vectors[row], distance, f.draw(0))
					s.Start(query, 1, noMinimum)
					s.Start(query, 1, s.Similarity(f.seg, row))
					s.begin(f.seg, nearest.Filter{}, 0)
					s.query.centre(f.seg.mean)
					masks := make([]kernel.Line, 1)
					masks[0][row%lineRows/blockRows] = 1 << (row % blockRows)
					kernel.KeepAgreeing(f.seg.columns.lines, []uint32{row / lineRows}, &s.planTally().Tally, masks)
					if masks[0] != (kernel.Line{}) {
						kept++
					}
				}
				require.GreaterOrEqual(t, kept, tries*97/100, "%s, at %v, stranger %d", kind, distance, stranger)
			}
		}
	}
}

func TestErasingClearsARowsColumns(t *testing.T) {
	f := newFixture(t, "uniform", 100, 8<<10)
	require.NoError(t, f.seg.Erase([]nearest.Run{{Start: 640, End: 644}}, ""))
	var inAny uint64
	for column := range f.engine.width + kernel.ClassBits {
		inAny |= *f.seg.columns.word(column, 10)
	}
	require.Equal(t, ^uint64(0b1111), inAny)
}
