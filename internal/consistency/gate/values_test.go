package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestNoReadWaitsForACheckThatIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checks sharedChecks
		waited := func(takes time.Duration) (time.Duration, error) {
			began := time.Now()
			_, err := checks.do(t.Context(), "dump", valuesTimeout, func(context.Context) (fingerprint.Marks, error) {
				time.Sleep(takes)
				return nil, nil
			})
			synctest.Wait()
			return time.Since(began), err
		}
		for _, want := range []time.Duration{valuesTimeout, 0} {
			took, err := waited(time.Minute)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, want, took)
		}
		time.Sleep(time.Minute)
		_, err := waited(time.Second)
		require.NoError(t, err)
	})
}
