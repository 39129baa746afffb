package store_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/wire"
)

// relay puts a proxy before a running replica. forward carries what each caller sends, and the connection ends with it.
func (g *group) relay(i int, forward func(to io.Writer, from io.Reader)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g.t, err)
	g.t.Cleanup(func() { _ = listener.Close() })
	target := g.member(i).addr.Swap(listener.Addr().String()).(string)
	serve := func(caller net.Conn) {
		defer caller.Close()
		if replica, err := net.Dial("tcp", target); err == nil {
			defer replica.Close()
			go func() { _, _ = io.Copy(caller, replica) }()
			forward(replica, caller)
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go serve(caller)
		}
	}()
}

func TestAPollOutlivesAConnectionThatTheReplicaHasGivenUp(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	var hangUp atomic.Bool
	g.relay(0, func(to io.Writer, from io.Reader) {
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil || hangUp.Swap(false) {
				return
			}
			_, _ = to.Write(buffer[:n])
		}
	})
	poll := func() error {
		ended := make(chan error, 1)
		g.client.Poll(0, &wire.PollRequest{}, patience, func(_ *wire.PollResponse, err error) { ended <- err })
		return <-ended
	}
	require.NoError(t, poll())
	hangUp.Store(true)
	require.NoError(t, poll())
}

// The entry takes four seconds on each link, which is more than any follower waits for a heartbeat.
func TestALargeWriteCrossesSlowLinks(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	for i := range g.names {
		g.start(i)
		g.relay(i, func(to io.Writer, from io.Reader) {
			for _, err := io.CopyN(to, from, 32<<10); err == nil; _, err = io.CopyN(to, from, 32<<10) {
				time.Sleep(125 * time.Millisecond)
			}
		})
	}
	for i := range g.names {
		g.awaitReady(i)
	}
	large := command(set("a", strings.Repeat("x", 1<<20)))
	large.RequestId = "large"
	for began := time.Now(); ; {
		_, err := g.client.Write(t.Context(), large)
		if err == nil {
			return
		}
		require.Less(t, time.Since(began), patience, err)
	}
}
