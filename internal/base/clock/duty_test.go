package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestFollowsTheWorkBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		duty := DutyCycle{RestFactor: 50, LeastRest: 10 * ms, LongestRest: time.Second}
		duty.Rest(t.Context())
		for work, rest := range map[time.Duration]time.Duration{0: 10 * ms, 4 * ms: 200 * ms, time.Hour: time.Second} {
			time.Sleep(work)
			began := time.Now()
			require.True(t, duty.Rest(t.Context()))
			require.Equal(t, rest, time.Since(began))
		}
	})
}
