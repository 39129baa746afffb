package store_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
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

// With an MTU of 1,500, the first message of a handshake is already too large.
func TestALeaderThatTakesNoNewConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	var deaf atomic.Value
	g.swallowOver(1000, func(_, addr string) bool { return deaf.Load() == addr })
	g.startAll()
	g.write(set("a", "small"))
	deaf.Store(g.member(g.leader()).addr.Load())
	g.insist(set("a", strings.Repeat("x", 2000)))
}

func TestALeaderWhosePortIsClosedIsReplaced(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	var closed atomic.Value
	g.swallowOver(0, func(_, addr string) bool { return closed.Load() == addr })
	g.startAll()
	g.write(set("a", "before"))
	closed.Store(g.member(g.leader()).addr.Load())
	g.insist(set("a", "after"))
}

// gatewayClient returns a client whose connections can be told from those of the test's own questions.
func (g *group) gatewayClient() *store.Client {
	client := store.NewClient(g.names, g.dialer(gatewayName))
	g.t.Cleanup(client.Close)
	return client
}

const gatewayName = "gateway-0"

func TestAClientThatIsCutOffFromTheLeaderWritesThroughAFollower(t *testing.T) {
	for name, c := range map[string]struct {
		// largest is what still reaches the leader from the client, and from as many followers.
		largest, followers, value int
	}{
		"nothing reaches it":               {largest: 0, value: 10},
		"a large write":                    {largest: 0, value: 200 << 10},
		"only small messages reach it":     {largest: 8 << 10, value: 20 << 10},
		"one follower can't reach it, too": {largest: 8 << 10, followers: 1, value: 20 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 0)
			var faulty atomic.Pointer[func(from, addr string) bool]
			g.swallowOver(c.largest, func(from, addr string) bool { return faulty.Load() != nil && (*faulty.Load())(from, addr) })
			g.startAll()
			client := g.gatewayClient()
			first, err := client.Write(t.Context(), command(set("a", "small")))
			require.NoError(t, err)
			leader := g.leader()
			cutOff := slices.Delete(slices.Clone(g.names), leader, leader+1)[:c.followers]
			faulty.Store(new(func(from, addr string) bool {
				return addr == g.member(leader).addr.Load() && (from == gatewayName || slices.Contains(cutOff, from))
			}))

			value := strings.Repeat("x", c.value)
			write := command(set("a", value))
			write.RequestId = "once"
			var last *wire.Outcome
			for began := time.Now(); last == nil; require.Less(t, time.Since(began), patience, err) {
				last, err = client.Write(t.Context(), write)
			}
			require.Equal(t, value, g.read(leader, last.Point, "a"))
			require.Equal(t, first.Term, last.Term, "the leader was deposed")
			require.Equal(t, leader, g.leader())
		})
	}
}

func TestALeaderStaysIfAClientsLargeMessagesReachNobody(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.swallowOver(8<<10, func(from, _ string) bool { return from == gatewayName })
	g.startAll()
	var reports atomic.Int32
	for i := range g.names {
		g.member(i).server.Handle(wire.MethodUndelivered, func(context.Context, []byte) ([]byte, error) {
			reports.Add(1)
			return nil, nil
		})
	}
	_, err := g.gatewayClient().Write(t.Context(), command(set("a", strings.Repeat("x", 20<<10))))
	require.ErrorContains(t, err, "may or may not have happened")
	require.Zero(t, reports.Load())
}

func TestAReplicaThatIsNotReadyRelaysNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.start(0)
	g.awaitStatus(0, func(s *wire.NodeStatus) bool { return strings.Contains(s.Problem, "waiting to hear") })
	require.ErrorContains(t, g.call(0, wire.MethodWrite, &wire.WriteRequest{RelayTo: 2}, &wire.Empty{}), "waiting to hear")
	for _, to := range []uint32{1, 4} {
		require.ErrorContains(t, g.call(0, wire.MethodWrite, &wire.WriteRequest{RelayTo: to}, &wire.Empty{}), "can't relay")
	}
}
