package clock

import (
	"context"
	"time"
)

// Sleep waits for d or until ctx ends, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Every calls do at the end of each interval, until ctx ends. It skips the turns that a slow call has missed.
func Every(ctx context.Context, interval time.Duration, do func()) {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			do()
		case <-ctx.Done():
			return
		}
	}
}

const beat = 250 * time.Millisecond

var firstBeat = time.Now()

// OnBeat changes a wait of 250 ms or more by up to 125 ms, so that it ends on one of the process's beats. The chores
// that wait so share their wake-ups, which cost an idle node more than they do. Repeated waits keep their length.
func OnBeat(wait time.Duration) time.Duration {
	now := time.Since(firstBeat)
	return (now + wait).Round(beat) - now
}
