package write

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/view"
)

func TestAFloodOfSCIMListingsIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		svc := &Service{View: &view.View{Lanes: lanes.New(nil)}}
		list := func() error {
			ticket, err := svc.Lanes.Changes.Open("directory")
			require.NoError(t, err)
			t.Cleanup(ticket.Close)
			return directoryStore{svc}.BeginListing(context.WithValue(t.Context(), lanes.TicketKey{}, ticket))
		}
		for range 8 {
			require.NoError(t, list())
		}
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(list()))
	})
}
