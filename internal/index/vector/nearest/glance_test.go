package nearest

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/index/kernel"
)

func TestAGlanceMissesFewRowsAndPassesFew(t *testing.T) {
	for _, kind := range corpora[:3] {
		c := kind.make(t, 40_960, 40)
		seg, s := build(t, c.rows), NewSearcher()
		var scanner kernel.GradedScanner
		var near, missed, passed int
		for _, q := range c.queries {
			var scores []float32
			for row := range c.rows {
				scores = append(scores, dot(&q, &c.rows[row]))
			}
			best := slices.Sorted(slices.Values(scores))[len(scores)-200:]
			s.Start(&q, 0, noMinScore)
			g := s.Glance(seg)
			cuts := kernel.GradedCuts(slices.Repeat([]int8{g.Cuts[int(max(0, best[0])*GlanceSteps)]}, 256))
			var rows []kernel.GradedRow
			for span := range uint32(len(c.rows) / kernel.BlockRows / kernel.WordGroupRows) {
				spans := kernel.GradedSpans{Numbers: []uint32{span}, Bytes: make([]kernel.RowBytes, 1)}
				rows, _, _ = g.Scan(&scanner, rows, &cuts, spans, []kernel.Subset{{Mask: math.MaxUint64}})
			}
			passed, near, missed = passed+len(rows), near+len(best), missed+len(best)
			for _, r := range rows {
				if scores[r.Row] >= best[0] {
					missed--
				}
			}
		}
		assert.Less(t, float64(missed)/float64(near), 0.02, kind.name)
		assert.Less(t, passed, len(c.rows)*len(c.queries)/4, kind.name)
	}
}

func TestASearchFindsTheRowsThatItMustBeSureOf(t *testing.T) {
	t.Parallel()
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
