package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAGatewayThatLagsBehindTheSettingKeepsWhatItSupersedes(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}, Links: true})
	lagging := open(t, c, 1)
	lagging.put(doc("policy", "the excess is 100"))

	c.Hold([]string{"gateway-1"}, c.Role(cluster.Versions))
	c.Pause("gateway-1")
	mustRun(t, "settings", "--dir", c.Dir, "--keep-superseded", "8760h")
	c.Resume("gateway-1")
	answered := make(chan error, 1)
	go func() { answered <- errorOf(lagging.tryPut(doc("policy", "the excess is 500"))) }()
	time.Sleep(time.Second) // for the put to be planned
	c.Heal()
	require.NoError(t, <-answered)

	kept, err := retentionOf(s).ListKept(s.ctx(), &pb.ListKeptRequest{DocumentId: "policy"})
	require.NoError(t, err)
	require.Len(t, kept.GetVersions(), 1)
}
