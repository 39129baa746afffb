package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A cluster answers a request after a delay that no load changes, and a turn at one of a few servers.
type cluster struct {
	lane    *Lane
	servers chan struct{}
	delay   time.Duration

	mu       sync.Mutex
	answered []time.Duration
	refused  int
}

// Its servers hold this many requests a second.
const capacity = 2000

func newCluster(t *testing.T, delay time.Duration) *cluster {
	lane := NewLane(Limits{Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048})
	t.Cleanup(func() { time.Sleep(5 * time.Second) }) // for the last requests to end
	return &cluster{lane: lane, servers: make(chan struct{}, capacity/1000), delay: delay}
}

func (c *cluster) request(ctx context.Context) {
	began := time.Now()
	ticket, err := c.lane.Open("app")
	if err == nil {
		defer ticket.Close()
		err = ticket.Begin(ctx, 1)
	}
	if err == nil {
		time.Sleep(c.delay)
		arrived := time.Now()
		c.servers <- struct{}{}
		ticket.NoteRound(Round{Queueing: time.Since(arrived), Timed: true})
		time.Sleep(time.Millisecond)
		<-c.servers
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.refused++
	} else {
		c.answered = append(c.answered, time.Since(began))
	}
}

// offer sends requests at a rate for some seconds, and returns what came of those that ended meanwhile.
func (c *cluster) offer(ctx context.Context, rate, seconds int) (answered []time.Duration, refused int) {
	for range rate * seconds {
		go c.request(ctx)
		time.Sleep(time.Second / time.Duration(rate))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	answered, refused, c.answered, c.refused = c.answered, c.refused, nil, 0
	slices.Sort(answered)
	return answered, refused
}

func TestThreeTimesTooMuchLoadLeavesTheAnswersQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4*time.Millisecond)
		c.offer(t.Context(), 3*capacity, 4)
		answered, _ := c.offer(t.Context(), 3*capacity, 2)
		quick, _ := slices.BinarySearch(answered, 80*time.Millisecond)
		require.Greater(t, quick, 2*capacity*9/10)

		c.offer(t.Context(), capacity/2, 3)
		answered, refused := c.offer(t.Context(), capacity/2, 1)
		require.Zero(t, refused, "it recovers")
		require.Less(t, slices.Max(answered), 10*time.Millisecond)
	})
}

func TestABurstWaitsInOrderAndIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4*time.Millisecond)
		for range 1500 {
			go c.request(t.Context())
		}
		answered, refused := c.offer(t.Context(), capacity/2, 3)
		require.Zero(t, refused)
		require.Less(t, slices.Max(answered), time.Second)
	})
}

func TestRequestsThatAreSlowByThemselvesKeepTheirRateInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 150*time.Millisecond)
		_, refused := c.offer(t.Context(), capacity*9/10, 2)
		require.Zero(t, refused)

		c.offer(t.Context(), 2*capacity, 4)
		answered, _ := c.offer(t.Context(), 2*capacity, 4)
		require.Greater(t, len(answered), 4*capacity*7/10)
	})
}

func TestALargeRequestTakesItsTurnInAnotherLane(t *testing.T) {
	small := NewLane(Limits{Open: 8, Busy: 8, Cost: 8, Share: 1})
	large := NewLane(Limits{Open: 8, Busy: 8, Cost: 100, Share: 50})
	first := mustOpen(t, small, "app")
	require.NoError(t, first.Begin(t.Context(), 1))
	require.NoError(t, first.BeginIn(t.Context(), large, 50))

	second := mustOpen(t, small, "app")
	require.NoError(t, second.Begin(t.Context(), 1), "the large one holds no place among the small")
	require.Error(t, second.BeginIn(t.Context(), large, 50))
	first.End()
	require.NoError(t, second.BeginIn(t.Context(), large, 50))

	first.Close()
	second.Close()
	require.Zero(t, small.used)
	require.Zero(t, large.used)
}

