package admission

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A host does its work in order of arrival, on some cores. Other tenants stall it, or slow it down.
type host struct {
	freeAt       []time.Time
	stalledUntil time.Time
	// Until slowUntil, work takes slowBy times as long.
	slowUntil time.Time
	slowBy    float64
}

// take returns how long some work waits, and how long it then runs.
func (h *host) take(work time.Duration) (waits, runs time.Duration) {
	core := 0
	for i, at := range h.freeAt {
		if at.Before(h.freeAt[core]) {
			core = i
		}
	}
	waits = max(0, time.Until(h.freeAt[core]), time.Until(h.stalledUntil))
	if waits < time.Until(h.slowUntil) {
		work = time.Duration(float64(work) * h.slowBy)
	}
	h.freeAt[core] = time.Now().Add(waits + work)
	return waits, work
}

func (h *host) stall(d time.Duration) { h.stalledUntil = time.Now().Add(d) }

func (h *host) slow(by float64, d time.Duration) { h.slowBy, h.slowUntil = by, time.Now().Add(d) }

// A site is a seeded model of gateways on hosts of their own, and of the shard whose hosts are the slowest. A search is
// read, makes two rounds, and is answered. A round's queueing takes in the gateway's own waits, and the network's noise.
type site struct {
	t        *testing.T
	requests sync.WaitGroup

	mu       sync.Mutex
	random   *rand.Rand
	lanes    []*Lane
	gateways []*host
	shard    *host
	pools    []*pool // or nil
	// keepsNone has each search come on a connection of its own.
	keepsNone bool
	// A search costs its gateway and the shard so much, and each round meets so much noise, on average.
	gatewayWork, shardWork, noise time.Duration
	pressed                       time.Time
}

// The site answers so many searches a second: its shard does, or else its gateways do. The others hold a quarter more.
const siteCapacity = 1500

func simulateSite(t *testing.T, run func(*testing.T, *site)) {
	const gateways, shardCores = 3, 6
	for _, full := range []string{"shard", "gateways"} {
		eachSeed(t, full, func(t *testing.T, random *rand.Rand) {
			s := &site{
				t: t, random: random, shard: &host{freeAt: make([]time.Time, shardCores)}, noise: 10 * time.Millisecond,
				gatewayWork: gateways * time.Second / siteCapacity, shardWork: shardCores * time.Second / siteCapacity,
			}
			if full == "shard" {
				s.gatewayWork = s.gatewayWork * 4 / 5
			} else {
				s.shardWork = s.shardWork * 4 / 5
			}
			for range gateways {
				h := &host{freeAt: make([]time.Time, 1)}
				s.gateways = append(s.gateways, h)
				s.lanes = append(s.lanes, NewLane(Limits{
					Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048, Ungated: 16,
					Congested: func() bool {
						s.mu.Lock()
						defer s.mu.Unlock()
						return time.Until(h.freeAt[0]) > 2*s.gatewayWork
					},
				}))
			}
			run(t, s)
		})
	}
}

// change alters the hosts between two offers.
func (s *site) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *site) work(h *host, work time.Duration) (waited time.Duration) {
	s.mu.Lock()
	waits, runs := h.take(work)
	s.mu.Unlock()
	time.Sleep(waits + runs)
	return waits
}

// offer adds to an outcome. The balancer deals searches in rotation.
func (s *site) offer(o *outcome, load, seconds float64) {
	exp := func(mean time.Duration) time.Duration { return time.Duration(s.random.ExpFloat64() * float64(mean)) }
	for i := range int(load * seconds * siteCapacity) {
		user, shardWork, noise := fmt.Sprint(s.random.IntN(1+s.random.IntN(1000))), exp(s.shardWork), [2]time.Duration{exp(s.noise), exp(s.noise)}
		s.requests.Go(func() {
			began := time.Now()
			held, err := s.search(i%len(s.lanes), user, shardWork, noise)
			s.change(func() { o.add(time.Since(began), held, err) })
		})
		time.Sleep(exp(time.Duration(float64(time.Second) / siteCapacity / load)))
	}
}

