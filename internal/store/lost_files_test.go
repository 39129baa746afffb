package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestADeletedLogIsNoticedWithoutAScrub(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.scrubPause = time.Hour
	g.startAll()
	at := g.write(set("a", "kept"))
	g.read(0, at, "a")
	require.NoError(t, os.RemoveAll(filepath.Join(g.member(0).dir, "replica", "log")))
	g.awaitStatus(0, func(*wire.NodeStatus) bool { return len(g.files(0, "damaged-*")) == 1 })
	require.Equal(t, "kept", g.read(0, at, "a"))
}

func TestADamagedMajorityGoesOnOnceItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	at := g.write(set("a", "kept"))
	for i := range 3 {
		g.read(i, at, "a")
	}
	for i := range 3 {
		require.NoError(t, g.stop(i))
	}
	for i := range 2 {
		require.NoError(t, os.RemoveAll(filepath.Join(g.member(i).dir, "replica", "log")))
		g.start(i)
		g.awaitStatus(i, (*wire.NodeStatus).GetDamaged)
	}
	require.Contains(t, g.status(0).Faults[0], "picket accept-loss")
	require.False(t, g.client.AcceptLoss(t.Context()))
	require.Empty(t, g.files(0, "damaged-*"), "there is no sound replica to go on from")

	g.start(2)
	g.awaitStatus(0, func(status *wire.NodeStatus) bool {
		g.client.AcceptLoss(t.Context())
		return status.GetReady()
	})
	require.Len(t, g.files(0, "damaged-*"), 1)
	now := g.write()
	require.Equal(t, "kept", g.read(0, now, "a"))
	hold, err := g.client.Get(t.Context(), &wire.GetRequest{Keys: [][]byte{keys.LossKey}, AtLeast: now.Revision})
	require.NoError(t, err)
	require.Len(t, hold.Ops, 1, "the store is not on hold")
}
