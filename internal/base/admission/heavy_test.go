package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A contest has an application that sends 3,000 searches a second, and a flood, on servers that hold 6,000.
type contest struct {
	lane    *Lane
	servers chan struct{}
	stalled atomic.Bool
	// These count the application's searches.
	quick, slow atomic.Int64
}

func (c *contest) search(ctx context.Context, caller string) error {
	ticket, err := c.lane.Open(caller)
	if err != nil {
		return err
	}
	defer ticket.Close()
	ticket.MarkSearch()
	if err := ticket.Begin(ctx, 1); err != nil {
		return err
	}
	for time.Sleep(2 * time.Millisecond); c.stalled.Load(); {
		time.Sleep(10 * time.Millisecond)
	}
	c.servers <- struct{}{}
	time.Sleep(2 * time.Millisecond)
	<-c.servers
	return nil
}

func (c *contest) run(ctx context.Context, floodAfter time.Duration, floodCallers int) {
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		for r := (regulator{lanes: []*Lane{c.lane}}); ctx.Err() == nil; time.Sleep(adjustEvery) {
			r.adjust(true)
		}
	})
	for i := range floodCallers {
		all.Go(func() {
			for time.Sleep(floodAfter + time.Duration(i*i)*time.Microsecond); ctx.Err() == nil; {
				_ = c.search(ctx, "flood")
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(time.Second / 3000) {
		all.Go(func() {
			if began := time.Now(); c.search(ctx, "application") == nil && time.Since(began) < 20*time.Millisecond {
				c.quick.Add(1)
			} else {
				c.slow.Add(1)
			}
		})
	}
}

func TestAnApplicationEndsUpQuickHoweverItsContestWithAFloodBegins(t *testing.T) {
	for _, floodCallers := range []int{100, 300, 1000} {
		for _, floodAfter := range []time.Duration{0, 200 * time.Millisecond} {
			for _, stall := range []time.Duration{0, 400 * time.Millisecond} {
				t.Run(fmt.Sprint(floodCallers, " after ", floodAfter, " stall ", stall), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { testContest(t, floodAfter, floodCallers, stall) })
				})
			}
		}
	}
}

func testContest(t *testing.T, floodAfter time.Duration, floodCallers int, stall time.Duration) {
	c := &contest{servers: make(chan struct{}, 12), lane: NewLane(Limits{
		Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Least: 2, Headroom: 5, Timeout: 2 * time.Second, Backlog: 2048,
	})}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	c.stalled.Store(true)
	running.Go(func() { c.run(ctx, floodAfter, floodCallers) })
	time.Sleep(stall)
	c.stalled.Store(false)
	time.Sleep(5 * time.Second)
	c.quick.Store(0)
	c.slow.Store(0)
	time.Sleep(2 * time.Second)
	require.Less(t, c.slow.Load(), c.quick.Load()/100)
}
