package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialsBackOffWithTheOutageButFindANodeSoon(t *testing.T) {
	var b backoff
	began, dials := time.Now(), 0
	for down := time.Duration(0); down < time.Minute; dials++ {
		pause := b.failed(began.Add(down), false)
		require.LessOrEqual(t, pause, min(longestRedialPause, max(redialPause, down/10)))
		require.Equal(t, dialTimeout, b.timeout())
		down += pause
	}
	require.Less(t, dials, int(time.Minute/redialPause)/4)
}

func TestSlowHandshakesGetLonger(t *testing.T) {
	var b backoff
	for _, times := range []int{1, 1, 2, 3, 4, 4} {
		require.Equal(t, time.Duration(times)*dialTimeout, b.timeout())
		require.Equal(t, redialPause, b.failed(time.Now(), true))
	}
	b.failed(time.Now(), false)
	require.Equal(t, dialTimeout, b.timeout(), "a node that is down is not waited for")
}
