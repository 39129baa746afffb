package check

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
)

// The checker can't tell a small bias or a coarser rounding from chance, since it sees one score at a time.
func TestTheEnginesRoundNoWorseThanTheCheckerAllows(t *testing.T) {
	const pairs = 300
	rng := rand.New(rand.NewPCG(1, 2))
	around := func(centre []float32, pull float32) []float32 {
		v := make([]float32, len(centre))
		for i := range v {
			v[i] = pull*centre[i] + float32(rng.NormFloat64()/math.Sqrt(float64(len(v))))
		}
		require.NoError(t, content.Normalize(v, v))
		return v
	}
	for engine, lengths := range [][]int{{3, 64}, {64, 384}} {
		for _, dimensions := range lengths {
			for _, pull := range []float32{0, 1, 3} {
				var bias, variance float64
				for range pairs {
					stored := around(make([]float32, dimensions), 0)
					query := around(stored, pull)
					off := roundings[engine].alone(stored, query)
					for i := range query {
						off -= float64(stored[i]) * float64(query[i])
					}
					bias, variance = bias+off/pairs, variance+off*off/pairs
				}
				deviation := roundings[engine].deviation(dimensions)
				assert.Less(t, math.Abs(bias), deviation/4, "engine %d, %d dimensions, pull %v", engine, dimensions, pull)
				assert.Less(t, math.Sqrt(variance), 1.1*deviation, "engine %d, %d dimensions, pull %v", engine, dimensions, pull)
			}
		}
	}
}

func TestAnEngineThatIsFarFromTheCosineExplainsNothing(t *testing.T) {
	stored, query := []float32{1, 0, 0}, []float32{0.6, 0.8, 0}
	require.Len(t, roundedCosines(0.6, stored, query), len(roundings))
	require.Empty(t, roundedCosines(0.61, stored, query))
}
