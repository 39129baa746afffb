package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStallCountsOnceACallerMayHaveGivenUp(t *testing.T) {
	for stall, counts := range map[time.Duration]bool{2 * basisTick: false, 300 * time.Millisecond: true} {
		var past recentPast
		before := sample{at: time.Unix(1, 0)}
		woken := before.at.Add(stall)
		past.add(before)
		require.Equal(t, counts, past.stalledSince(before, woken))
		past.add(sample{at: woken})
		require.Equal(t, counts, past.stalledSince(before, woken))
	}
}
