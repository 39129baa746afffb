package e2e

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestSearchesThatQueueBehindALostStoreAreUnavailable(t *testing.T) {
	c, s := start(t, smallest)
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)
	c.Pause("versions-0")
	defer c.Resume("versions-0")
	const searches = 8 // each takes most of the user's share, and a second to fail
	asker, ctx, failures := once(c, 0), within(t, time.Minute), make(chan error)
	for range searches {
		go func() { failures <- errorOf(asker.Search(ctx, everything("ana"))) }()
	}
	for range searches {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-failures))
	}
}
