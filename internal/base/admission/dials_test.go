package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A pool is an HTTP/1.1 client's connections to one gateway, as net/http keeps them. A request that finds none idle
// dials, and takes whichever is free first, in order of arrival. The site's mutex guards it.
type pool struct {
	idle, dialled int
	waiting       []chan struct{}
	// shaking is the gateway's one turn for handshakes.
	shaking chan struct{}
}

// useHTTP1 has the site's searches come through pools, which begin empty.
func (s *site) useHTTP1() {
	for range s.lanes {
		s.pools = append(s.pools, &pool{shaking: make(chan struct{}, 1)})
	}
}

// connect returns once a search has a connection, until it calls release.
func (s *site) connect(gateway int) (release func()) {
	if s.keepsNone {
		s.lanes[gateway].NoteConnections(1)
		return func() { s.lanes[gateway].NoteConnections(-1) }
	}
	if s.pools == nil {
		return func() {}
	}
	p, has := s.pools[gateway], make(chan struct{})
	release = func() { s.change(p.put) }
	s.change(func() {
		if p.idle > 0 {
			p.idle--
			close(has)
			return
		}
		p.waiting, p.dialled = append(p.waiting, has), p.dialled+1
		s.requests.Go(func() {
			s.shakeHands(gateway)
			release()
		})
	})
	<-has
	return release
}

func (p *pool) put() {
	if len(p.waiting) == 0 {
		p.idle++
		return
	}
	close(p.waiting[0])
	p.waiting = p.waiting[1:]
}

// A handshake costs an eighth of an answer, and they get a quarter of the processor at most. Each waits for it in its turn.
func (s *site) shakeHands(gateway int) {
	h, turn := s.gateways[gateway], s.pools[gateway].shaking
	s.work(h, s.gatewayWork/100)
	s.lanes[gateway].NoteConnections(1)
	turn <- struct{}{}
	defer func() { <-turn }()
	time.Sleep(3 * s.gatewayWork / 8)
	s.work(h, s.gatewayWork/8)
}

func (s *site) dialled() (all int) {
	for _, p := range s.pools {
		all += p.dialled
	}
	return all
}

// The client has only the connections that it needed before. So at first the gateway sees a third of the burst.
func TestABurstOverHTTP1MeetsItsTargetsAndSoonStopsDialling(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		s.useHTTP1()
		var before, during, after outcome
		s.offer(&before, 0.6, 3)
		s.offer(&during, 3, 10)
		s.offer(new(outcome), 0.6, 2)
		s.offer(&after, 0.6, 2)
		s.requests.Wait()
		t.Logf("%.2f and %.2f of capacity, and %d connections", float64(during.inSecond)/10/siteCapacity, float64(during.inTime)/10/siteCapacity, s.dialled())
		require.Greater(t, during.inSecond, 10*siteCapacity*9/10)
		require.Greater(t, during.inTime, 10*siteCapacity/2)
		require.Less(t, s.dialled(), 3*siteCapacity, "what one second of the burst asks for")
		require.Zero(t, before.refused+after.refused+after.held)
	})
}

// Each stall makes the client dial for all that it sends meanwhile. So does a step up to near the capacity.
func TestDiallingBelowTheCapacityCausesNoRefusal(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		s.useHTTP1()
		var o outcome
		s.offer(&o, 0.2, 3)
		s.offer(&o, 0.8, 2)
		for i := range 8 {
			s.change(func() {
				for _, p := range s.pools {
					p.idle = 0
				}
				append(s.gateways[:3:3], s.shard)[i%4].stall(time.Duration(100+s.random.IntN(300)) * time.Millisecond)
			})
			s.offer(&o, 0.7, 1.5)
		}
		s.requests.Wait()
		require.Zero(t, o.refused)
	})
}

// Something that never searches makes far more connections than searches come, and leaves them open.
func TestOthersConnectionsCauseNoRefusal(t *testing.T) {
	simulateSite(t, func(t *testing.T, s *site) {
		var o outcome
		s.noise = 40 * time.Millisecond // so that many searches are open
		s.offer(&o, 0.7, 3)
		s.requests.Go(func() {
			for range 5000 {
				time.Sleep(time.Millisecond)
				for _, lane := range s.lanes {
					lane.NoteConnections(1)
					lane.NoteConnections(1)
				}
			}
		})
		s.offer(&o, 0.7, 8)
		s.requests.Wait()
		require.Zero(t, o.refused)
	})
}

// Hosts that stall or are slow for a while cause no refusal (hosts_test.go), and connections that close don't change that.
func TestConnectionsThatCloseAgainMakeNoStallAnOverload(t *testing.T) {
	for name, probes := range map[string]int{"a client that keeps none": 50, "a scanner": 2000} {
		t.Run(name, func(t *testing.T) {
			simulateSite(t, func(t *testing.T, s *site) {
				s.keepsNone, s.noise = name != "a scanner", 25*time.Millisecond
				s.requests.Go(func() {
					for range 14 * probes {
						time.Sleep(time.Second / time.Duration(probes))
						for _, lane := range s.lanes {
							lane.NoteConnections(1)
							lane.NoteConnections(-1)
						}
					}
				})
				var o outcome
				s.offer(&o, 0.7, 6)
				s.change(func() { s.gateways[0].slow(2, 2*time.Second) })
				s.offer(&o, 0.7, 4)
				s.change(func() { s.shard.stall(1200 * time.Millisecond) })
				s.offer(&o, 0.7, 4)
				s.requests.Wait()
				require.Zero(t, o.refused)
			})
		})
	}
}
