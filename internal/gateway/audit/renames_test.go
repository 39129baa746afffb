package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAFeedsOldIDIsAnothersOnceThatHasArrived(t *testing.T) {
	renumbered := []move{{MoveRecord: &wire.MoveRecord{Kind: wire.MoveRecord_KIND_NAMED, Last: 1, First: 2}}}
	require.Equal(t, place{"7", 0, 1}, placeAround("7", 1, renumbered, renumbered, true))
}
