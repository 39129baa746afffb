package outgoing

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A losable connection drops all that is written to it once it is lost, as a firewall that has forgotten it does.
type losable struct {
	net.Conn
	isLost *atomic.Bool
}

func (c losable) Write(data []byte) (int, error) {
	if c.isLost.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// pipes is a listener that needs no network, so that the test's clock may jump.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, isOpen := <-p; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestAConnectionThatDiesInSilenceIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		protocols, listener := &http.Protocols{}, make(pipes)
		protocols.SetUnencryptedHTTP2(true)
		server := &http.Server{Protocols: protocols, Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Hour}
		go server.Serve(listener) //nolint:errcheck // it ends with Close
		defer server.Close()

		var latest *atomic.Bool
		transport := NewTransport()
		defer transport.CloseIdleConnections()
		transport.Proxy, transport.Protocols = nil, protocols
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			listener <- theirs
			latest = new(atomic.Bool)
			return losable{ours, latest}, nil
		}
		call := func() error {
			req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://service.test", nil)
			require.NoError(t, err)
			resp, err := (&http.Client{Transport: transport, Timeout: time.Second}).Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			_, err = io.Copy(io.Discard, resp.Body)
			return err
		}
		require.NoError(t, call())
		latest.Store(true)
		require.Error(t, call())
		time.Sleep(2*silence + time.Second)
		require.NoError(t, call())
	})
}
