package store_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/wire"
)

// swallowLarge has a connection stick at its first large message, if isFaulty says so then.
func (g *group) swallowLarge(isFaulty func(from, addr string) bool) {
	g.route = func(from, addr string) string {
		return proxy(g.t, addr, func(to io.Writer, caller io.Reader) {
			for buffer := make([]byte, 32<<10); ; {
				n, err := caller.Read(buffer)
				if err != nil || n > 8<<10 && isFaulty(from, addr) {
					break
				}
				_, _ = to.Write(buffer[:n])
			}
			_, _ = io.Copy(io.Discard, caller)
		})
	}
}

func TestALeaderThatLargeMessagesDoNotReachIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	var deaf atomic.Value
	g.swallowLarge(func(_, addr string) bool { return deaf.Load() == addr })
	g.startAll()
	g.write(set("a", "small"))
	deaf.Store(g.member(g.leader()).addr.Load())
	g.insist(set("a", strings.Repeat("x", 20<<10)))
}

func TestALeaderStaysIfAClientsLargeMessagesReachNobody(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.swallowLarge(func(from, _ string) bool { return from == cluster.Admin })
	g.startAll()
	g.write(set("a", "small"))
	ctx, end := context.WithTimeout(t.Context(), 2*patience)
	defer end()
	var rounds, asked atomic.Int32
	for i := range g.names {
		g.member(i).server.Handle(wire.MethodGiveWay, func(context.Context, []byte) ([]byte, error) {
			asked.Add(1)
			return nil, nil
		})
		g.member(i).server.Handle(wire.MethodProbe, func(_ context.Context, probe []byte) ([]byte, error) {
			if len(probe) == 0 && rounds.Add(1) == 2 { // the first round of probes is over
				end()
			}
			return nil, nil
		})
	}
	for ctx.Err() == nil {
		_, _ = g.client.Write(ctx, command(set("a", strings.Repeat("x", 20<<10))))
	}
	require.ErrorIs(t, ctx.Err(), context.Canceled)
	require.Zero(t, asked.Load())
}
