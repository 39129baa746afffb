package store_test

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// proxy returns the address of a proxy for target. forward carries what each caller sends, and the connection ends with it.
func proxy(t testing.TB, target string, forward func(to io.Writer, from io.Reader)) string {
	return proxyBothWays(t, target, forward, copyAll)
}

func copyAll(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) }

func proxyBothWays(t testing.TB, target string, forward, back func(to io.Writer, from io.Reader)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if !assert.NoError(t, err) {
		return target
	}
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	serve := func(caller net.Conn) {
		defer caller.Close()
		if replica, err := net.Dial("tcp", target); err == nil {
			defer replica.Close()
			go back(caller, replica)
			forward(replica, caller)
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go serve(caller)
		}
	}()
	return listener.Addr().String()
}

// relay puts a proxy before a running replica.
func (g *group) relay(i int, forward func(to io.Writer, from io.Reader)) {
	addr := &g.member(i).addr
	addr.Store(proxy(g.t, addr.Load().(string), forward))
}

// insist repeats a write until it is saved.
func (g *group) insist(op *wire.Op) {
	write := command(op)
	write.RequestId = "insisted"
	for began := time.Now(); ; {
		_, err := g.client.Write(g.t.Context(), write)
		if err == nil {
			return
		}
		require.Less(g.t, time.Since(began), patience, err)
	}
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
	g.insist(set("a", strings.Repeat("x", 1<<20)))
}

// The faults begin with a large entry, and leave alone the connections that have carried only small messages.
func TestALeaderWhoseEntriesDoNotArriveIsReplaced(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(io.Reader){
		"they are lost":               func(conn io.Reader) { _, _ = io.Copy(io.Discard, conn) },
		"new connections are refused": func(io.Reader) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 0)
			var faulty atomic.Value
			g.route = func(from, addr string) string {
				return proxy(t, addr, func(to io.Writer, caller io.Reader) {
					for buffer, first := make([]byte, 32<<10), true; ; first = false {
						n, err := caller.Read(buffer)
						if err != nil {
							return
						}
						if faulty.Load() == from && (first || n > 8<<10) {
							fault(caller)
							return
						}
						_, _ = to.Write(buffer[:n])
					}
				})
			}
			g.startAll()
			g.write(set("a", "small"))
			faulty.Store(g.names[g.leader()])
			g.insist(set("a", strings.Repeat("x", 100<<10)))
		})
	}
}

// Handshakes and heartbeats always pass, so some follower would have heartbeats at any time.
func TestALeaderIsReplacedThoughItsConnectionsCanBeMadeAgain(t *testing.T) {
	t.Parallel()
	for name, swallowing := range map[string]int{"both links reset": 0, "one link resets and one sticks": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 0)
			var faulty, sticking atomic.Value
			g.route = func(from, addr string) string {
				return proxy(t, addr, func(to io.Writer, caller io.Reader) {
					for buffer := make([]byte, 32<<10); ; {
						n, err := caller.Read(buffer)
						if err != nil || faulty.Load() == from && n > 8<<10 {
							break
						}
						_, _ = to.Write(buffer[:n])
					}
					if sticking.Load() == addr {
						_, _ = io.Copy(io.Discard, caller)
					}
				})
			}
			g.startAll()
			g.write(set("a", "small"))
			leader := g.leader()
			sticking.Store(g.member((leader + swallowing) % 3).addr.Load())
			faulty.Store(g.names[leader])
			g.insist(set("a", strings.Repeat("x", 100<<10)))
		})
	}
}
