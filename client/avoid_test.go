package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
)

func TestTheAnswerOfAGatewayThatHasSteppedAsideStandsAndItIsAvoided(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(header.Avoid, "1")
		if r.URL.Path == "/readyz" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer server.Close()
	b, err := newBalancer(Config{URLs: []string{server.URL}})
	require.NoError(t, err)
	for range 2 { // it is the last resort
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, picketv1connect.SearchServiceSearchProcedure, strings.NewReader("{}"))
		require.NoError(t, err)
		resp, err := b.Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, http.StatusOK, resp.StatusCode)
		require.True(t, b.gateways[0].avoided())
	}
}

func TestAReadLeavesAGatewayThatIsReadyButStalled(t *testing.T) {
	var stalled atomic.Value // the host that got the read first, and never answers it
	ended := make(chan struct{})
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" && stalled.CompareAndSwap(nil, r.Host) {
			<-ended
		}
		if stalled.Load() == r.Host {
			w.Header().Set(header.Stalled, "1")
		}
	})
	a, b := httptest.NewServer(handler), httptest.NewServer(handler)
	defer a.Close()
	defer b.Close()
	defer close(ended)
	balancer, err := newBalancer(Config{URLs: []string{a.URL, b.URL}})
	require.NoError(t, err)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, picketv1connect.SearchServiceSearchProcedure, strings.NewReader("{}"))
	require.NoError(t, err)
	call := newCall(balancer, balancer.read, req, nil)
	call.overdue = 1000 * mostOverdue // so that nothing else repeats the read
	resp, err := call.run()
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Empty(t, resp.Header.Get(header.Stalled))
}
