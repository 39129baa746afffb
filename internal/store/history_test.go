package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestHistoryOutlivesEveryDiskBeingReplacedInTurn(t *testing.T) {
	g := startGroup(t, 3, 2)
	const writes = 40
	var at *wire.Point
	for n := range writes {
		at = g.write(set("a", fmt.Sprintf("%0100000d", n))) // several pages in all
	}
	for i := range g.names {
		g.wipe(i)
		g.start(i)
		g.awaitReady(i)
	}
	for i := range g.names {
		changes := 0
		for after := uint64(0); after < at.Revision; {
			req := &wire.FollowRequest{After: &wire.Point{History: at.History, Revision: after}, Audit: true}
			var batch wire.Batch
			require.NoError(t, g.call(i, wire.MethodFollow, req, &batch))
			require.False(t, batch.Gone)
			after, changes = batch.Through, changes+len(batch.Changes)
		}
		require.Equal(t, writes, changes)
	}
}
