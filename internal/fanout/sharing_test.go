package fanout

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// sendsAt returns how many sends carry 1,000 searches of six shards that begin so far apart, and the longest wait.
func sendsAt(t *testing.T, apart, lasting time.Duration) (sends int, longest time.Duration) {
	synctest.Test(t, func(*testing.T) {
		var o outbox
		var mu sync.Mutex
		var searches sync.WaitGroup
		sentAt := map[time.Time]bool{}
		for range 1000 {
			searches.Go(func() {
				began, sent := time.Now(), make(chan struct{})
				o.begin(6)
				defer o.end(6)
				o.add(&route{}, flushFunc(func() {
					mu.Lock()
					defer mu.Unlock()
					sentAt[time.Now()], longest = true, max(longest, time.Since(began))
					close(sent)
				}))
				o.send()
				<-sent
				time.Sleep(lasting)
			})
			time.Sleep(apart)
		}
		searches.Wait()
		sends = len(sentAt)
	})
	return sends, longest
}

func TestSearchesShareSendsOnlyIfTheyOverlap(t *testing.T) {
	sends, longest := sendsAt(t, time.Millisecond, 4*time.Millisecond)
	require.Less(t, sends, 333)
	require.LessOrEqual(t, longest, longestGap)

	sends, longest = sendsAt(t, time.Millisecond, 900*time.Microsecond)
	require.Equal(t, 1000, sends, "one caller, however quick")
	require.Zero(t, longest)
}

func TestOnlySoManyCallsGoToAReplicaToShareAWrite(t *testing.T) {
	var o outbox
	s := &shard{replicas: []*replica{{}, {}}}
	for range 2 * mostSharers {
		r := &s.replicas[s.choose(lightRoute, 0, token.Pair{})].routes[lightRoute]
		r.inFlight.Add(1)
		o.add(r, flushFunc(func() {}))
	}
	require.EqualValues(t, mostSharers, s.replicas[0].routes[lightRoute].unsent.Load())
}

func TestASearchThatIsSlowEverywhereIsMadeOnce(t *testing.T) {
	for _, shards := range []int{2, 20} {
		runScript(t, shards, 3, func(s *script) {
			for _, nodes := range s.nodes {
				change(nodes, func(n *fakeNode) { n.delay = slowSearches(300*time.Millisecond, "auditor") })
			}
			found, _ := s.search(Caller{Name: "auditor"}, 10)
			require.True(s.t, found.Complete(NoMinScore))
			calls := 0
			for _, nodes := range s.nodes {
				change(nodes, func(n *fakeNode) { calls += n.calls[wire.MethodSearch] })
			}
			require.Equal(s.t, shards, calls)
		})
	}
}
