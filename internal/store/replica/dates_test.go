package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var noon = time.Date(2026, 3, 2, 12, 0, 0, 0, time.UTC)

func afterNoon(d time.Duration) int64 { return noon.Add(d).UnixMicro() }

func TestAFastLeaderCountsOnFromTheLastVouchedTime(t *testing.T) {
	var d dater
	fast := noon.Add(time.Hour)
	d.noteFloor(afterNoon(0), 0)
	require.Equal(t, afterNoon(time.Second), d.date(0, fast, time.Second), "an entry of its own")
	require.Equal(t, afterNoon(2*time.Second), d.date(afterNoon(2*time.Second), fast, 2*time.Second))
	require.Equal(t, afterNoon(30*time.Second), d.date(afterNoon(3*time.Second), fast, 30*time.Second), "a write that was held up")
}

// A majority's clocks were an hour ahead, and are set right. Later the leader's alone is ahead.
func TestALeaderForgetsATimeThatWasVouchedWrongly(t *testing.T) {
	var d dater
	d.date(afterNoon(time.Hour), noon.Add(time.Hour), 0)
	require.Equal(t, afterNoon(time.Second), d.date(afterNoon(time.Second), noon.Add(time.Second), time.Second))
	require.Equal(t, afterNoon(2*time.Second), d.date(afterNoon(2*time.Second), noon.Add(time.Hour), 2*time.Second))
}
