package e2e

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAStarvedGatewayStepsAsideAndAStarvedLeaderHandsOver(t *testing.T) {
	// Not parallel: a node is judged against its peers, which the other tests' clusters would starve too.
	c := rig.Start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1}})
	s := open(t, c)
	leader, _ := c.Leader(cluster.Permissions)
	starving, feed := context.WithCancel(t.Context())
	var starver sync.WaitGroup
	defer starver.Wait()
	defer feed()
	starver.Go(func() {
		for clock.Sleep(starving, 30*time.Millisecond) {
			c.Pause("gateway-0", leader)
			time.Sleep(200 * time.Millisecond)
			c.Resume("gateway-0", leader)
		}
	})
	rig.Eventually(t, "gateway-0 steps aside, and says why", func() bool {
		return strings.Contains(strings.Join(c.Status("gateway-0").GetWarnings(), "\n"), "much slower than its peers")
	})
	require.False(t, passesHealthCheck(t, c, 0))
	_, headers := checkHealth(t, c, 0)
	require.NotEmpty(t, headers.Get(header.Avoid))
	rig.Eventually(t, "the leader hands over, and says why", func() bool {
		status := c.Status(leader)
		return !status.GetLeader() && strings.Contains(strings.Join(status.GetWarnings(), "\n"), "its host is slow")
	})
	s.permit("doc:d viewer user:ana")
	out, err := rig.Run(t, "status", "--dir", c.Dir, "--wait", "30s")
	require.NoError(t, err, "slow hosts hold up no rolling restart: %s", out)
	require.Contains(t, out, "much slower than its peers")

	feed()
	starver.Wait()
	c.WaitReady()
	rig.Eventually(t, "gateway-0 ends its warning", func() bool {
		status := c.Status("gateway-0")
		return status != nil && !strings.Contains(strings.Join(status.GetWarnings(), "\n"), "much slower than its peers")
	})
	require.True(t, passesHealthCheck(t, c, 0))
}
