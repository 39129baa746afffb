package admission

import (
	"flag"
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

// A network is a seeded model of a cluster behind one or more lanes. Requests arrive at random. Each waits for one of
// eight servers, holds it for a random time, and then takes a further delay that no load changes.
type network struct {
	t        *testing.T
	lanes    []*Lane
	capacity int
	requests sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	// knownDelay is the part of delay that the gateway knows as the bare round trip.
	delay, knownDelay time.Duration
	// hiccups is the share of requests that a host delays further, by 30 ms on average.
	hiccups float64
	// pressed is when a request last said that its caller was.
	pressed time.Time
	freeAt  [8]time.Time
}

// An outcome counts what became of the requests of one call of offer. It is whole once they have all ended.
type outcome struct {
	answered, inSecond, inTime, held, madeLate, refused int
	// tooLong counts those that would be late on an idle cluster too.
	tooLong int
	byLane  map[*Lane]int
}

// add counts a request that took so long, of which it was held for some time by its lane.
func (o *outcome) add(took, held time.Duration, err error) {
	if err != nil {
		o.refused++
		return
	}
	o.answered++
	if held > 0 {
		o.held++
	}
	if took <= time.Second {
		o.inSecond++
	}
	if took <= 80*time.Millisecond {
		o.inTime++
	} else if took-held <= 80*time.Millisecond {
		o.madeLate++
	}
}

var seeds = flag.Uint64("seeds", 2, "how many seeds each model of a cluster runs with")

func simulate(t *testing.T, lanes, capacity int, delay time.Duration, run func(*testing.T, *network)) {
	eachSeed(t, fmt.Sprintf("%d lanes, %d a second, %v", lanes, capacity, delay), func(t *testing.T, random *rand.Rand) {
		n := &network{t: t, capacity: capacity, delay: delay, knownDelay: delay, random: random}
		for range lanes {
			n.lanes = append(n.lanes, NewLane(Limits{Open: 8192, Busy: 512, Cost: 512, Share: 8192, Timeout: 2 * time.Second, Backlog: 2048}))
		}
		run(t, n)
	})
}

// offer sends a multiple of the capacity for so many seconds.
func (n *network) offer(load, seconds float64) *outcome {
	o, gap := &outcome{byLane: map[*Lane]int{}}, float64(time.Second)/float64(n.capacity)
	for range int(load * seconds * float64(n.capacity)) {
		lane := n.lanes[n.random.IntN(len(n.lanes))]
		service := time.Duration(n.random.ExpFloat64() * gap * float64(len(n.freeAt)))
		delay := time.Duration((0.75 + n.random.Float64()/2) * float64(n.delay))
		if n.hiccups > 0 && n.random.Float64() < n.hiccups {
			delay += time.Duration(n.random.ExpFloat64() * float64(30*time.Millisecond))
		}
		n.requests.Go(func() { n.request(lane, service, delay, o) })
		time.Sleep(time.Duration(n.random.ExpFloat64() * gap / load))
	}
	return o
}

func (n *network) request(lane *Lane, service, delay time.Duration, o *outcome) {
	began := time.Now()
	ticket, err := lane.Open("app")
	if err == nil {
		defer ticket.Close()
		err = ticket.Begin(n.t.Context(), 1)
	}
	n.mu.Lock()
	if err != nil {
		o.refused++
		n.mu.Unlock()
		return
	}
	slices.SortFunc(n.freeAt[:], time.Time.Compare)
	if ticket.IsPressed() {
		n.pressed = time.Now()
	}
	pressed := time.Since(n.pressed) < 100*time.Millisecond
	unexplained := max(0, delay-n.knownDelay)
	served := max(0, time.Until(n.freeAt[0])) + service
	n.freeAt[0] = time.Now().Add(served)
	o.byLane[lane]++
	if service+delay > 80*time.Millisecond {
		o.tooLong++
	}
	o.add(time.Since(began)+served+delay, time.Since(began), nil)
	n.mu.Unlock()
	time.Sleep(served + delay)
	ticket.NoteRound(Round{Queueing: served - service + unexplained, Timed: true, Pressed: pressed})
}

// stall stops the servers for a time.
func (n *network) stall(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.freeAt {
		n.freeAt[i] = time.Now().Add(d)
	}
}

// shareOfCapacity waits for all requests, and returns a count as a share of what the servers can do in so many seconds.
func (n *network) shareOfCapacity(count *int, seconds int) float64 {
	n.requests.Wait()
	share := float64(*count) / float64(seconds*n.capacity)
	n.t.Logf("%.2f of capacity", share)
	return share
}

func TestAnOverloadedClusterAnswersMostOfItsCapacityInTime(t *testing.T) {
	for _, c := range []struct{ lanes, capacity, delay int }{{1, 1000, 2}, {1, 3000, 25}, {1, 2000, 40}, {6, 3000, 25}} {
		simulate(t, c.lanes, c.capacity, time.Duration(c.delay)*time.Millisecond, func(t *testing.T, n *network) {
			n.offer(0.5, 1)
			n.offer(3, 3)
			during := n.offer(3, 10)
			n.offer(0.7, 0.5)
			after := n.offer(0.7, 3)
			require.Greater(t, n.shareOfCapacity(&during.inTime, 10), 0.8)
			require.Greater(t, n.shareOfCapacity(&during.inSecond, 10), 0.9)
			require.Zero(t, after.refused)
		})
	}
}

func TestARateThatSwingsDoesNotExcuseSlowAnswers(t *testing.T) {
	simulate(t, 1, 2000, 5*time.Millisecond, func(t *testing.T, n *network) {
		var outcomes []*outcome
		for i := range 40 {
			n.capacity = []int{2600, 1500, 2200, 1700}[i%4]
			outcomes = append(outcomes, n.offer(6000/float64(n.capacity), 0.2))
		}
		n.requests.Wait()
		inTime := 0
		for _, o := range outcomes[20:] {
			inTime += o.inTime
		}
		require.Greater(t, inTime, 4*2000*7/10)
	})
}

func TestAnOverloadThatCreepsUpIsFoundToBeAQueue(t *testing.T) {
	for _, lanes := range []int{1, 3} {
		simulate(t, lanes, 2000, 5*time.Millisecond, func(t *testing.T, n *network) {
			n.offer(1.03, 15)
			n.offer(2, 5)
			during := n.offer(2, 6)
			require.Greater(t, n.shareOfCapacity(&during.inTime, 6), 0.85)
		})
	}
}

func TestNothingIsRefusedAfterAStallForADelayThatIsNoQueue(t *testing.T) {
	for _, delay := range []int{25, 45, 90} {
		simulate(t, 1, 2000, time.Duration(delay)*time.Millisecond, func(t *testing.T, n *network) {
			n.offer(0.7, 2)
			n.stall(2 * time.Second)
			n.offer(0.7, 3)
			after := n.offer(0.7, 6)
			n.shareOfCapacity(&after.answered, 6)
			require.Zero(t, after.refused)
		})
	}
}

func TestADelayThatBeginsDuringAnOverloadIsSoonTakenForWhatItIs(t *testing.T) {
	simulate(t, 1, 2000, 5*time.Millisecond, func(t *testing.T, n *network) {
		n.offer(3, 4)
		n.delay = 90 * time.Millisecond
		n.offer(0.7, 6)
		after := n.offer(0.7, 4)
		n.shareOfCapacity(&after.answered, 4)
		require.Zero(t, after.refused)
	})
}

// Hosts that lose time to other tenants are quick at one moment and slow at the next, whatever the load.
func TestADelayThatComesAndGoesIsNoQueueEither(t *testing.T) {
	simulate(t, 1, 2000, 0, func(t *testing.T, n *network) {
		var outcomes []*outcome
		for i := range 75 {
			if n.delay = 90 * time.Millisecond; i%12 == 0 {
				n.delay = 10 * time.Millisecond
			}
			outcomes = append(outcomes, n.offer(2, 0.2))
		}
		n.requests.Wait()
		answered := 0
		for _, o := range outcomes[25:] {
			answered += o.answered
		}
		require.Greater(t, n.shareOfCapacity(&answered, 10), 0.5)
	})
}

// The scheduler moves one run's share by some hundredths, whatever its seed, so the mean has the closer bound.
func TestGatewaysComeToLikePartsAndRecoverWithinASecond(t *testing.T) {
	const repeats = 4
	shares := make(chan float64, repeats**seeds)
	t.Run("each", func(t *testing.T) {
		for range repeats {
			simulate(t, 6, 1000, 5*time.Millisecond, func(t *testing.T, n *network) {
				all := n.lanes
				n.lanes = all[2:] // two join later
				n.offer(3, 2)
				n.lanes = all
				n.offer(3, 4)
				during := n.offer(3, 4)
				n.offer(0.7, 1)
				after := n.offer(0.7, 2)
				share := n.shareOfCapacity(&during.inTime, 4)
				require.Greater(t, share, 0.78)
				shares <- share
				require.Greater(t, n.shareOfCapacity(&during.inSecond, 4), 0.9)
				for _, lane := range all {
					require.InEpsilon(t, during.answered/len(all), during.byLane[lane], 0.4)
				}
				require.Zero(t, after.refused)
				require.Zero(t, after.madeLate)
				require.Equal(t, after.answered-after.tooLong, after.inTime)
			})
		}
	})
	close(shares)
	mean := 0.0
	for share := range shares {
		mean += share / float64(cap(shares))
	}
	require.Greater(t, mean, 0.8)
}

func TestNoisyHostsCauseNoRefusal(t *testing.T) {
	for _, load := range []float64{0.4, 0.7} {
		simulate(t, 6, 1000, 15*time.Millisecond, func(t *testing.T, n *network) {
			n.knownDelay, n.hiccups = time.Millisecond, 0.3
			var outcomes []*outcome
			for i := range 12 {
				n.stall(time.Duration(i%4) * 80 * time.Millisecond)
				outcomes = append(outcomes, n.offer(load, 1))
			}
			n.requests.Wait()
			for _, o := range outcomes {
				require.Zero(t, o.refused)
			}
		})
	}
}

func TestADelayThatIsNoQueueCausesNoRefusal(t *testing.T) {
	for _, delay := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
		simulate(t, 3, 1000, 0, func(t *testing.T, n *network) {
			before := n.offer(0.7, 1)
			n.delay = delay
			after := n.offer(0.7, 8)
			n.requests.Wait()
			require.Zero(t, before.refused+after.refused)
		})
	}
}

