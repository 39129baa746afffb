package store_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// The reply takes twelve seconds, which is more than a read is given.
func TestALargeChangeReachesAFollowerOverASlowLink(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	addr := &g.member(0).addr
	addr.Store(proxyBothWays(t, addr.Load().(string), copyAll, func(to io.Writer, from io.Reader) {
		for _, err := io.CopyN(to, from, 32<<10); err == nil; _, err = io.CopyN(to, from, 32<<10) {
			time.Sleep(375 * time.Millisecond)
		}
	}))
	g.insist(set("a", strings.Repeat("x", 1<<20)))
	latest, err := g.client.Fence(t.Context())
	require.NoError(t, err)

	batch, err := g.client.Follow(t.Context(), &wire.FollowRequest{After: &wire.Point{History: latest.History, Revision: 1}})
	require.NoError(t, err)
	require.Greater(t, batch.SizeVT(), 1<<20)
}
