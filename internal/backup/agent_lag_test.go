package backup

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/clock"
)

func TestAGatewayVouchesForNoWriteUntilItHasReadTheArchive(t *testing.T) {
	a := &Agent{Log: slog.New(slog.DiscardHandler)}
	a.state.Store(a.unreadState("the archive"))
	require.Empty(t, a.Status().Warnings, "a start alone is no cause for alarm")
	a.fail(t.Context(), errors.New("the token has expired"))
	require.Greater(t, a.lag(), lagWarning)
	require.Contains(t, a.Status().Warnings[0], "may lack any write")
}

func TestAClockThatIsBehindHidesNoLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Agent{Clock: clock.Clock{Offset: -10 * time.Minute}}
		head := agentState{completeUntil: time.Now().UnixMicro()}
		for range 15 {
			a.noteProgress(head)
			time.Sleep(time.Second)
		}
		require.Equal(t, 15*time.Second, a.lag())
		a.noteProgress(agentState{completeUntil: time.Now().UnixMicro()})
		require.Zero(t, a.lag())
	})
}
