package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// sleepingPool has two cores, and searches that sleep for as many microseconds as their Time says.
func sleepingPool(t *testing.T) *pool {
	const step = 200 * time.Microsecond
	p := newPool(2, 4, func(own *turn) func(*call) {
		return func(c *call) {
			var req wire.ShardSearchRequest
			err := req.UnmarshalVT(c.body)
			for left := time.Duration(req.Time) * time.Microsecond; left > 0 && err == nil; left -= step {
				time.Sleep(min(left, step))
				if left > step && req.Keywords != nil && !own.Yield() {
					err = own.err()
				}
			}
			c.replyWithLoad(nil, err)
		}
	}, errors.New("overload"))
	t.Cleanup(p.stop)
	return p
}

// timeSearch returns how long a search by words took from its arrival.
func timeSearch(ctx context.Context, p *pool, user string, cost time.Duration) (time.Duration, error) {
	return timeCall(ctx, p, &wire.ShardSearchRequest{Time: cost.Microseconds(), Keywords: &wire.Keywords{}}, user)
}

func timeCall(ctx context.Context, p *pool, req *wire.ShardSearchRequest, user string) (time.Duration, error) {
	head, _ := (&wire.ShardSearchRequest{Caller: "portal", User: user}).MarshalVT()
	rest, _ := req.MarshalVT()
	began, answered := time.Now(), make(chan error, 1)
	p.admit(ctx, append(head, rest...), func(_ []byte, err error) { answered <- err })
	err := <-answered
	return time.Since(began), err
}

func TestAShortSearchWaitsForOneTurnAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := sleepingPool(t)
		for i := range 6 {
			go func() { _, _ = timeSearch(t.Context(), p, fmt.Sprint("auditor", i), time.Second) }()
		}
		for range 50 {
			time.Sleep(7300 * time.Microsecond)
			took, err := timeSearch(t.Context(), p, "ana", turnLength/2)
			require.NoError(t, err)
			require.LessOrEqual(t, took, 2*turnLength)
		}
	})
}

// The costs are those of typed searches on a large shard, which keep two cores half busy.
func TestEveryKindOfSearchIsQuickBesideAFloodOfCostlyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, random := sleepingPool(t), rand.New(rand.NewPCG(1, 2))
		var searches sync.WaitGroup
		var mu sync.Mutex
		times := map[time.Duration][]time.Duration{}
		for i := range 5000 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Millisecond)))
			cost := 500 * time.Microsecond
			if random.IntN(20) == 0 {
				cost = 10 * time.Millisecond
			}
			searches.Go(func() {
				took, err := timeSearch(t.Context(), p, fmt.Sprint(i), cost)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					times[cost] = append(times[cost], took)
				}
			})
			if i%100 == 0 {
				go func() { _, _ = timeSearch(t.Context(), p, "paster", 200*time.Millisecond) }()
			}
		}
		searches.Wait()
		short, long := times[500*time.Microsecond], times[10*time.Millisecond]
		require.Len(t, slices.Concat(short, long), 5000)
		require.Less(t, slices.Max(short), 6*time.Millisecond)
		require.Less(t, slices.Max(long), 50*time.Millisecond)
	})
}

func TestMoreSearchesRunToClearABacklog(t *testing.T) {
	for calls, want := range map[int]int{2 + backlog: 2, 2 + backlog + 1: 3, 100: 4} {
		synctest.Test(t, func(t *testing.T) {
			p := sleepingPool(t)
			for range calls {
				go func() { _, _ = timeCall(t.Context(), p, &wire.ShardSearchRequest{Time: 10_000}, "ana") }()
			}
			synctest.Wait()
			p.mu.Lock()
			defer p.mu.Unlock()
			require.Equal(t, want, p.running)
		})
	}
}

func TestASearchThatNobodyWaitsForStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := sleepingPool(t)
		for _, patience := range []time.Duration{0, 5 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			took, err := timeSearch(ctx, p, "ana", time.Second)
			cancel()
			require.Equal(t, errAbandoned, err)
			require.InDelta(t, patience, took, float64(patience/10))
		}
	})
}

func TestAPausedSearchThatNobodyWaitsForStopsAtItsNextTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others, patience = 6, 20 * time.Millisecond
		p := sleepingPool(t)
		for i := range others {
			go func() { _, _ = timeSearch(t.Context(), p, fmt.Sprint("auditor", i), time.Second) }()
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		took, err := timeSearch(ctx, p, "ana", time.Second)
		require.Equal(t, errAbandoned, err)
		require.LessOrEqual(t, took, patience+others*turnLength)
	})
}

func TestEverySearchOfAFloodIsAnsweredOrRefusedAsOverload(t *testing.T) {
	const queueSize = 2 * placesPerCore
	synctest.Test(t, func(t *testing.T) {
		p, answers := sleepingPool(t), make(chan error, queueSize)
		body, _ := (&wire.ShardSearchRequest{Time: 100}).MarshalVT()
		shed := 0
		for range queueSize {
			if !p.admit(t.Context(), body, func(_ []byte, err error) { answers <- err }) {
				require.Equal(t, p.overload, <-answers, "at once")
				shed++
			}
		}
		require.InDelta(t, queueSize/5, queueSize-shed, 10, "one user has a quarter as many places as are left free")
		for range queueSize - shed {
			require.NoError(t, <-answers)
		}
	})
}

func TestAReplySaysHowLongItsSearchWorkedAndNotHowLongItWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 5 * time.Millisecond
		p, replies := sleepingPool(t), make(chan []byte, 8)
		body, _ := (&wire.ShardSearchRequest{Time: cost.Microseconds(), Keywords: &wire.Keywords{}}).MarshalVT()
		for range cap(replies) {
			p.admit(t.Context(), body, func(resp []byte, _ error) { replies <- resp })
		}
		for range cap(replies) {
			var resp wire.ShardSearchResponse
			require.NoError(t, resp.UnmarshalVT(<-replies))
			require.EqualValues(t, cost.Microseconds(), resp.WorkedMicros)
		}
	})
}

func TestRepliesRepeatForAMomentThatTheirCredentialIsPressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, replies := sleepingPool(t), make(chan []byte, 1)
		hearsPressed := func(credential string, pressed bool) bool {
			body, _ := (&wire.ShardSearchRequest{Caller: credential, User: "ana", Pressed: pressed}).MarshalVT()
			p.admit(t.Context(), body, func(resp []byte, _ error) { replies <- resp })
			var resp wire.ShardSearchResponse
			require.NoError(t, resp.UnmarshalVT(<-replies))
			return resp.Pressed
		}
		require.False(t, hearsPressed("portal", false))
		require.True(t, hearsPressed("portal", true))
		require.True(t, hearsPressed("portal", false))
		require.False(t, hearsPressed("other", false))
		time.Sleep(pressedFor)
		require.False(t, hearsPressed("portal", false))
	})
}
