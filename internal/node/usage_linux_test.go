package node

import (
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestUsageCountsSegmentsAndKeepsThoseOfClosedSockets(t *testing.T) {
	metrics := prometheus.NewRegistry()
	registerUsage(metrics)
	scrape := func() map[string]float64 {
		families, err := metrics.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
		}
		return values
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)

	const messages = 200
	before, ends := scrape(), [2]net.Conn{near, far}
	for i := range messages {
		_, err = ends[i%2].Write([]byte{1})
		require.NoError(t, err)
		_, err = ends[1-i%2].Read(make([]byte, 1))
		require.NoError(t, err)
	}
	after := scrape()
	require.NoError(t, near.Close())
	require.NoError(t, far.Close())
	closed := scrape()
	for _, name := range []string{"tcp_segments_in_total", "tcp_segments_out_total", "host_tcp_segments_out_total"} {
		name = "picket_node_" + name
		require.GreaterOrEqual(t, after[name]-before[name], float64(messages), name)
		require.GreaterOrEqual(t, closed[name], after[name], name)
	}
}
