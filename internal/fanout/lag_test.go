package fanout

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A fakeStore remembers when each of its revisions was applied.
type fakeStore struct {
	mu      sync.Mutex
	history uint64
	applied []time.Time
}

func (f *fakeStore) write() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.applied = append(f.applied, time.Now())
}

func (f *fakeStore) Newest() *wire.Point {
	point, _ := f.LastChangeAt(context.Background(), time.Now())
	return point
}

func (*fakeStore) Silence() time.Duration { return 0 }

func (f *fakeStore) LastChangeAt(_ context.Context, at time.Time) (*wire.Point, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	point := &wire.Point{History: f.history}
	for _, applied := range f.applied {
		if !applied.After(at) {
			point.Revision++
		}
	}
	return point, nil
}

func TestAnAnswerIsCompleteOnlyFromAReplicaThatIsNotFarBehind(t *testing.T) {
	for _, watchAfter := range []int{0, 45} { // the second gateway starts while a shard is behind
		runScript(t, 2, 2, func(s *script) {
			ctx, stop := context.WithCancel(s.t.Context())
			var watching sync.WaitGroup
			defer watching.Wait()
			defer stop()
			store, random := &fakeStore{history: 1}, rand.New(rand.NewPCG(1, 2))
			cut := map[*fakeNode]bool{s.nodes[0][0]: true, s.nodes[0][1]: true}
			outcomes := map[bool]int{}
			for second := range 600 {
				if second == watchAfter {
					watching.Go(func() { s.WatchLag(ctx, [2]Store{store, store}) })
				}
				if node := s.nodes[0][random.IntN(2)]; second > 60 && random.IntN(40) == 0 {
					cut[node] = !cut[node]
				}
				if random.IntN(5) == 0 {
					store.write()
				}
				for _, nodes := range s.nodes {
					change(nodes, func(n *fakeNode) {
						if !cut[n] {
							n.revision = store.Newest().Revision
						}
					})
				}
				time.Sleep(time.Second)
				found, _ := s.search(Caller{}, 10)
				if second < watchAfter {
					continue
				}
				best, complete := max(s.nodes[0][0].revision, s.nodes[0][1].revision), found.Complete(NoMinScore)
				if due, _ := store.LastChangeAt(ctx, time.Now().Add(-MaxLag-lagStep)); best < due.Revision {
					require.False(s.t, complete, "second %d", second)
				}
				if due, _ := store.LastChangeAt(ctx, time.Now().Add(lagStep-MaxLag)); best >= due.Revision {
					require.True(s.t, complete, "second %d", second)
				}
				require.Len(s.t, found.Rank().Take(10), 2, "what it does have is still found")
				outcomes[complete]++
			}
			require.Greater(s.t, min(outcomes[true], outcomes[false]), 20)
		})
	}
}

func TestReplicasGetTimeToFollowAStoreThatHasGoneBack(t *testing.T) {
	var line timeline
	store, now := &fakeStore{history: 1, applied: make([]time.Time, 9)}, time.Now()
	line.step(t.Context(), store, now)
	require.Equal(t, token.Point{History: 1, Revision: 9}, line.step(t.Context(), store, now.Add(MaxLag)))
	store = &fakeStore{history: 2}
	require.Zero(t, line.step(t.Context(), store, now.Add(MaxLag+lagStep)).Revision)
}

func TestAGatewayThatWasPausedAsksTheStoreWhatItMissed(t *testing.T) {
	var line timeline
	store, now := &fakeStore{history: 1, applied: make([]time.Time, 3)}, time.Now()
	line.step(t.Context(), store, now)
	store.applied = append(store.applied, now.Add(time.Second), now.Add(2*MaxLag))
	require.EqualValues(t, 4, line.step(t.Context(), store, now.Add(2*MaxLag)).Revision)
}

// A stallingStore holds up its caller once, as a pause of the gateway would.
type stallingStore struct {
	*fakeStore
	stall chan time.Duration
}

func (s stallingStore) LastChangeAt(ctx context.Context, at time.Time) (*wire.Point, error) {
	select {
	case pause := <-s.stall:
		time.Sleep(pause)
	default:
	}
	return s.fakeStore.LastChangeAt(ctx, at)
}

func TestTheFirstSearchAfterAPauseGoesByANewReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Index
		store := stallingStore{&fakeStore{history: 1}, make(chan time.Duration, 1)}
		go x.WatchLag(t.Context(), [2]Store{store, store})
		time.Sleep(time.Second)
		store.stall <- 2 * MaxLag
		time.Sleep(time.Second)
		store.write()
		time.Sleep(2*MaxLag - 2*time.Second)
		require.Equal(t, token.Pair{{History: 1, Revision: 1}, {History: 1, Revision: 1}}, x.overdue(t.Context()))
	})
}

