package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestANewCALocksOutNeitherAnOperatorWhoWasCutOffNorARunningClient(t *testing.T) {
	c, running := start(t, rig.Options{Links: true, Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, TLS: true}})
	running.share("ana", doc("claim", "flood"))
	rotate := []string{"rotate", "certificates", "--dir", c.Dir, "--ca"}
	mustRun(t, append(rotate, "begin")...)

	c.Kill(c.All()...) // each has its own copy of the keys, which hears of nothing
	picketFails(t, "still trusted", append(rotate, "finish", "--skip-unreachable")...)
	c.Start(c.All()...)
	require.Contains(t, mustRun(t, append(rotate, "finish")...), "no longer trusted")

	c.Kill("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	require.Equal(t, []string{"flood"}, running.texts("ana"))
}
