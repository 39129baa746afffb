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
	report, err := Run(t.Context(), o)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	for _, rule := range []check.Rule{check.WordScores, check.BestMatches} {
		tested, _ := report.Count(rule)
		require.Greater(t, tested, int64(10), "too little was seen of %q", rule)
	}
}
