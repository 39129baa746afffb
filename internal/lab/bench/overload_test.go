package bench

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
)

func TestTheBalancerFollowsReadinessAndRepeatsNothing(t *testing.T) {
	var unready [2]atomic.Bool
	var calls [2]atomic.Int64
	var urls []string
	for i := range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				calls[i].Add(1)
			}
			if unready[i].Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	b, err := newBalancer(client.Config{URLs: urls})
	require.NoError(t, err)
	probeAndSendTen := func() [2]int64 {
		for _, g := range b.gateways {
			b.probe(t.Context(), g)
		}
		for range 10 {
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, urls[0]+"/search", nil)
			require.NoError(t, err)
			resp, err := b.Do(req)
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
		}
		return [2]int64{calls[0].Swap(0), calls[1].Swap(0)}
	}
	unready[0].Store(true)
	require.Equal(t, [2]int64{5, 5}, probeAndSendTen(), "one failed probe")
	require.Equal(t, [2]int64{0, 10}, probeAndSendTen())
	unready[1].Store(true)
	probeAndSendTen()
	require.Equal(t, [2]int64{5, 5}, probeAndSendTen(), "none is ready")
	unready[0].Store(false)
	probeAndSendTen()
	require.Equal(t, [2]int64{10, 0}, probeAndSendTen())
	require.Len(t, b.probeChanges(), 3)
}

func TestABurstOffersThreeTimesTheCapacity(t *testing.T) {
	system, world := loaded(t)
	options := brief()
	options.Rates, options.Event, options.Capacity, options.PauseFor = []float64{50}, Burst, 100, 600*time.Millisecond
	report, err := Run(t.Context(), system, world, options)
	require.NoError(t, err)
	require.Empty(t, report.Verdict.Examples)
	require.InDelta(t, 300, report.Event.Overload.Offered, 90)
	require.Contains(t, report.String(), "of a capacity of 100,")
}
