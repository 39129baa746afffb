package fanout

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPausedShardCostsOnlyItsOwnResults(t *testing.T) {
	runScript(t, 4, 3, func(s *script) {
		pause(s.nodes[2]...)
		began, heldPlace := time.Now(), time.Hour
		found, took := s.search(Caller{OnWait: func() { heldPlace = min(heldPlace, time.Since(began)) }}, 10)
		require.False(s.t, found.Complete(NoMinScore))
		require.Len(s.t, found.Rank().Take(10), 3)
		require.Less(s.t, took, 300*time.Millisecond)
		require.Less(s.t, heldPlace, 100*time.Millisecond)

		found, took = s.search(Caller{}, 10)
		require.Len(s.t, found.Rank().Take(10), 3)
		require.Equal(s.t, time.Millisecond, took, "the next search doesn't wait at all")

		resume(s.nodes[2]...)
		time.Sleep(2 * time.Millisecond)
		found, _ = s.search(Caller{}, 10)
		require.True(s.t, found.Complete(NoMinScore))
	})
}

func TestAnAnswerIsNotPartialNeedlessly(t *testing.T) {
	pauseFor := func(d time.Duration, nodes ...*fakeNode) {
		pause(nodes...)
		time.AfterFunc(d, func() { resume(nodes...) })
	}
	for name, c := range map[string]struct {
		replicas int
		caller   Caller
		fault    func(*script)
	}{
		"a shard halts for a moment": {3, Caller{}, func(s *script) { pauseFor(150*time.Millisecond, s.nodes[0]...) }},
		"an only replica halts":      {1, Caller{}, func(s *script) { pauseFor(500*time.Millisecond, s.nodes[0]...) }},
		"two replicas of three halt": {3, Caller{}, func(s *script) { pause(s.nodes[0][:2]...) }},
		"the caller needs it all": {3, Caller{Patient: true}, func(s *script) {
			pauseFor(900*time.Millisecond, s.nodes[0]...)
		}},
		"a shard is overloaded": {3, Caller{}, func(s *script) {
			change(s.nodes[0], func(n *fakeNode) { n.delay = slowSearches(3*time.Second, "") })
		}},
		"the gateway's network halts, and one shard is heard last": {3, Caller{}, func(s *script) {
			pauseFor(700*time.Millisecond, slices.Concat(s.nodes[1:]...)...)
			pauseFor(750*time.Millisecond, s.nodes[0]...)
		}},
		"the gateway was paused, and its connection was closed": {1, Caller{}, func(s *script) {
			s.stop()
			time.Sleep(10 * time.Second)
			change(s.nodes[0], func(n *fakeNode) { n.failNext = errSilent })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, c.replicas, func(s *script) {
				c.fault(s)
				for range 3 {
					found, _ := s.search(c.caller, 10)
					require.True(s.t, found.Complete(NoMinScore))
				}
			})
		})
	}
}

// slowSearches delays one caller's searches, and nothing else.
func slowSearches(delay time.Duration, whose string) func(wire.Method, string) time.Duration {
	return func(m wire.Method, caller string) time.Duration {
		if m == wire.MethodSearch && caller == whose {
			return delay
		}
		return time.Millisecond
	}
}

func TestAPutDoesNotWaitLongForAPausedShard(t *testing.T) {
	for _, paused := range []int{2, 3} {
		runScript(t, 2, 3, func(s *script) {
			blobs := []content.Blob{s.blobAt(0, "flood")}
			pause(s.nodes[0][:paused]...)
			began := time.Now()
			shards, err := s.Stage(s.t.Context(), s.layout, 1, 1, blobs)
			require.NoError(s.t, err)
			require.Equal(s.t, []int{1}, shards)
			require.Less(s.t, time.Since(began), 300*time.Millisecond)
		})
		runScript(t, 2, 3, func(s *script) {
			pause(s.nodes[0][:paused]...)
			began := time.Now()
			require.NoError(s.t, s.Confirm(s.t.Context(), s.layout, 1, 1, []content.Blob{s.blobAt(0, "flood")}, []int{0}))
			require.Less(s.t, time.Since(began), 300*time.Millisecond)
			change(s.nodes[1], func(n *fakeNode) { require.Equal(s.t, 1, n.calls[wire.MethodStage]) })
		})
	}
}

func TestPingsGrowNeitherWithReplicasNorWithOneThatIsPaused(t *testing.T) {
	for _, replicas := range []int{3, 12} {
		runScript(t, 2, replicas, func(s *script) {
			synctest.Wait() // a probe is due at both ends of the ten seconds, and only the last is theirs
			pause(s.nodes[0][0])
			change(s.nodes[0], func(n *fakeNode) { clear(n.calls) })
			time.Sleep(10 * time.Second)
			synctest.Wait()
			pings := 0
			change(s.nodes[0], func(n *fakeNode) { pings += n.calls[wire.MethodProgress] })
			require.LessOrEqual(s.t, pings, 10*4*probeSharers+replicas)
			require.False(s.t, s.shard(0).replicas[0].up())
		})
	}
}
