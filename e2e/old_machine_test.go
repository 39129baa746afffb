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
)

// Every replica of both stores is replaced while it is cut off. The old ones go on, and vouch for each
// other to a gateway with the old cluster.json. Only one of two index nodes can tell that gateway.
func TestAGatewayBesideReplacedStoresGetsNoContent(t *testing.T) {
	for name, replicas := range map[string]int{"only replicas": 1, "majorities": 3} {
		t.Run(name, func(t *testing.T) {
			shape := cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: replicas, Gateways: 1}
			c, s := start(t, rig.Options{Options: shape, Links: true})
			s.sees("ana", "d", true, s.share("ana", doc("d", "zebrawood"))...)
			stores := slices.Concat(c.Role(cluster.Permissions), c.Role(cluster.Versions))
			informed := holders(c, "zebrawood")
			require.Len(t, informed, 1)
			unaware := except(c.Role(cluster.Index), informed...)
			c.Stop(append(unaware, "gateway-0")...)
			c.Cut(stores, informed)
			c.Pause(stores...)
			for _, name := range stores {
				mustRun(t, "move", "--dir", c.Dir, "--name", name, "--host", "127.0.0.1")
			}
			c.Kill(stores...) // so that they never read what the moves told them
			c.Pause(informed...)
			c.Start(slices.Concat(stores, unaware, []string{"gateway-0"})...)

			old := once(c, 0)
			get := func(user string) error {
				return errorOf(old.GetDocument(s.ctx(), &pb.GetDocumentRequest{User: user, DocumentId: "d"}))
			}
			fenced := func() bool { return connect.CodeOf(get("nobody")) == connect.CodeNotFound }
			rig.Eventually(t, "the old stores answer fences", fenced)
			underWay := make(chan error, 1)
			go func() { underWay <- get("ana") }()
			require.True(t, fenced())
			c.Resume(informed...)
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

// The host with both stores and the gateway has been replaced, and boots again while the index node is slow.
func TestAReplacedHostAcknowledgesNoWrite(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true})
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
		return !slices.ContainsFunc(host, func(name string) bool { return !c.HasLeft(name) })
	})
	c.Kill(host...)
}
