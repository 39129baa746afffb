package write

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestLargeRetractionsExpiriesAndWithdrawalsGiveWay(t *testing.T) {
	for n, bulk := range map[int]bool{1: false, 300: false, 10_000: true} {
		for _, cmd := range []*wire.VersionCommand{
			{Retracts: make([]*wire.VersionCommand_Retract, n)},
			{Expire: &wire.VersionCommand_Expire{Ids: make([]string, n)}},
			{Withdrawals: make([]*wire.VersionCommand_Withdraw, n)},
		} {
			require.Equal(t, bulk, isBulkRestriction(cmd), n)
		}
	}
}
