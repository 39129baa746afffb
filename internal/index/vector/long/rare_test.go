package long

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"larkmoor.example/picket/internal/index/vector/nearest"
)

// Each rare subject has ten rows, among many that are about a few common topics. No sample of the rows says where they lie.
func TestRecallOnRareSubjects(t *testing.T) {
	const dimensions, rows, subjects, each = 200, 32 << 10, 20, 10
	for name, weightInRow := range map[string]float32{"topics of their own": 0, "asides of a common topic": 1.1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var commonTopics, rare [][]float32
			common := func(rng *rand.Rand) []float32 { return commonTopics[rng.IntN(len(commonTopics))] }
			f := newFixtureOf(t, dimensions, rows, func(rng *rand.Rand, _ int) source {
				commonTopics, rare = topics(rng, 60, dimensions, flat), topics(rng, subjects, dimensions, flat)
				return func(place float64) []float32 {
					if row, apart := int(place*rows), rows/(subjects*each); row%apart == 0 {
						return mix(mix(rare[row/apart%subjects], weightInRow, common(rng)), 0.4, noise(rng, dimensions, flat))
					}
					return mix(common(rng), 0.8, noise(rng, dimensions, flat))
				}
			})
			for _, weight := range []float32{0, 0.6} {
				for _, share := range []float64{0.3, 1} {
					f.requireRecall(fmt.Sprint(weight, " of a common topic, seeing ", share), 10, func() ([]float32, nearest.Filter) {
						return mix(rare[f.rng.IntN(subjects)], weight, common(f.rng)), f.some(share)
					})
				}
			}
		})
	}
}
