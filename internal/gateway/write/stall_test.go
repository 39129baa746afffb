package write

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

func TestARequestLandsInAStallIfATickIsMissingThere(t *testing.T) {
	var past recentPast
	at := func(tick float64) time.Time { return time.Unix(1, 0).Add(time.Duration(tick * float64(basisTick))) }
	for _, tick := range []float64{0, 1, 2.5, 7, 8} {
		past.add(sample{at: at(tick)})
	}
	for landed, inStall := range map[float64]bool{0.5: false, 2: false, 3: true, 6.9: true, 7.5: false, 8.5: false} {
		require.Equal(t, inStall, past.missedTickAt(at(landed), at(9)), landed)
	}
	require.True(t, past.missedTickAt(at(8.5), at(12)), "the tick after the stall is still to come")
}
