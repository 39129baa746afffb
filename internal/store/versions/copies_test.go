package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

func TestAPutThatReliesOnACopyIsSentBackWithoutIt(t *testing.T) {
	apply, relying := heldStore(t, wire.Protocol), copyPut("other")
	relying.Kept, relying.Version = true, &wire.Version{Retracted: true}
	cmd := &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{plainPut("other"), relying}}
	require.Equal(t, Replan, refusal.ReasonOf(apply(cmd)))
	require.NoError(t, apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{copyPut("other")}}))
	require.NoError(t, apply(cmd))
}
