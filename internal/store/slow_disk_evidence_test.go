package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyADiskThatStaysSlowerThanAPeersIsCalledSlow(t *testing.T) {
	const quick, slow = 2 * time.Millisecond, 500 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	sometimes := func(share float64) time.Duration {
		if random.Float64() < share {
			return slow
		}
		return quick
	}
	for name, c := range map[string]struct {
		round func() (own, theirs time.Duration)
		slow  bool
	}{
		"one slow disk":          {func() (_, _ time.Duration) { return slow, quick }, true},
		"mostly slow":            {func() (_, _ time.Duration) { return sometimes(0.9), quick }, true},
		"all are slow":           {round: func() (_, _ time.Duration) { return slow + time.Duration(random.Int64N(int64(slow))), slow }},
		"slower, but quick":      {round: func() (_, _ time.Duration) { return 20 * time.Millisecond, time.Millisecond }},
		"the peer is silent":     {round: func() (_, _ time.Duration) { return slow, 0 }},
		"each stalls by chance":  {round: func() (_, _ time.Duration) { return sometimes(0.2), sometimes(0.2) }},
		"this one stalls, alone": {round: func() (_, _ time.Duration) { return sometimes(0.1), quick }},
	} {
		t.Run(name, func(t *testing.T) {
			var comparison diskComparison
			verdicts := 0
			for round := range 3600 {
				if comparison.add(c.round()); comparison.slower {
					require.GreaterOrEqual(t, round+1, enoughEvidence)
					verdicts++
				}
			}
			if c.slow {
				require.Greater(t, verdicts, 3400)
			} else {
				require.Zero(t, verdicts)
			}
			for range enoughEvidence / acquittal {
				comparison.add(quick, quick)
			}
			require.False(t, comparison.slower)
		})
	}
}

func TestTheLeadGoesToTheQuickestPeerThatStillAnswers(t *testing.T) {
	all := make(diskComparisons, 4)
	round := func(millis ...int) {
		for i := range all {
			all[i].add(time.Duration(millis[0])*time.Millisecond, time.Duration(millis[i])*time.Millisecond)
		}
	}
	for range enoughEvidence {
		require.Equal(t, -1, all.soundest())
		round(500, 400, 9, 1)
	}
	require.Equal(t, 3, all.soundest())
	round(500, 400, 9, 0)
	require.Equal(t, 2, all.soundest())
}
