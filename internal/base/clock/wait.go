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

// SleepForSetting is Sleep for a length that an operator may change meanwhile, so it asks for that again every second.
// It also ends, and reports true, when wake is closed. That may be nil.
func SleepForSetting(ctx context.Context, length func() time.Duration, wake <-chan struct{}) bool {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < length(); {
		select {
		case <-ctx.Done():
		case <-time.After(min(time.Second, length()-time.Since(began))):
		case <-wake:
			return ctx.Err() == nil
		}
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
