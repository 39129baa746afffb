package credential

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestCallsToTheProviderArePacedAndNeverInTheClear(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	defer server.Close()
	client := &http.Client{Timeout: time.Minute, Transport: toProvider{rate.NewLimiter(rate.Every(time.Hour), 2), http.DefaultTransport}}
	get := func(url string) error {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		resp, err := client.Do(req)
		if err != nil {
			return err
		}
		return resp.Body.Close()
	}
	require.NoError(t, get(server.URL))
	require.NoError(t, get(server.URL))
	require.Error(t, get(server.URL))
	require.EqualValues(t, 2, calls.Load())

	// The allowance is spent, so this could reach no host even without the rule.
	require.ErrorContains(t, get(strings.Replace(server.URL, "127.0.0.1", "keys.invalid", 1)), "neither https nor on loopback")
}
