package gateway

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestAFloodOfSCIMListingsIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{lanes: newLanes()}
		list := func() error {
			ticket, err := g.lanes.changes.Open("directory")
			require.NoError(t, err)
			t.Cleanup(ticket.Close)
			return directoryStore{g}.BeginListing(context.WithValue(t.Context(), ticketKey{}, ticket))
		}
		for range 8 {
			require.NoError(t, list())
		}
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(list()))
	})
}
