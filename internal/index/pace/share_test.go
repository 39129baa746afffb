package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoopGetsAQuarterOfTheTimeHoweverManySearchesWait(t *testing.T) {
	const steps, step = 10_000, 200 * time.Microsecond
	run := func(away time.Duration) (part float64, yields int) {
		var s share
		var now time.Duration
		for range steps {
			now += step
			s.yield(func() time.Duration { return now }, func() bool {
				now, yields = now+away, yields+1
				return true
			})
		}
		return float64(steps*step) / float64(now), yields
	}
	for _, away := range []time.Duration{time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond} {
		got, _ := run(away)
		require.GreaterOrEqual(t, got, 0.249, away)
		require.Less(t, got, 0.3, away)
	}
	_, yields := run(500 * time.Microsecond)
	require.Equal(t, steps, yields, "a few short searches never wait for more than a step")
}
