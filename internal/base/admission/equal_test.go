package admission

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Some keys each keep many searches under way, beside light ones that made searches quick at first.
func TestNoBusyKeyIsCrowdedOut(t *testing.T) {
	for _, c := range []struct {
		callers []int
		lights  int
		stagger time.Duration
	}{
		{[]int{100, 100, 100}, 1, 0},
		{[]int{100, 100, 100}, 1, 30 * time.Millisecond},
		{[]int{100, 100, 100}, 20, 3 * time.Second},
		{[]int{80, 80}, 0, time.Second},
		{[]int{200, 100, 100, 100, 100}, 2, 100 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				answered := contend(t.Context(), c.callers, c.lights, c.stagger)
				all := 0
				for _, n := range answered {
					all += n
				}
				require.Len(t, answered, len(c.callers))
				require.Greater(t, slices.Min(slices.Collect(maps.Values(answered))), all/len(c.callers)*3/4)
			})
		})
	}
}

// contend returns the answers that each busy key gets in five seconds, once all have begun.
func contend(ctx context.Context, callers []int, lights int, stagger time.Duration) map[int]int {
	c := &contest{servers: make(chan struct{}, 2), lane: NewLane(Limits{
		Open: 8192, Busy: 512, Cost: 2048, Share: 2048, Least: 2, Headroom: 5, Timeout: 2 * time.Second, Backlog: 2048,
	})}
	ctx, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	var mu sync.Mutex
	answered := map[int]int{}
	repeat := func(pause time.Duration, do func()) {
		all.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				do()
			}
		})
	}
	r := regulator{lanes: []*Lane{c.lane}}
	repeat(adjustEvery, func() { r.adjust(true) })
	for key := range lights {
		repeat(50*time.Millisecond, func() { _ = c.search(ctx, fmt.Sprint("light", key)) })
	}
	time.Sleep(2 * time.Second)
	for key, count := range callers {
		for range count {
			repeat(time.Millisecond, func() {
				if c.search(ctx, fmt.Sprint("busy", key)) == nil {
					mu.Lock()
					defer mu.Unlock()
					answered[key]++
				}
			})
		}
		time.Sleep(stagger)
	}
	time.Sleep(5 * time.Second)
	mu.Lock()
	clear(answered)
	mu.Unlock()
	time.Sleep(5 * time.Second)
	stop()
	all.Wait()
	return answered
}
