package admission

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A batching cluster answers more the more it is given at once, as real nodes do: 1,000 a second with 256 at work, and
// three quarters of that with 45.
type batching struct {
	t        *testing.T
	random   *rand.Rand
	lanes    []*Lane
	requests sync.WaitGroup
	working  atomic.Int64
	pressed  atomic.Int64
	// trail is how long an answer then waits for its gateway's disk.
	trail time.Duration
	// disguise is the share of each wait that passes for the bare round trip, as that of a link's standing queue does.
	disguise float64
}

const batchingCapacity = 1000

func simulateBatching(t *testing.T, run func(*testing.T, *batching)) {
	for _, lanes := range []int{1, 3, 6} {
		eachSeed(t, fmt.Sprint(lanes, " lanes"), func(t *testing.T, random *rand.Rand) {
			b := &batching{t: t, random: random}
			for range lanes {
				b.lanes = append(b.lanes, NewLane(Limits{Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048}))
			}
			defer b.requests.Wait()
			run(t, b)
		})
	}
}

func (b *batching) offer(load, seconds float64) *tally {
	into := new(tally)
	for i := range int(load * seconds * batchingCapacity) {
		b.requests.Go(func() { b.request(b.lanes[i%len(b.lanes)], into) })
		time.Sleep(time.Duration(b.random.ExpFloat64() * float64(time.Second) / batchingCapacity / load))
	}
	return into
}

func (b *batching) request(lane *Lane, into *tally) {
	began, ticket := time.Now(), mustOpen(b.t, lane, "app")
	defer ticket.Close()
	if ticket.Screen() != nil || ticket.Begin(b.t.Context(), 1) != nil {
		into.refused.Add(1)
		return
	}
	if ticket.IsPressed() {
		b.pressed.Store(time.Now().UnixNano())
	}
	isPressed := time.Since(time.Unix(0, b.pressed.Load())) < 100*time.Millisecond
	working := float64(b.working.Add(1))
	took := time.Duration(max(18+0.93*working, working) * float64(time.Millisecond))
	time.Sleep(took)
	b.working.Add(-1)
	ticket.NoteRound(Round{Queueing: time.Duration((1 - b.disguise) * float64(took)), Timed: true, Pressed: isPressed})
	ticket.End()
	if time.Sleep(b.trail); time.Since(began) <= time.Second {
		into.inSecond.Add(1)
	}
}

func TestASlightOverloadRefusesAboutItsExcess(t *testing.T) {
	for name, before := range map[string]float64{"from a light load": 0.6, "after a burst": 3} {
		t.Run(name, func(t *testing.T) {
			simulateBatching(t, func(t *testing.T, b *batching) {
				b.offer(0.6, 3)
				b.offer(before, 5)
				b.offer(1.1, 25)
				during := b.offer(1.1, 10)
				b.offer(0.6, 3)
				after := b.offer(0.6, 2)
				b.requests.Wait()
				require.Less(t, during.refused.Load(), int64(0.15*1.1*10*batchingCapacity))
				require.Zero(t, after.refused.Load())
			})
		})
	}
}

// No answer can be quick, since the disk alone takes 80 ms. So a short queue is worth none of the rate.
func TestABurstBesideASlowDiskKeepsItsRate(t *testing.T) {
	simulateBatching(t, func(t *testing.T, b *batching) {
		b.trail = 80 * time.Millisecond
		b.offer(0.6, 3)
		during := b.offer(3, 10)
		b.requests.Wait()
		require.Greater(t, during.inSecond.Load(), int64(0.9*10*batchingCapacity))
	})
}

func TestAStandingQueueDoesNotWidenItsOwnWindow(t *testing.T) {
	simulateBatching(t, func(t *testing.T, b *batching) {
		b.disguise = 0.6
		b.offer(0.6, 3)
		b.offer(1.2, 20)
		require.Less(t, b.working.Load(), int64(1.1*batchingCapacity), "what is at work takes over a second")
	})
}
