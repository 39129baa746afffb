package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASleepEndsSoonerWhenItsSettingIsShortened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		length := func() time.Duration {
			if time.Since(began) < 10*time.Second {
				return 6 * time.Hour
			}
			return time.Minute
		}
		require.True(t, SleepForSetting(t.Context(), length, nil))
		require.Equal(t, time.Minute, time.Since(began))
	})
}
