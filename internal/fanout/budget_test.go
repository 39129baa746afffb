package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/schema/wire"
)

// offer makes a search each millisecond. It returns the calls that the first shard got, and the longest search.
func (s *script) offer(caller Caller, searches int) (calls int, longest time.Duration) {
	change(s.nodes[0], func(n *fakeNode) { clear(n.calls) })
	times := make([]time.Duration, searches)
	var all sync.WaitGroup
	for i := range times {
		all.Go(func() { _, times[i] = s.search(caller, 10) })
		time.Sleep(time.Millisecond)
	}
	all.Wait()
	change(s.nodes[0], func(n *fakeNode) { calls += n.calls[wire.MethodSearch] })
	return calls, slices.Max(times)
}

const (
	offered  = 3000
	budgeted = offered + offered/extraCost + withReserve + 1
)

func TestRepeatsOfShedSearchesArePaidFor(t *testing.T) {
	runScript(t, 2, 3, func(s *script) {
		change(s.nodes[0], func(n *fakeNode) { n.sheds = true })
		var shed atomic.Int64
		calls, _ := s.offer(Caller{OnRound: func(r admission.Round) {
			if r.Shed {
				shed.Add(1)
			}
		}}, offered)
		require.LessOrEqual(s.t, calls, budgeted)
		require.EqualValues(s.t, offered, shed.Load())
	})
}

// Each replica of one shard stops for 60 ms at a time, in turn, and one call in four is slow besides.
func TestMovesAndHedgesArePaidFromOneBudget(t *testing.T) {
	runScript(t, 3, 3, func(s *script) {
		change(s.nodes[0], func(n *fakeNode) {
			n.delay = func(m wire.Method, _ string) time.Duration {
				if m == wire.MethodSearch && n.calls[m]%4 == 0 {
					return 50 * time.Millisecond
				}
				return time.Millisecond
			}
		})
		var stopping sync.WaitGroup
		defer stopping.Wait()
		stopping.Go(func() {
			for i := range offered / 60 {
				pause(s.nodes[0][i%3])
				time.Sleep(60 * time.Millisecond)
				resume(s.nodes[0][i%3])
			}
		})
		calls, _ := s.offer(Caller{}, offered)
		require.Greater(s.t, calls, offered+offered/extraCost)
		require.LessOrEqual(s.t, calls, budgeted)
	})
}

func TestHedgesLeaveEnoughToMoveAPausedReplicasCalls(t *testing.T) {
	runScript(t, 2, 3, func(s *script) {
		time.AfterFunc(100*time.Millisecond, func() {
			s.shard(0).budget[lightRoute].spent.Store(extraCost * hedgeBurst)
			pause(s.nodes[0][:2]...)
		})
		_, longest := s.offer(Caller{}, 500)
		require.Less(s.t, longest, 100*time.Millisecond)
	})
}

func TestSlownessThatAllReplicasShareMovesNoCall(t *testing.T) {
	runScript(t, 2, 3, func(s *script) {
		change(slices.Concat(s.nodes...), everyCallTakes(100*time.Millisecond))
		time.Sleep(time.Second)
		for range 50 {
			s.search(Caller{OnWait: func() { s.t.Error("a replica counts as silent") }}, 10)
		}
		require.Zero(s.t, s.Hedges.Load())
	})
}