func (s *site) search(gateway int, user string, shardWork time.Duration, noise [2]time.Duration) (held time.Duration, err error) {
	defer s.connect(gateway)()
	h, percent := s.gateways[gateway], s.gatewayWork/100
	s.work(h, 2*percent)
	ticket, err := s.lanes[gateway].Open("app")
	if err != nil {
		return 0, err
	}
	defer ticket.Close()
	if err := ticket.Screen(); err != nil {
		return 0, err
	}
	s.work(h, 8*percent)
	ticket.asksFor = user
	asked := time.Now()
	if err := ticket.Begin(s.t.Context(), 1); err != nil {
		return 0, err
	}
	held = time.Since(asked)
	for _, noise := range noise {
		round := Round{Timed: true, Pressed: ticket.IsPressed()}
		s.change(func() {
			if round.Pressed {
				s.pressed = time.Now()
			}
			round.Pressed = time.Since(s.pressed) < 100*time.Millisecond
		})
		round.Queueing = s.work(s.shard, shardWork/2) + noise
		time.Sleep(2*time.Millisecond + noise)
		round.Queueing += s.work(h, 45*percent)
		ticket.NoteRound(round)
	}
	return held, nil
}

// Every second, one host or another stops for 100 to 400 ms.
func TestHostsThatStallCauseNoRefusalAndNoWait(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var o outcome
		s.offer(new(outcome), 0.7, 2)
		for i := range 12 {
			s.change(func() {
				append(s.gateways[:3:3], s.shard)[i%4].stall(time.Duration(100+s.random.IntN(300)) * time.Millisecond)
			})
			s.offer(&o, 0.7, 1)
		}
		s.requests.Wait()
		require.Zero(t, o.refused)
		require.Zero(t, o.held)
	})
}

// A gateway, and later all of a shard's replicas, lose half of their time for two seconds.
func TestHostsThatAreSlowForAWhileCauseNoRefusal(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var o outcome
		s.offer(&o, 0.85, 2)
		for _, h := range []*host{s.gateways[0], s.shard} {
			s.change(func() { h.slow(2, 2*time.Second) })
			s.offer(&o, 0.85, 8)
		}
		s.requests.Wait()
		require.Zero(t, o.refused)
	})
}

// A zone is lost. Everything waits for an election, and two gateways then have the load of three.
func TestTheLossOfAGatewayCausesNoRefusal(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var o outcome
		s.offer(&o, 0.5, 2)
		s.requests.Wait()
		s.lanes = s.lanes[:2]
		s.shard.stall(time.Duration(s.random.IntN(1500)) * time.Millisecond)
		s.offer(&o, 0.5, 5)
		s.requests.Wait()
		require.Zero(t, o.refused)
	})
}

func TestAColdStartCausesNoRefusal(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var o outcome
		s.shard.slow(8, 1200*time.Millisecond)
		s.offer(&o, 0.7, 6)
		s.requests.Wait()
		require.Zero(t, o.refused)
	})
}

// All three are measured from the burst's first moment, and hosts stall meanwhile.
func TestABurstOnHostsThatStallMeetsItsTargets(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var before, during, after outcome
		s.offer(&before, 0.6, 3)
		for i := range 4 {
			s.offer(&during, 3, 1.25)
			s.change(func() { s.gateways[i%3].stall(150 * time.Millisecond) })
			s.offer(&during, 3, 1.25)
		}
		s.offer(new(outcome), 0.6, 2)
		s.offer(&after, 0.6, 2)
		s.requests.Wait()
		t.Logf("%.2f and %.2f of capacity", float64(during.inSecond)/10/siteCapacity, float64(during.inTime)/10/siteCapacity)
		require.Greater(t, during.inSecond, int(0.9*(10-4*0.15/3)*siteCapacity), "nine tenths of what the stalls leave")
		require.Greater(t, during.inTime, 10*siteCapacity/2)
		require.Zero(t, before.refused+after.refused+after.held)
	})
}

// Short queues would buy nothing here, since the noise alone takes a search past 80 ms.
func TestABurstOnVeryNoisyHostsKeepsItsRate(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		s.noise = 50 * time.Millisecond
		var during, after outcome
		s.offer(new(outcome), 0.6, 3)
		s.offer(&during, 3, 10)
		s.offer(new(outcome), 0.6, 2)
		s.offer(&after, 0.6, 2)
		s.requests.Wait()
		t.Logf("%.2f of capacity", float64(during.inSecond)/10/siteCapacity)
		require.Greater(t, during.inSecond, 10*siteCapacity*9/10)
		require.Zero(t, after.refused)
	})
}

// eachSeed runs a test on a fake clock, which starts at a random time.
func eachSeed(t *testing.T, name string, run func(*testing.T, *rand.Rand)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 1))
				time.Sleep(time.Duration(random.Int64N(int64(time.Minute))))
				run(t, random)
			})
		})
	}
}
