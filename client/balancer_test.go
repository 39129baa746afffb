package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A lateTransport answers every request with 200, after a delay.
type lateTransport time.Duration

func (l lateTransport) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Duration(l))
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func twoGateways(t *testing.T) *balancer {
	b, err := newBalancer(Config{URLs: []string{"http://a", "http://b"}})
	require.NoError(t, err)
	return b
}

// A moment's stall of the client itself makes every gateway seem silent.
func TestOfSilentGatewaysThePausedOneIsAskedLast(t *testing.T) {
	b := twoGateways(t)
	busy := b.gateways[1] // the other has never been heard
	busy.heard.Store(int64(now() + time.Second))
	busy.inFlight.Store(30)
	for _, g := range b.gateways {
		g.silent.Store(true)
		g.probing.Store(true) // so that nothing is sent
	}
	require.Equal(t, 1, b.pick(func(int) bool { return true }))
}

func TestAGatewayThatWasSilentForAMomentIsAvoidedForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := twoGateways(t)
		silent, failing := b.gateways[0], b.gateways[1]
		silent.silent.Store(true)
		failing.failing.Store(true)
		for _, g := range b.gateways {
			g.probes = lateTransport(20 * time.Millisecond)
			g.probe()
		}
		time.Sleep(50 * time.Millisecond)
		require.False(t, silent.avoided())
		require.True(t, failing.avoided())
		time.Sleep(probeRest)
		require.False(t, failing.avoided())
	})
}
