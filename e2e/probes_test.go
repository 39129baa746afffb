package e2e

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

// probe returns the status of a node's probe, or 0 if it doesn't answer. No answer may say more than its status does.
func probe(t *testing.T, c *rig.Cluster, name, path string) int {
	t.Helper()
	node, _ := c.Node(name)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.MetricsAddr+path, nil)
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Contains(t, []string{"alive\n", "ready\n", "not ready: see picket status\n"}, string(body))
	return resp.StatusCode
}

// awaitReadiness waits until each node's readiness has a status, and requires that it is alive then.
func awaitReadiness(t *testing.T, c *rig.Cluster, want int, names ...string) {
	t.Helper()
	for _, name := range names {
		rig.Eventually(t, name+" answers "+http.StatusText(want), func() bool { return probe(t, c, name, "/readyz") == want })
		require.Equal(t, http.StatusOK, probe(t, c, name, "/livez"), name)
	}
}

func TestNodesThatWaitForOthersAreAliveAndNotReady(t *testing.T) {
	c, _ := start(t, rig.Options{Links: true, Options: cluster.Options{Shards: 1, Replicas: 2}})
	awaitReadiness(t, c, http.StatusOK, c.All()...)

	t.Log("a replica and an index node are cut off, and only they step back")
	_, followers := c.Leader(cluster.Versions)
	apart := []string{followers[0], "index-0-1"}
	others := slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(apart, name) })
	c.Cut(apart, others)
	awaitReadiness(t, c, http.StatusServiceUnavailable, apart...)
	awaitReadiness(t, c, http.StatusOK, others...)
	c.Heal()
	awaitReadiness(t, c, http.StatusOK, apart...)

	t.Log("a store has no majority")
	c.Kill("permissions-1", "permissions-2")
	awaitReadiness(t, c, http.StatusServiceUnavailable, "permissions-0", "index-0-0", "gateway-0")

	t.Log("after a power cut, the stores wait for a witness")
	c.Start("permissions-1", "permissions-2")
	c.WaitReady()
	c.CutPower(c.All()...)
	waiting := slices.DeleteFunc(c.All(), func(name string) bool { return name == "gateway-1" })
	c.Start(waiting...)
	awaitReadiness(t, c, http.StatusServiceUnavailable, waiting...)
	c.Start("gateway-1")
	awaitReadiness(t, c, http.StatusOK, c.All()...)

	t.Log("a drained gateway stays up for its trail")
	keys, err := c.NodeTLS(cluster.Admin)
	require.NoError(t, err)
	peer := cluster.Fixed(c.Config).Peer(keys, "gateway-1")
	defer peer.Close()
	require.NoError(t, peer.Call(t.Context(), wire.MethodDrain, &wire.Empty{}, &wire.Empty{}))
	awaitReadiness(t, c, http.StatusServiceUnavailable, "gateway-1")
}

func TestANodeThatMissedWritesIsReadyOnlyOnceItHasThem(t *testing.T) {
	c, s := start(t, rig.Options{Links: true, Options: cluster.Options{Shards: 1}})
	s.share("ana", doc("memo", "flood"))
	c.WaitReady()
	for _, name := range []string{"index-0-2", "versions-2"} {
		c.Stop(name)
		s.put(scattered(1, each(200, name+"-%d"))...)
		leader, _ := c.Leader(cluster.Versions)
		written := c.Status(leader).GetVersions()
		c.Start(name)
		awaitReadiness(t, c, http.StatusOK, name)
		require.GreaterOrEqual(t, c.Status(name).GetVersions(), written)
		require.Zero(t, c.Status(name).GetMissingContent())
	}

	t.Log("an index node that hears the stores, and can't get the content")
	c.Cut([]string{"index-0-2"}, []string{"index-0-0", "index-0-1", "gateway-0", "gateway-1"})
	s.put(doc("late", "hail"))
	require.Equal(t, http.StatusServiceUnavailable, probe(t, c, "index-0-2", "/readyz"))
	c.Heal()
	awaitReadiness(t, c, http.StatusOK, "index-0-2")
	require.EqualValues(t, 402, c.Status("index-0-2").GetDocuments())
}

// No slowness can fail this test: it only requires that the gateway doesn't call itself ready too early.
func TestAGatewayIsNotReadyAfterAnOutageWhileItWaitsForTheIndex(t *testing.T) {
	const longOutage, grace = 5 * time.Second, 5 * time.Second
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	awaitReadiness(t, c, http.StatusOK, "gateway-0")
	c.Kill(c.Replicas(0)...)
	s.permit("doc:d viewer user:ana")
	c.Pause(c.Role(cluster.Permissions)...)
	awaitReadiness(t, c, http.StatusServiceUnavailable, "gateway-0")
	time.Sleep(longOutage + time.Second)

	returned := time.Now()
	c.Resume(c.Role(cluster.Permissions)...)
	awaitReadiness(t, c, http.StatusOK, "gateway-0")
	require.GreaterOrEqual(t, time.Since(returned), grace)
}

func TestARollingRestartThatWaitsForReadinessIsNotNoticed(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 2}})
	load := startTraffic(t, c, s) // it keeps to the first gateway
	for _, name := range slices.DeleteFunc(c.All(), func(name string) bool { return name == "gateway-0" }) {
		c.Stop(name)
		c.Start(name)
		awaitReadiness(t, c, http.StatusOK, name)
	}
	load.finish(t, c, s)
}
