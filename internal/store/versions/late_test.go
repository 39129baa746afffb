package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// Like a dry run, this store has neither a history nor bases.
func TestACommandWithoutABasisIsNeverLate(t *testing.T) {
	apply := heldStore(t, wire.Protocol)
	seen := &wire.VersionCommand_Seen{Id: "other", Number: 1, Written: 1, Confirms: true}
	require.NoError(t, apply(&wire.VersionCommand{Seen: []*wire.VersionCommand_Seen{seen}}))
	require.NoError(t, apply(&wire.VersionCommand{Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "other", Number: 1}}}))
}
