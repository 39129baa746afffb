package bench

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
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

// A slowSystem answers no search in under 20 ms, and two at a time.
type slowSystem struct {
	System
	places chan struct{}
}

func (s slowSystem) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	s.places <- struct{}{}
	time.Sleep(20 * time.Millisecond)
	<-s.places
	return s.System.Search(ctx, req)
}

func TestABurstOffersThreeTimesTheCapacityThatItMeasures(t *testing.T) {
	system, world := loaded(t)
	options := brief()
	options.Rates, options.Event, options.Duration, options.PauseFor = []float64{5}, Burst, 3*time.Second, time.Second
	report, err := Run(t.Context(), slowSystem{system, make(chan struct{}, 2)}, world, options)
	require.NoError(t, err)
	require.Empty(t, report.Verdict.Examples)
	o := report.Event.Overload
	require.Less(t, o.Capacity, 200.0, "it holds 100, and a short step may count a few that began earlier")
	offered := max(5, 3*o.Capacity)
	require.InDelta(t, offered, o.Offered, 7*math.Sqrt(offered), "seven standard deviations")
}

func TestAFaultFromOutsideBeginsWithTheFirstHandshakeThatFails(t *testing.T) {
	start := time.Now()
	r, stage := &run{eventTime: start.Add(time.Second)}, &Stage{Start: start, End: start.Add(time.Minute)}
	r.handshakes.add(start.Add(2*time.Second), time.Millisecond)
	require.Equal(t, r.eventTime, r.onsetOfFault(stage))
	r.handshakes.add(start.Add(9*time.Second), forever)
	r.handshakes.add(start.Add(7*time.Second), forever)
	require.Equal(t, start.Add(7*time.Second), r.onsetOfFault(stage))
}
