package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/gateway/credential"
)

func TestOnlyAnAdminIsToldWhichWitnessesAreAwaited(t *testing.T) {
	err := quorum.Refusal("version store", refusal.Unavailable(quorum.AwaitingWitnesses, "waiting to hear from gateway-1"))
	require.ErrorContains(t, withoutNodes(&credential.Caller{Name: credential.Admin}, err), "gateway-1")
	told := withoutNodes(&credential.Caller{Name: "portal"}, err)
	require.Equal(t, quorum.AwaitingWitnesses, refusal.ReasonOf(told))
	require.ErrorContains(t, told, "picket status says what to do")
	require.NotContains(t, told.Error(), "gateway-1")
}
