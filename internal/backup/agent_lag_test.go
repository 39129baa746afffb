package backup

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGatewayVouchesForNoWriteUntilItHasReadTheArchive(t *testing.T) {
	a := &Agent{Log: slog.New(slog.DiscardHandler)}
	a.state.Store(a.unreadState("the archive"))
	require.Empty(t, a.Status().Warnings, "a start alone is no cause for alarm")
	a.fail(t.Context(), errors.New("the token has expired"))
	require.Greater(t, a.lag(), lagWarning)
	require.Contains(t, a.Status().Warnings[0], "may lack any write")
}