// This cluster answers 500 requests a second, in order. Their costs vary, and a few take 50 ms.
func TestAnOverloadOfCostlyRequestsLeavesTheAnswersQuick(t *testing.T) {
	const rate, warmup, timed = 500, 6, 10
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			lane := NewLane(Limits{Open: 8192, Busy: 256, Cost: 256, Share: 8192, Timeout: time.Second, Backlog: 2048})
			random := rand.New(rand.NewPCG(seed, 0))
			var requests sync.WaitGroup
			var mu sync.Mutex
			idleAt, quick := time.Now(), 0
			for n := range 3 * rate * (warmup + timed) {
				requests.Go(func() {
					began := time.Now()
					ticket, err := lane.Open("app")
					if err != nil {
						return
					}
					defer ticket.Close()
					if ticket.Begin(t.Context(), 1) != nil {
						return
					}
					mu.Lock()
					ticket.NoteRound(Round{Queueing: time.Until(idleAt), Timed: true})
					takes := max(0, time.Until(idleAt)) + time.Duration(random.ExpFloat64()*0.8*float64(time.Second/rate))
					if random.IntN(rate/4) == 0 {
						takes += 50 * time.Millisecond
					}
					if idleAt = time.Now().Add(takes); n >= 3*rate*warmup && idleAt.Sub(began) < 150*time.Millisecond {
						quick++
					}
					mu.Unlock()
					time.Sleep(takes)
				})
				time.Sleep(time.Second / (3 * rate))
			}
			requests.Wait()
			require.Greater(t, quick, rate*timed*8/10, "seed %d", seed)
		})
	}
}

func TestCallersWhoWaitForTheirAnswersAreNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4*time.Millisecond)
		var callers sync.WaitGroup
		for range capacity / 2 {
			callers.Go(func() {
				for range 8 {
					c.request(t.Context())
				}
			})
		}
		callers.Wait()
		require.Zero(t, c.refused)
	})
}

// Four users flood a cluster whose queue is not fair, as a kernel's is not. The others ask for a third of what it holds.
func TestAUsersFloodCausesNoOtherUsersRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, seconds = 300, 10
		reads := NewLane(Limits{Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048})
		users := NewLane(Limits{Open: 8192, Busy: 8192, Cost: 8192, Share: 64, Timeout: 2 * time.Second})
		server := make(chan struct{}, 1)
		search := func(user string) bool {
			ticket := mustOpen(t, reads, "app")
			defer ticket.Close()
			if ticket.AwaitUser(t.Context(), users, user, 1) != nil || ticket.Begin(t.Context(), 1) != nil {
				return false
			}
			arrived := time.Now()
			server <- struct{}{}
			ticket.NoteRound(Round{Queueing: time.Since(arrived), Timed: true})
			time.Sleep(time.Second / rate)
			<-server
			return true
		}
		var searches sync.WaitGroup
		var inTime, refused atomic.Int64
		for i := range 3 * rate * seconds {
			searches.Go(func() {
				if began := time.Now(); i%9 > 0 {
					search(fmt.Sprint("flood", i%4))
				} else if !search(fmt.Sprint("user", i)) {
					refused.Add(1)
				} else if time.Since(began) <= 80*time.Millisecond {
					inTime.Add(1)
				}
			})
			time.Sleep(time.Second / (3 * rate))
		}
		searches.Wait()
		require.Zero(t, refused.Load())
		require.Greater(t, inTime.Load(), int64(rate/3*seconds*9/10))
	})
}

// The index serves a light caller first, so only the flood's searches queue there.
func TestOneCallersQueueingNarrowsNoOtherCallersWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(Limits{Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048})
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
		defer stop()
		var all sync.WaitGroup
		all.Go(func() { Regulate(ctx, lane) })
		server := make(chan struct{}, 1)
		var heldUp atomic.Int64
		for i := 0; ctx.Err() == nil; i++ {
			all.Go(func() {
				ticket, began := mustOpen(t, lane, []string{"app", "flood", "flood"}[i%3]), time.Now()
				defer ticket.Close()
				if ticket.Begin(t.Context(), 1) != nil {
					return
				}
				arrived := time.Now()
				if ticket.Caller() == "app" {
					heldUp.Add(int64(arrived.Sub(began)))
					ticket.NoteRound(Round{Queueing: 0, Timed: true})
					time.Sleep(30 * time.Millisecond)
					return
				}
				server <- struct{}{}
				ticket.NoteRound(Round{Queueing: time.Since(arrived), Timed: true})
				time.Sleep(2 * time.Millisecond)
				<-server
			})
			time.Sleep(time.Second / 1500)
		}
		all.Wait()
		require.Zero(t, heldUp.Load())
	})
}
