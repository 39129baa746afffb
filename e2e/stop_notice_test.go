package e2e

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

const givesNotice = "until the load balancer has turned away"

func TestAGatewayBehindABalancerFailsItsHealthCheckWhileItStillServes(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, Gateways: 4}})
	s.texts("ana", s.permit("doc:a viewer user:ana"), s.put(doc("a", "a claim")))
	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	ask := func(name string, method wire.Method) func() {
		peer := admin.Peer(name)
		return func() { assert.NoError(t, peer.Call(t.Context(), method, &wire.Empty{}, &wire.Empty{})) }
	}
	check := func(gateway int) int { return browser{http.DefaultClient, c.URL(gateway)}.status("/readyz") }
	var leaving sync.WaitGroup
	defer leaving.Wait()
	for i, leave := range []func(){ask("gateway-0", wire.MethodReloadMirror), ask("gateway-1", wire.MethodDrain), func() { c.Stop("gateway-2") }} {
		direct := open(t, c, i)
		rig.Eventually(t, "the gateway is ready", func() bool { return check(i) == http.StatusOK })
		leaving.Go(leave)
		rig.Eventually(t, "it gives notice", func() bool { return strings.Contains(c.Log(c.Role(cluster.Gateway)[i]), givesNotice) })
		require.Equal(t, []string{"a claim"}, direct.texts("ana"))
		require.Equal(t, http.StatusServiceUnavailable, check(i))
	}
	leaving.Wait()
	rig.Eventually(t, "the one that has loaded again is back", func() bool { return check(0) == http.StatusOK })
	require.Zero(t, check(1))
	require.Zero(t, check(2))

	t.Log("one that only Picket's clients have checked stops at once")
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL(3)+"/readyz", nil)
	require.NoError(t, err)
	req.Header.Set(header.FailsOver, "1")
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	c.Stop("gateway-3")
	require.NotContains(t, c.Log("gateway-3"), givesNotice)
}

// The whole cluster is stopped, as by picket up. With its stores gone, a gateway has nothing to serve on with.
func TestAGatewayThatCannotServeGivesNoNotice(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	check := func() int { return browser{http.DefaultClient, c.URL(0)}.status("/readyz") }
	rig.Eventually(t, "the gateway is ready", func() bool { return check() == http.StatusOK })
	c.Stop("permissions-0")
	rig.Eventually(t, "it is not", func() bool { return check() == http.StatusServiceUnavailable })
	c.Stop("gateway-0")
	require.NotContains(t, c.Log("gateway-0"), givesNotice)
}
