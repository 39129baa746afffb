package nearest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// plus returns the direction of a plus so much of b.
func plus(a Vector, weight float32, b Vector) Vector {
	for d := range a {
		a[d] += weight * b[d]
	}
	return unit(a)
}

// Each rare subject has ten rows, among many that are about a few common topics. No sample of the rows says where they lie.
func TestRecallOnRareSubjects(t *testing.T) {
	t.Parallel()
	const rows, subjects, each = 120_000, 150, 10
	common := func(rng *rand.Rand) Vector { return topics[rng.IntN(40)] }
	for name, rare := range map[string]func(rng *rand.Rand, subject Vector) Vector{
		"topics of their own":      func(rng *rand.Rand, v Vector) Vector { return near(rng, v, 0.6) },
		"near-duplicates":          func(rng *rand.Rand, v Vector) Vector { return near(rng, v, 0.05) },
		"asides of a common topic": func(rng *rand.Rand, v Vector) Vector { return near(rng, plus(common(rng), 0.9, v), 0.2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(13, 1))
			c := drawCorpus(rows, 0, func(rng *rand.Rand, _ int) Vector { return near(rng, common(rng), 0.9) })
			all := uniform(rng, subjects)
			for i, row := range rng.Perm(rows)[:subjects*each] {
				c.rows[row] = rare(rng, all[i/each])
			}
			seg, s := buildWithCells(t, c.rows), c.searcher()
			s.allTables = true
			for _, weight := range []float32{0, 0.3, 0.6} {
				c.queries = nil
				for _, subject := range all {
					c.queries = append(c.queries, near(rng, plus(subject, weight, common(rng)), 0.1))
				}
				for _, v := range []viewer{{"30%", sees(0.3, 256)}, {"100%", sees(1, 256)}} {
					filters := c.filters(v)
					truth := c.truth(filters, 10)
					for _, s.rowTileCost = range []int{neverWalk, oftenGiveUp, alwaysWalk} {
						var mean float64
						for i, q := range c.queries {
							mean += recall(c.rows, &q, search(s, seg, &q, filters[i], 10), truth[i]) / subjects
						}
						assert.GreaterOrEqual(t, mean, 0.96,
							"with %v of a common topic, seeing %s, with row order costing %d", weight, v.name, s.rowTileCost)
					}
				}
			}
		})
	}
}
