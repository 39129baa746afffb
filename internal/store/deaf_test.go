package store_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

// swallowOver has a connection stick at its first message over a size, if isFaulty says so then.
func (g *group) swallowOver(size int, isFaulty func(from, addr string) bool) {
	g.route = func(from, addr string) string {
		return proxy(g.t, addr, func(to io.Writer, caller io.Reader) {
			for buffer := make([]byte, 32<<10); ; {
				n, err := caller.Read(buffer)
				if err != nil || n > size && isFaulty(from, addr) {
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
	g.swallowOver(8<<10, func(_, addr string) bool { return deaf.Load() == addr })
	g.startAll()
	g.write(set("a", "small"))
	deaf.Store(g.member(g.leader()).addr.Load())
	g.insist(set("a", strings.Repeat("x", 20<<10)))
}

func TestALeaderStaysIfAClientsLargeMessagesReachNobody(t *testing.T) {
	t.Parallel()
	requireLeaderStays(t, func(bool, int32, int32) bool { return true })
}

func TestALeaderStaysIfOneProbeSticksByChance(t *testing.T) {
	t.Parallel()
	requireLeaderStays(t, func(toLeader bool, rounds, _ int32) bool { return toLeader && rounds != 2 })
}

func TestALeaderStaysIfOnlySomeLargeMessagesReachTheOthers(t *testing.T) {
	t.Parallel()
	requireLeaderStays(t, func(toLeader bool, _, arrived int32) bool { return toLeader || arrived >= 6 })
}

// requireLeaderStays keeps a client's writes late until two rounds of probes are over. isLost decides on each of its
// large messages, given how many rounds have begun and how many large probes have arrived.
func requireLeaderStays(t *testing.T, isLost func(toLeader bool, rounds, arrived int32) bool) {
	g := newGroup(t, 3, 0)
	var leader atomic.Value
	var rounds, arrived, asked atomic.Int32
	g.swallowOver(8<<10, func(from, addr string) bool {
		return from == cluster.Admin && isLost(leader.Load() == addr, rounds.Load(), arrived.Load())
	})
	g.startAll()
	g.write(set("a", "small"))
	leader.Store(g.member(g.leader()).addr.Load())
	ctx, end := context.WithTimeout(t.Context(), 2*patience)
	defer end()
	for i := range g.names {
		g.member(i).server.HandleInline(wire.MethodWrite, func(context.Context, []byte, transport.Reply) {})
		g.member(i).server.Handle(wire.MethodGiveWay, func(context.Context, []byte) ([]byte, error) {
			asked.Add(1)
			return nil, nil
		})
		g.member(i).server.Handle(wire.MethodProbe, func(_ context.Context, probe []byte) ([]byte, error) {
			if len(probe) > 0 {
				arrived.Add(1)
			} else if rounds.Add(1) == 3 {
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

func TestAReplicaThatIsNotReadyRefusesProbes(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.start(0)
	g.awaitStatus(0, func(s *wire.NodeStatus) bool { return strings.Contains(s.Problem, "waiting to hear") })
	require.ErrorContains(t, g.call(0, wire.MethodProbe, &wire.Empty{}, &wire.Empty{}), "waiting to hear")
}
