package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

// Every replica of both stores is replaced while it is cut off. The old ones go on, and vouch for each
// other to a gateway with the old cluster.json. Only an index node can tell that gateway.
func TestAGatewayBesideReplacedStoresGetsNoContent(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"only replicas": 1, "majorities": 3} {
		t.Run(name, func(t *testing.T) {
			shape := cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: replicas, Gateways: 1}
			c, s := start(t, rig.Options{Options: shape, Links: true})
			s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
			stores, index := slices.Concat(c.Role(cluster.Permissions), c.Role(cluster.Versions)), c.Replicas(0)
			c.Stop("gateway-0")
			c.Kill(slices.Concat(stores, index)...) // so that none hears of the moves
			for _, name := range stores {
				mustRun(t, "move", "--dir", c.Dir, "--name", name, "--host", "127.0.0.1")
			}
			c.Start(c.All()...)
			s.sees("ana", "d", true)
			c.Cut(except(c.All(), index...), index)
			tellOfMoves(t, c.Dir, "index-0-0")
			c.Pause(index...)
			c.Heal()
			c.Cut(stores, index)

			old := once(c, 0)
			get := func(user string) error {
				return errorOf(old.GetDocument(s.ctx(), &pb.GetDocumentRequest{User: user, DocumentId: "d"}))
			}
			fenced := func() bool { return connect.CodeOf(get("nobody")) == connect.CodeNotFound }
			rig.Eventually(t, "the old stores answer fences", fenced)
			underWay := make(chan error, 1)
			go func() { underWay <- get("ana") }()
			require.True(t, fenced())
			c.Resume(index...)
			refused(t, <-underWay, connect.CodeUnavailable)
			rig.Eventually(t, "the gateway has heard", func() bool {
				refused(t, get("ana"), connect.CodeUnavailable)
				return !fenced()
			})
			rig.Eventually(t, "the old stores stop", func() bool {
				return !slices.ContainsFunc(stores, func(name string) bool { return !c.HasLeft(name) })
			})
			c.Kill(stores...)
		})
	}
}

func tellOfMoves(t *testing.T, dir, name string) {
	config, err := cluster.Load(dir)
	require.NoError(t, err)
	keyring, err := cluster.OpenKeyring(cluster.Fixed(config), cluster.Admin)
	require.NoError(t, err)
	peer := keyring.Peer(name)
	defer peer.Close()
	require.NoError(t, peer.Call(t.Context(), wire.MethodRevocations, config.Revocations(), &wire.Revocations{}))
}

// The host with both stores, the gateway and a shard has been replaced, and boots again while the other shard is slow.
func TestAReplacedHostAcknowledgesNoWrite(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true})
	s.sees("ana", "d", true, s.share("ana", doc("d", "text"))...)
	old, host := once(c, 0), except(c.All(), "index-0-0")
	c.Kill(host...)
	for _, name := range host {
		mustRun(t, "move", "--dir", c.Dir, "--name", name, "--host", "127.0.0.1")
	}
	c.Pause("index-0-0")
	c.Start(host...)
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err := old.WritePermissions(ctx, changes("-doc:d viewer user:ana"))
		<-ctx.Done()
		cancel()
		require.Error(t, err)
	}
	c.Resume("index-0-0")
	rig.Eventually(t, "the old nodes stop", func() bool {
		return !slices.ContainsFunc(except(host, "index-1-0"), func(name string) bool { return !c.HasLeft(name) })
	})
	c.Kill(host...)
}
