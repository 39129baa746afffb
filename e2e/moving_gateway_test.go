package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestARunningGatewayThatIsMovedClosesItsTrail(t *testing.T) {
	c, run := startShown(t, 1, 2)
	picketFails(t, "between loopback and the network", "move", "--dir", c.Dir, "--name", "gateway-0", "--host", "gateway.invalid")
	require.Len(t, open(t, c, 0).texts("ana"), 1, "a move that is refused drains nothing")
	require.NotContains(t, run("move", "--name", "gateway-0", "--host", "127.0.0.1"), "may report a gap")
	rig.Eventually(t, "the gateway has stopped", func() bool { return c.HasLeft("gateway-0") })
	c.Kill("gateway-0")
	c.Wipe("gateway-0")
	c.Reload()
	c.Start("gateway-0")
	c.WaitReady()
	require.Contains(t, run("audit", "verify"), "PASS")
}

func TestAGatewayThatCanNotCloseItsTrailIsMovedWithAWarning(t *testing.T) {
	c, run := startShown(t, 1, 2)
	c.Kill(c.Role(cluster.Versions)...)
	require.Contains(t, run("move", "--name", "gateway-0", "--host", "127.0.0.1"), "Take its data directory to the new host")
	rig.Eventually(t, "the gateway has stopped", func() bool { return c.HasLeft("gateway-0") })
	c.Kill("gateway-0")
	c.Reload()
	c.Start(append(c.Role(cluster.Versions), "gateway-0")...)
	c.WaitReady()
	rig.Eventually(t, "the trail is whole", func() bool {
		_, err := rig.Run(t, "audit", "verify", "--dir", c.Dir)
		return err == nil
	})
}
