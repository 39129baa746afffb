package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func laneOn(threads int) *Lane {
	return NewLane(Limits{Open: 1 << 20, Processors: NewProcessors(threads)})
}

func requestIn(t *testing.T, lane *Lane, caller string) (context.Context, *Ticket) {
	ticket, err := lane.Open(caller)
	require.NoError(t, err)
	return context.WithValue(t.Context(), TicketKey{}, ticket), ticket
}

// computeFor stands for work that keeps its processor for some time.
func computeFor(ctx context.Context, size int, d time.Duration) error {
	return Compute(ctx, size, func(context.Context) error {
		time.Sleep(d)
		return nil
	})
}

// Work of any length pauses, nests and is given up, while somebody searches.
func TestWritesLeaveHalfOfTheProcessors(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const threads = 8
			lane := laneOn(threads)
			p := lane.limits.Processors
			var computing, most atomic.Int64
			var work func(ctx context.Context, r *rand.Rand, depth int)
			work = func(ctx context.Context, r *rand.Rand, depth int) {
				ctx, cancel := context.WithTimeout(ctx, time.Duration(r.IntN(5000))*time.Millisecond)
				defer cancel()
				_ = Compute(ctx, r.IntN(longWork*5/4), func(ctx context.Context) error {
					for range 3 {
						p.noteSearch()
						most.Store(max(most.Load(), computing.Add(1)))
						time.Sleep(time.Duration(r.IntN(20)) * time.Millisecond)
						computing.Add(-1)
						if depth < 2 && r.IntN(3) == 0 {
							work(ctx, r, depth+1)
						} else {
							resume := Pause(ctx)
							time.Sleep(time.Duration(r.IntN(100)) * time.Millisecond)
							resume(r.IntN(longWork / 4))
						}
					}
					return nil
				})
			}
			_, search := requestIn(t, lane, "reader")
			search.MarkSearch()
			var writers sync.WaitGroup
			for i := range uint64(200) {
				ctx, _ := requestIn(t, lane, fmt.Sprint("writer", i%3))
				writers.Go(func() { work(ctx, rand.New(rand.NewPCG(seed, i)), 0) })
			}
			writers.Wait()
			require.EqualValues(t, threads/2, most.Load())
			require.Zero(t, p.held+p.heldLong+len(p.queues))
		})
	}
}

func TestWritesHaveAllProcessorsButOneWhileNobodySearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := requestIn(t, laneOn(8), "writer")
		began := time.Now()
		var writers sync.WaitGroup
		for range 14 {
			writers.Go(func() { _ = computeFor(ctx, 1, time.Second) })
		}
		writers.Wait()
		require.Equal(t, 2*time.Second, time.Since(began))
	})
}

func TestOtherWorkPassesAFlood(t *testing.T) {
	for name, c := range map[string]struct {
		size     int
		caller   string
		mayAwait time.Duration
	}{
		"of another caller":    {1, "other", 2 * time.Second},
		"of long documents":    {longWork, "flood", 0},
		"that waits for nodes": {-1, "flood", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lane := laneOn(1)
				flood, _ := requestIn(t, lane, "flood")
				var writers sync.WaitGroup
				for range 100 {
					writers.Go(func() {
						_ = Compute(flood, c.size, func(ctx context.Context) error {
							if c.size < 0 {
								defer Pause(ctx)(0)
							}
							time.Sleep(time.Second)
							return nil
						})
					})
				}
				synctest.Wait()
				ctx, _ := requestIn(t, lane, c.caller)
				began := time.Now()
				require.NoError(t, computeFor(ctx, 1, 0))
				require.LessOrEqual(t, time.Since(began), c.mayAwait)
				writers.Wait()
			})
		})
	}
}
