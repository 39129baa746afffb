package nearest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/index/kernel"
)

func TestFewRowsExceedTheBoundsOfAGlance(t *testing.T) {
	for _, kind := range corpora[:3] {
		c := kind.make(t, 40_000, 40)
		seg, s := build(t, c.rows), NewSearcher()
		blocks := allRows(len(c.rows) / kernel.BlockRows)
		levels := make([]uint64, len(blocks))
		var near, exceeding, tightened int
		for _, q := range c.queries {
			var scores []float32
			for row := range c.rows {
				scores = append(scores, dot(&q, &c.rows[row]))
			}
			best := slices.Sorted(slices.Values(scores))[len(scores)-200:]
			highest := best[len(best)-10]
			s.Start(&q, 0, noMinScore)
			g := s.Glance(seg, highest)
			g.SetLevels(levels, blocks)
			for row, score := range scores {
				bound := g.AtMost[uint8(levels[row/kernel.BlockRows]>>(row%kernel.BlockRows*8))]
				if bound < highest {
					tightened++
				}
				if score >= best[0] && score <= highest {
					if near++; score > bound {
						exceeding++
					}
				}
			}
		}
		assert.Less(t, float64(exceeding)/float64(near), 0.02, kind.name)
		assert.Greater(t, tightened, len(c.rows)*len(c.queries)*3/4, kind.name)
	}
}

func TestASearchFindsTheRowsThatItMustBeSureOf(t *testing.T) {
	for _, kind := range corpora[:3] {
		e := newExam(t, kind.make(t, 60_000, 40), 1)
		s := e.searcher()
		for group := range slices.Chunk(e.questions, len(e.queries)) {
			found := 0
			for _, q := range group {
				s.Start(&q.vector, 5*examK, noMinScore)
				s.Search(e.copies[0], Filter{Runs: q.runs, Sure: examK}, 0)
				hits := s.Hits()
				assert.Len(t, hits, min(5*examK, CountRows(q.runs)))
				for _, h := range hits[:examK] {
					if dot(&q.vector, &e.rows[h.Row]) >= q.scores[examK-1]-1e-6 {
						found++
					}
				}
			}
			assert.GreaterOrEqual(t, float64(found)/float64(examK*len(group)), 0.95, "%s, %s, %s", kind.name, group[0].user, group[0].kind)
		}
	}
}
