package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/chaos/check"
)

func TestSearchesByWordsAreRightWithLongVectors(t *testing.T) {
	o := small(t, build(t, ""))
	o.Shape.Settings.Embedding.Dimensions, o.Faults, o.Duration = 384, []string{"kill", "partition"}, 15*time.Second
	o.Floors = map[check.Rule]int64{check.WordScores: 10, check.BestMatches: 10}
	report, err := Run(t.Context(), o)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	for rule, floor := range o.Floors {
		tested, _ := report.Count(rule)
		require.Greater(t, tested, floor, "too little was seen of %q", rule)
	}
}
