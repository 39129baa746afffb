package copies

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// countPushes returns a function that gives the pushes to each keeper since its last call.
func (w *world) countPushes() func() map[string]int {
	var mu sync.Mutex
	counts := map[string]int{}
	synctest.Wait()
	w.stream.send = func(keeper string, req *wire.WriteTrailRequest, timeout time.Duration, done func(*wire.WriteTrailResponse, error)) {
		mu.Lock()
		counts[keeper]++
		mu.Unlock()
		w.send(keeper, req, timeout, done)
	}
	return func() (since map[string]int) {
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		since, counts = counts, map[string]int{}
		return since
	}
}

func TestTheOtherKeeperIsCalledOnlyWhileTheLeadIsLate(t *testing.T) {
	inRunningWorld(t, func(w *world, delays *sync.Map) {
		pushes := w.countPushes()
		respond := func(times int) map[string]int {
			for range times {
				w.respond()
				synctest.Wait()
			}
			return pushes()
		}
		require.Equal(t, map[string]int{"versions-0": 3}, respond(3))
		delays.Store("versions-0", 2*lateAfter)
		require.Equal(t, map[string]int{"versions-0": 2, "index-0-1": 2}, respond(2))
		delays.Clear()
		time.Sleep(2 * lateAfter)
		respond(1)
		require.Equal(t, map[string]int{"versions-0": 3}, respond(3))

		time.Sleep(2 * heartbeatEvery)
		require.EqualValues(t, 9, w.reach("index-0-1"), "it follows all the same")
	})
}

func TestTheLeadIsNotLateIfTheOtherIsNoQuicker(t *testing.T) {
	inRunningWorld(t, func(w *world, delays *sync.Map) {
		pushes := w.countPushes()
		delays.Store("versions-0", 2*lateAfter)
		delays.Store("index-0-1", 2*lateAfter)
		for range 60 {
			w.respond()
		}
		pushes()
		for range 20 {
			w.respond()
		}
		require.NotContains(t, pushes(), "index-0-1")
		delays.Store("versions-0", time.Hour)
		waited, _ := w.respond()
		require.LessOrEqual(t, waited, latestAfter+2*lateAfter)
	})
}

func TestAResponseDoesNotWaitForTheCallBeforeItsOwn(t *testing.T) {
	inRunningWorld(t, func(w *world, delays *sync.Map) {
		const trip = 4 * time.Millisecond
		pushes := w.countPushes()
		delays.Store("versions-0", trip)
		var responses sync.WaitGroup
		for i := range 8 {
			responses.Go(func() {
				if waited, _ := w.respond(); i < pushesAtOnce {
					require.Equal(t, trip, waited)
				}
			})
			time.Sleep(trip / 10)
		}
		responses.Wait()
		require.Equal(t, map[string]int{"versions-0": pushesAtOnce + 1}, pushes(), "the rest share one call")
	})
}

// A fickle keeper takes each write after a delay of its own, so that writes overtake each other.
type fickle struct {
	Node
	delay func() time.Duration
}

func (f fickle) Write(ctx context.Context, req *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	time.Sleep(f.delay())
	resp, err := f.Node.Write(ctx, req)
	time.Sleep(f.delay())
	return resp, err
}

// Many responses wait at once, across segments and the protocol's rise, while calls and their answers come in any order.
func TestEachOfManyResponsesIsOnAFarKeeperWithAllBeforeIt(t *testing.T) {
	for seed := range uint64(4) {
		inRunningWorld(t, func(w *world, _ *sync.Map) {
			var mu sync.Mutex
			random := rand.New(rand.NewPCG(seed, 9))
			delay := func() time.Duration {
				mu.Lock()
				defer mu.Unlock()
				return time.Duration(random.ExpFloat64() * float64(lateAfter) / 4)
			}
			synctest.Wait()
			w.stream.nodes.To = func(name string) Node { return fickle{w.keepers[name], delay} }
			w.isEarly.Store(false)
			var responses sync.WaitGroup
			for i := range 100 {
				if i == 20 {
					w.isEarly.Store(true)
				}
				responses.Go(func() {
					waited, holders := w.respond()
					require.Less(t, waited, longestSleep, "seed %d", seed)
					require.Regexp(t, "versions-0|index-0-1", fmt.Sprint(holders), "seed %d", seed)
				})
				time.Sleep(delay() / 2)
			}
			responses.Wait()
			time.Sleep(time.Second)
			for i, isNewest := 0, false; !isNewest; i++ {
				offer := w.writer.Offer(i)
				require.Equal(t, w.read(gateway, offer.Segment)[:offer.Size], w.read("index-0-1", offer.Segment), "seed %d", seed)
				isNewest = offer.Newest
			}
		})
	}
}

func TestAPushToAnEmptiedKeeperConfirmsNothing(t *testing.T) {
	inRunningWorld(t, func(w *world, _ *sync.Map) {
		w.respond()
		synctest.Wait()
		first := w.writer.Offer(0).Segment
		require.NoError(t, w.dir("versions-0").Remove(first))
		_, holders := w.respond()
		require.Greater(t, len(holders), 1)
		time.Sleep(2 * heartbeatEvery)
		require.Equal(t, trail.Shape{Last: 2, End: int(w.writer.Offer(0).Size)}, trail.ShapeOf(w.read("versions-0", first)))
	})
}

func TestAnEntryOfSeveralPagesIsCopiedWhole(t *testing.T) {
	inRunningWorld(t, func(w *world, _ *sync.Map) {
		w.respond()
		began := time.Now()
		number, err := w.stream.Append(w.t.Context(), 1, make([]byte, 5*sendBytes/2))
		require.NoError(t, err)
		require.Zero(t, time.Since(began))
		require.Equal(t, number, w.reach("versions-0"))
	})
}

func TestGatewaysShareTheVersionStoresReplicasInAThirdZone(t *testing.T) {
	config := &cluster.Config{Zones: cluster.Zones{}}
	for _, role := range []cluster.Role{cluster.Permissions, cluster.Index, cluster.Versions, cluster.Gateway} {
		for i := range 6 {
			host := fmt.Sprint(role, i)
			config.Zones[host], config.Nodes = fmt.Sprint("z", i%3), append(config.Nodes, cluster.NewNode(role, 0, i, host))
		}
	}
	nodes := Nodes{Config: func() *cluster.Config { return config }, To: func(string) Node { return &Keeper{} }}
	var quick []string
	for _, home := range config.ByRole(cluster.Gateway) {
		pair := NewStream(nodes, nil, home.Name, trail.Dir{}, nil).choose(t.Context())
		require.Contains(t, pair[0].name, "gateway-")
		zones := map[string]bool{config.Zones[home.Host()]: true}
		for _, keeper := range pair {
			node, _ := config.Node(keeper.name)
			zones[config.Zones[node.Host()]] = true
		}
		require.Len(t, zones, 3)
		quick = append(quick, pair[1].name)
	}
	require.ElementsMatch(t, cluster.Names(config.ByRole(cluster.Versions)), quick)
}
