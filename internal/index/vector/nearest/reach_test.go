package nearest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/kernel"
)

// at returns a random direction at a given cosine to v.
func at(rng *rand.Rand, v Vector, cosine float32) Vector {
	other := near(rng, Vector{}, 1)
	other = plus(other, -dot(&other, &v), v)
	return plus(other, cosine/sqrt(1-cosine*cosine), v)
}

func TestAWalkReachesNearlyEveryRowAtTheKthScore(t *testing.T) {
	rng := rand.New(rand.NewPCG(14, 1))
	rows := uniform(rng, 4000)
	codes, cellOf := make([]kernel.Code, len(rows)), make([]uint16, len(rows))
	for i := range rows {
		encode(&rows[i], &codes[i], &tail{})
	}
	for _, count := range []int{kernel.PanelRows, 512, maxCells} {
		_, ds := randomDirections(count, 1)
		for start := 0; start < len(codes); start += centredRows {
			ds.assign(nil, codes[start:min(start+centredRows, len(codes))], cellOf[start:])
		}
		for _, score := range []float32{0.2, 0.5, 0.7, 0.9, 0.999} {
			cosines := make([]float32, len(rows))
			for i, cell := range cellOf {
				q, direction := at(rng, rows[i], score), unit(widen(&ds.codes[cell]))
				cosines[i] = dot(&q, &direction)
			}
			slices.Sort(cosines)
			missed, _ := slices.BinarySearch(cosines, reachFor(count, 1).least(score))
			require.Less(t, missed, len(rows)*15/1000, "%d cells, at %v", count, score)
			for walks := 2; walks <= MostCopies*mostTables; walks++ {
				missed, _ := slices.BinarySearch(cosines, reachFor(count, walks).least(score))
				byAll := math.Pow(float64(missed)/float64(len(rows)), float64(walks))
				require.Less(t, byAll, 0.025, "%d walks of %d cells, at %v", walks, count, score)
			}
		}
	}
}
