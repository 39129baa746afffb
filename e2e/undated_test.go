package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// In each store one replica is down and another's clock is slow, so a new gateway can't tell the time.
func TestARestrictionWaitsForNoDate(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 3, Gateways: 1}})
	s.share("ana", doc("revoked", "flood"), doc("retracted", "flood"), doc("kept", "flood"))
	c.Kill("gateway-0", "permissions-1", "versions-1")
	const slowBy = 2 * time.Second
	for _, name := range []string{"permissions-1", "versions-1"} {
		c.StartWith(name, "--clock-offset", (-slowBy).String())
		rig.Eventually(t, name+" has caught up", func() bool { return c.Status(name).GetReady() })
	}
	time.Sleep(2 * slowBy) // a clock that is behind the last write is known to be wrong
	c.Kill("permissions-2", "versions-2")
	c.Start("gateway-0")

	s.permit("-doc:revoked viewer user:ana")
	s.retract("retracted")
	c.Start("permissions-2", "versions-2")
	c.WaitReady()
	require.Equal(t, []string{"flood"}, s.texts("ana"))
}
