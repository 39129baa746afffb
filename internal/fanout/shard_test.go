package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestChooseWeighsSpeedAgainstLoad(t *testing.T) {
	quick, slow := &replica{}, &replica{}
	s := &shard{replicas: []*replica{quick, slow}}
	for range 200 {
		quick.routes[lightRoute].usual.Add(4*time.Millisecond, slowest)
		slow.routes[lightRoute].usual.Add(12*time.Millisecond, slowest)
	}
	quick.routes[lightRoute].inFlight.Store(doubling)
	require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}), "busier, but quicker still")

	quick.routes[lightRoute].inFlight.Store(3 * doubling)
	require.Equal(t, 1, s.choose(lightRoute, 0, token.Pair{}), "it may have stalled")

	quick.routes[lightRoute].inFlight.Store(1 << 30)
	slow.unready.Store(true)
	require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}), "no load outweighs a flaw")

	quick.routes[lightRoute].inFlight.Store(0)
	slow.unready.Store(false)
	for range 20 {
		slow.decayLatency()
	}
	require.Equal(t, 1, s.choose(lightRoute, 0, token.Pair{}), "the slow one gets another chance")
}

func TestAColdReplicaIsAskedOnlyWhenNoWarmOneIsFree(t *testing.T) {
	cold, warm := &replica{}, &replica{}
	s := &shard{replicas: []*replica{cold, warm}}
	cold.progress.Store(&wire.Progress{Cold: true})
	warm.progress.Store(&wire.Progress{})
	warm.routes[lightRoute].inFlight.Store(doubling)
	require.Equal(t, 1, s.choose(lightRoute, 0, token.Pair{}))

	warm.routes[lightRoute].inFlight.Store(coldFactor * doubling)
	require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}), "one warm replica can't do the work of all")

	warm.routes[lightRoute].inFlight.Store(1)
	warm.progress.Store(&wire.Progress{Cold: true})
	require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}))
}

func TestAStaleReplicaRelievesAFreshOneUnlessItIsFarBehind(t *testing.T) {
	fresh, stale := &replica{}, &replica{}
	s := &shard{replicas: []*replica{fresh, stale}}
	at := func(revision uint64) *wire.Progress { return &wire.Progress{Permissions: revision, Versions: revision} }
	fresh.progress.Store(at(30))
	stale.progress.Store(at(20))
	s.freshest.Store(at(30))
	s.earlier.Store(at(10))
	busy := &fresh.routes[lightRoute]
	busy.usual.Set(20 * time.Millisecond)
	busy.inFlight.Store(2 * doubling)
	require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}), "it is only busy")

	busy.usual.Set(slowest)
	require.Equal(t, 1, s.choose(lightRoute, 0, token.Pair{}))
	require.Equal(t, 0, s.choose(lightRoute, 0, pairOf(at(25))), "the search needs more")

	busy.inFlight.Store(4 * mostSharers)
	busy.unsent.Store(1)
	require.Equal(t, 1, s.choose(lightRoute, 0, token.Pair{}), "a shared write is not worth that queue")

	for _, earlier := range []*wire.Progress{at(25), nil} {
		s.earlier.Store(earlier)
		require.Equal(t, 0, s.choose(lightRoute, 0, token.Pair{}), "it is far behind, or may be")
	}
}

func TestAShardHedgesOneCallInTen(t *testing.T) {
	var s shard
	hedges := 0
	for range 10_000 {
		if s.budget[lightRoute].earn(); s.budget[lightRoute].spend(hedgeBurst) {
			hedges++
		}
	}
	require.InDelta(t, 10_000/extraCost+hedgeBurst, hedges, 1)
}

func TestNoHedgeGoesToAReplicaThatIsAsSlow(t *testing.T) {
	s := &shard{replicas: []*replica{{}, {}}}
	s.replicas[1].routes[lightRoute].usual.Set(20 * time.Millisecond)
	require.False(t, s.mayHedge(lightRoute, 0b01, token.Pair{}, 30*time.Millisecond))
	require.True(t, s.mayHedge(lightRoute, 0b01, token.Pair{}, 50*time.Millisecond))
	s.replicas[1].unanswered.Store(silentProbes)
	require.False(t, s.mayHedge(lightRoute, 0b01, token.Pair{}, 50*time.Millisecond))
}

func TestALateCallIsHedgedPastTheBudgetOnlyToAQuickReplica(t *testing.T) {
	s := &shard{replicas: []*replica{{}, {}}}
	s.budget[lightRoute].spent.Store(extraCost * hedgeBurst)
	c, other := call{shard: s, tried: 0b01, pending: 0b01}, &s.replicas[1].routes[lightRoute]
	other.usual.Set(5 * time.Millisecond)
	require.False(t, c.worthHedging(lateHedge/2, leastHedge))
	require.True(t, c.worthHedging(lateHedge, leastHedge))
	other.usual.Set(slowest)
	require.False(t, c.worthHedging(lateHedge, leastHedge))
}

func TestAGatewayKeepsToAsFewReplicasAsItsLoadNeeds(t *testing.T) {
	s := &shard{replicas: []*replica{{}, {}, {}, {}}}
	for _, r := range s.replicas {
		r.routes[lightRoute].usual.Set(4 * time.Millisecond)
	}
	warm := &s.replicas[2].routes[lightRoute]
	warm.usual.Set(5 * time.Millisecond)
	warm.inFlight.Store(1)
	warm.answered(5 * time.Millisecond)
	warm.inFlight.Store(0)
	require.Equal(t, 2, s.choose(lightRoute, 0, token.Pair{}), "it is nearly as quick")

	warm.inFlight.Store(1)
	require.NotEqual(t, 2, s.choose(lightRoute, 0, token.Pair{}), "it is busy")

	warm.inFlight.Store(0)
	warm.usual.Set(7 * time.Millisecond)
	require.NotEqual(t, 2, s.choose(lightRoute, 0, token.Pair{}), "it is much slower")

	warm.usual.Set(5 * time.Millisecond)
	for range warmTicks {
		s.cool()
	}
	require.NotEqual(t, 2, s.choose(lightRoute, 0, token.Pair{}), "TCP has acknowledged its reply by now")
}