// A restartedStore can't say when it applied anything.
type restartedStore struct{ *fakeStore }

func (restartedStore) LastChangeAt(context.Context, time.Time) (*wire.Point, error) { return nil, nil }

func TestAWriteOfUnknownAgeIsDue(t *testing.T) {
	runScript(t, 1, 1, func(s *script) {
		ctx, stop := context.WithCancel(s.t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer stop()
		store := restartedStore{&fakeStore{history: 1}}
		isCompleteAt := func(revision uint64) bool {
			change(s.nodes[0], func(n *fakeNode) { n.revision = revision })
			time.Sleep(time.Second)
			found, _ := s.search(Caller{}, 10)
			return found.Complete(NoMinScore)
		}
		store.write()
		store.write()
		watching.Go(func() { s.WatchLag(ctx, [2]Store{store, store}) })
		require.False(s.t, isCompleteAt(1))
		store.write()
		require.True(s.t, isCompleteAt(2), "the gateway has seen for itself that the last write is young")
	})
}

// A distantStore is a restartedStore as a gateway last heard it.
type distantStore struct {
	restartedStore
	silence time.Duration
}

func (d distantStore) Silence() time.Duration { return d.silence }

// The twin knows the true age of each write.
func TestNoOldWriteIsMissedByAGatewayThatWasAway(t *testing.T) {
	for seed := range uint64(40) {
		var line timeline
		var written []time.Time
		random, now := rand.New(rand.NewPCG(seed, 3)), time.Now()
		var shown int
		heard, backAt, isPaused := now, now, false
		for range 2000 {
			if now = now.Add(lagStep); random.IntN(20) == 0 {
				written = append(written, now)
			}
			if now.After(backAt) && random.IntN(200) == 0 {
				backAt, isPaused = now.Add(time.Duration(random.Int64N(int64(2*MaxLag)))), random.IntN(2) == 0
			}
			isAway := now.Before(backAt)
			if !isAway {
				shown, heard = len(written), now
			} else if isPaused {
				continue
			}
			store := distantStore{restartedStore{&fakeStore{history: 1, applied: make([]time.Time, shown)}}, now.Sub(heard)}
			due := int(line.step(t.Context(), store, now).Revision)
			if !isAway && due < len(written) {
				require.LessOrEqual(t, now.Sub(written[due]), MaxLag+readingLife, seed)
			}
			if now.Sub(backAt) > MaxLag && due > 0 {
				require.GreaterOrEqual(t, now.Sub(written[due-1]), MaxLag-lagStep, seed)
			}
		}
	}
}

// A cutStore has been silent for as long as it has been cut off.
type cutStore struct {
	restartedStore
	cutAt *atomic.Pointer[time.Time]
}

func (c cutStore) Silence() time.Duration {
	return time.Since(*cmp.Or(c.cutAt.Load(), new(time.Now())))
}

func TestOnlyTheFirstSearchesAfterALongSilenceWaitForAReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x Index
		store := cutStore{restartedStore{&fakeStore{history: 1}}, new(atomic.Pointer[time.Time])}
		go x.WatchLag(t.Context(), [2]Store{store, store})
		time.Sleep(time.Second + lagStep/2)
		store.cutAt.Store(new(time.Now()))
		for range 10 {
			time.Sleep(MaxLag / 5)
			began := time.Now()
			x.overdue(t.Context())
			require.Zero(t, time.Since(began))
		}
		store.write()
		store.cutAt.Store(nil)
		require.EqualValues(t, 1, x.overdue(t.Context())[0].Revision)
	})
}

func TestANewGatewayGivesReplicasAMomentForWritesOfUnknownAge(t *testing.T) {
	for _, lag := range []time.Duration{2 * lagStep, 2 * firstSightGrace} {
		runScript(t, 1, 1, func(s *script) {
			ctx, stop := context.WithCancel(s.t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			store, began := restartedStore{&fakeStore{history: 1, applied: make([]time.Time, 9)}}, time.Now()
			change(s.nodes[0], func(n *fakeNode) { n.revision = 8 })
			running.Go(func() { s.WatchLag(ctx, [2]Store{store, store}) })
			running.Go(func() {
				time.Sleep(lag)
				change(s.nodes[0], func(n *fakeNode) { n.revision = 9 })
			})
			synctest.Wait()
			s.AwaitDue(ctx, s.layout)
			found, _ := s.search(Caller{}, 10)
			require.Equal(s.t, lag < firstSightGrace, found.Complete(NoMinScore))
			require.Less(s.t, time.Since(began), min(lag, firstSightGrace)+2*lagStep)

			began = time.Now()
			s.AwaitDue(ctx, s.layout)
			require.Zero(s.t, time.Since(began), "no later search waits")
		})
	}
}
