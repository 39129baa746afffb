package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAWithdrawalOutlastsAPatchAndNoPut(t *testing.T) {
	for _, protocol := range []uint32{wire.LoadsProtocol - 1, wire.LoadsProtocol} {
		for _, isPatch := range []bool{true, false} {
			a, between := newArchive(t), feedsLine("old")
			a.protocol, between.Puts[0].Patch = protocol, isPatch
			for _, cmd := range []*wire.VersionCommand{feedsLine("old"), feedsLine("new"), between} {
				a.apply(cmd)
			}
			a.apply(&wire.VersionCommand{Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "old", Number: 1, MovedTo: "new"}}})
			var old, next wire.Version
			a.read(keys.VersionKey("old"), &old)
			require.Equal(t, isPatch && protocol == wire.LoadsProtocol, old.Withdrawn)
			a.apply(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: "old"}}})
			a.read(keys.VersionKey("new"), &next)
			require.Equal(t, old.Withdrawn, next.Retracted)
		}
	}
}
