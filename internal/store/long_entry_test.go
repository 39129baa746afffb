package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestStatusHasAFaultWhileAnEntryIsLongInApplying(t *testing.T) {
	t.Parallel()
	g, gate := newGroup(t, 1, 0), make(chan struct{})
	g.machine = opsMachine{gate}
	g.startAll()
	require.Empty(t, g.status(0).Faults)
	written := make(chan error)
	go func() {
		_, err := g.client.Write(t.Context(), command(set("a", "wait")))
		written <- err
	}()
	func() {
		defer close(gate)
		g.awaitStatus(0, func(status *wire.NodeStatus) bool { return len(status.Faults) > 0 })
		require.Contains(t, g.status(0).Faults[0], "later writes wait")
	}()
	t.Log("the write, whose client may have given up:", <-written)
	g.write(set("b", "after"))
	g.awaitStatus(0, func(status *wire.NodeStatus) bool { return len(status.Faults) == 0 })
}
