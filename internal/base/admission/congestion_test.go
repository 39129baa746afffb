package admission

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A fullGateway has one processor, which does everything in order of arrival: it reads requests, decodes them, works on
// them in four steps, and writes their answers or refusals. It answers 1,000 a second if it refuses none.
type fullGateway struct {
	lane      *Lane
	processor chan struct{}
	waiting   atomic.Int64
	requests  sync.WaitGroup
	random    *rand.Rand
}

type tally struct{ inSecond, inTime, refused, unread atomic.Int64 }

func newFullGateway() *fullGateway {
	g := &fullGateway{processor: make(chan struct{}, 1), random: rand.New(rand.NewPCG(1, 2))}
	g.lane = NewLane(Limits{
		Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Timeout: 2 * time.Second, Backlog: 2048,
		Congested: func() bool { return g.waiting.Load() >= 8 }, Ungated: 16,
	})
	return g
}

func (g *fullGateway) compute(micros int) (waited time.Duration) {
	began := time.Now()
	g.waiting.Add(1)
	g.processor <- struct{}{}
	g.waiting.Add(-1)
	waited = time.Since(began)
	time.Sleep(time.Duration(micros) * time.Microsecond)
	<-g.processor
	return waited
}

func (g *fullGateway) request(t *testing.T, user string, into *tally) {
	began := time.Now()
	g.compute(20)
	ticket := mustOpen(t, g.lane, "app")
	defer ticket.Close()
	err := ticket.Screen()
	if err != nil {
		into.unread.Add(1)
	} else {
		g.compute(100)
		ticket.asksFor = user
		err = ticket.Begin(t.Context(), 1)
	}
	if err != nil {
		g.compute(20)
		into.refused.Add(1)
		return
	}
	for range 2 {
		time.Sleep(3 * time.Millisecond) // the index
		ticket.NoteRound(Round{Queueing: g.compute(215), Timed: true})
		g.compute(215)
	}
	ticket.End()
	g.compute(20)
	if took := time.Since(began); took <= time.Second {
		if into.inSecond.Add(1); took <= 80*time.Millisecond {
			into.inTime.Add(1)
		}
	}
}

func (g *fullGateway) offer(t *testing.T, rate, seconds int) *tally {
	into := new(tally)
	for i := range rate * seconds {
		g.requests.Go(func() { g.request(t, fmt.Sprint(i), into) })
		time.Sleep(time.Duration(g.random.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	return into
}

// Reading and refusing two requests for each answer takes a twelfth of this gateway, whatever it does.
func TestAGatewayWhoseProcessorsAreFullAnswersMostOfItsCapacityInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFullGateway()
		before := g.offer(t, 700, 2)
		during := g.offer(t, 3000, 10)
		g.offer(t, 700, 1)
		after := g.offer(t, 700, 3)
		g.requests.Wait()
		t.Log(during.inSecond.Load(), during.inTime.Load(), during.refused.Load(), during.unread.Load())
		require.Zero(t, before.refused.Load()+after.refused.Load())
		require.Greater(t, during.inSecond.Load(), int64(8800))
		require.Greater(t, during.inTime.Load(), int64(7500))
		require.EqualValues(t, 3*700, after.inTime.Load())
	})
}

// Requests that came during a pause each need a connection, so they reach the lane for some time after it.
func TestWhatAPauseHeldBackIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFullGateway()
		g.offer(t, 500, 1)
		g.compute(1800_000)
		late := g.offer(t, 500+900, 1)
		after := g.offer(t, 500, 3)
		g.requests.Wait()
		require.Zero(t, late.refused.Load()+after.refused.Load())
	})
}

func TestOtherWorkThatFillsTheProcessorsLeavesACallerItsUngatedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		congested := true
		lane := NewLane(Limits{
			Open: 64, Busy: 64, Cost: 64, Share: 64, Timeout: time.Second, Backlog: 64, Congested: func() bool { return congested }, Ungated: 4,
		})
		var began atomic.Int64
		begin := func(caller string) {
			go func() {
				if mustOpen(t, lane, caller).Begin(t.Context(), 1) == nil {
					began.Add(1)
				}
			}()
			synctest.Wait()
		}
		lane.window = window{began: time.Now(), askedRate: 100}
		for range 10 {
			begin("flood")
		}
		begin("app")
		require.EqualValues(t, 4+1, began.Load())
		congested = false
		begin("flood")
		require.EqualValues(t, 11+1, began.Load())
	})
}

func TestOnlyRequestsThatOthersStandReadyForAreRefusedUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(Limits{Open: 64, Backlog: 64})
		ticket := mustOpen(t, lane, "app")
		a := ticket.account
		for range 2 * enoughReady {
			a.queue = append(a.queue, &Ticket{lane: lane, account: a, asksFor: "flood"})
		}
		a.backlog, lane.window.askedRate = backlog{overloads: true, marked: time.Now()}, 100
		a.working = map[string]int{"flood": 1}
		require.NoError(t, ticket.Screen(), "another user would pass all of those")
		clear(a.working)
		require.Error(t, ticket.Screen())
		time.Sleep(longWait)
		require.NoError(t, ticket.Screen(), "nothing ends, so the cause may be a store, which the refusal must then name")
	})
}

func TestGoroutinesThatWaitForAThreadAreCongestion(t *testing.T) {
	var stop atomic.Bool
	var spinning sync.WaitGroup
	for range 8 * runtime.GOMAXPROCS(0) {
		spinning.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	congested := IsCongested()
	stop.Store(true)
	spinning.Wait()
	require.True(t, congested)
}
