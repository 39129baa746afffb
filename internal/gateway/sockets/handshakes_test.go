package sockets

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A helloOnly connection sends a TLS hello, and then stalls once the server has answered it.
type helloOnly struct {
	net.Conn
	answered chan<- struct{}
	release  <-chan struct{}
}

func (c helloOnly) Read(b []byte) (int, error) {
	_, _ = c.Conn.Read(b)
	c.answered <- struct{}{}
	<-c.release
	return 0, net.ErrClosed
}

func TestStalledAndFailedHandshakesHoldNoTurn(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener, server.TLS = NewCorkListener(server.Listener), &tls.Config{MinVersion: tls.VersionTLS13}
	LimitHandshakes(server.TLS)
	server.StartTLS()
	defer server.Close()
	answered, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	for i := range 2 * (runtime.GOMAXPROCS(0) + 1) {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		config := &tls.Config{ServerName: "gateway", MaxVersion: []uint16{tls.VersionTLS12, tls.VersionTLS13}[i%2]}
		go func() {
			defer conn.Close()
			_ = tls.Client(helloOnly{conn, answered, release}, config).HandshakeContext(t.Context())
		}()
		select {
		case <-answered:
		case <-time.After(time.Minute):
			t.Fatal("the handshake got no turn")
		}
	}
}

func TestTheNewestHandshakeGoesFirstAndNoneIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := &turns{free: 1}
		require.False(t, turns.await())
		var order []int
		for i := range 3 {
			go func() {
				turns.await()
				order = append(order, i)
				turns.end()
			}()
			synctest.Wait()
		}
		turns.end()
		synctest.Wait()
		require.Equal(t, []int{2, 1, 0}, order)
		require.Equal(t, 1, turns.free)
	})
}