func TestNoiseThatWasThereBeforeAnOverloadCostsNoRate(t *testing.T) {
	simulate(t, 3, 1000, 50*time.Millisecond, func(t *testing.T, n *network) {
		n.knownDelay = 22 * time.Millisecond
		n.offer(0.5, 10)
		n.offer(3, 1)
		during := n.offer(3, 4)
		require.Greater(t, n.shareOfCapacity(&during.answered, 4), 0.9)
	})
}

// Nodes work in batches, so this cluster answers more the more it is given at once: 1,000 a second at most, and half of
// that with 50 at work.
func TestShortQueuesAreNotBoughtWithMostOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(Limits{Open: 8192, Busy: 512, Cost: 512, Share: 8192, Timeout: 2 * time.Second, Backlog: 2048})
		var working, answered atomic.Int64
		offer := func(rate, seconds int) float64 {
			answered.Store(0)
			for range rate * seconds {
				go func() {
					ticket := mustOpen(t, lane, "app")
					defer ticket.Close()
					if ticket.Begin(t.Context(), 1) != nil {
						return
					}
					took := time.Duration(50+working.Add(1)) * time.Millisecond
					time.Sleep(took)
					working.Add(-1)
					answered.Add(1)
					ticket.NoteRound(Round{Queueing: took, Timed: true})
				}()
				time.Sleep(time.Second / time.Duration(rate))
			}
			return float64(answered.Load()) / float64(seconds)
		}
		defer time.Sleep(5 * time.Second)
		offer(600, 3)
		require.Greater(t, offer(600, 3), 590.0, "from a cold start")
		require.Greater(t, offer(3000, 5), 500.0)
		offer(600, 2)
		require.Greater(t, offer(600, 3), 590.0, "after an overload")
	})
}

func TestAStallsBacklogIsServedWhole(t *testing.T) {
	for _, load := range []float64{0.4, 0.7} {
		for _, stall := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
			simulate(t, 3, 1000, 15*time.Millisecond, func(t *testing.T, n *network) {
				before := n.offer(load, 2)
				n.stall(stall)
				after := n.offer(load, 9)
				n.requests.Wait()
				require.Zero(t, before.refused+after.refused, "a load of %v and a stall of %v", load, stall)
			})
		}
	}
}
