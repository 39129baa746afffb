package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestNoPlacementBringsBackARetiredShard(t *testing.T) {
	retiring, later := &wire.Placement{Owner: []uint32{0, 0}, Retired: []uint32{1}}, &wire.Placement{Owner: []uint32{0, 2}}
	require.NoError(t, succeed(&wire.Placement{Owner: []uint32{0, 0}}, retiring))
	require.NoError(t, succeed(retiring, later))
	require.ErrorContains(t, succeed(later, &wire.Placement{Owner: later.Owner, Next: []uint32{0, 1}}), "picket shard retire 1")
	require.ErrorContains(t, succeed(later, &wire.Placement{Owner: []uint32{0, 1}}), "picket shard retire 1")
}
