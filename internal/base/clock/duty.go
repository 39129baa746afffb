package clock

import (
	"context"
	"time"
)

// A DutyCycle keeps background work to a part of one core's time, however quick the machine and its disk are.
// It belongs to one goroutine.
type DutyCycle struct {
	// RestFactor is how many times as long as the work each rest lasts, within the two bounds.
	RestFactor             int
	LeastRest, LongestRest time.Duration

	resumed time.Time
}

// Rest follows each piece of work, and reports whether ctx is still alive.
func (d *DutyCycle) Rest(ctx context.Context) bool {
	rest := d.LeastRest
	if !d.resumed.IsZero() {
		rest = min(d.LongestRest, max(rest, time.Duration(d.RestFactor)*time.Since(d.resumed)))
	}
	alive := Sleep(ctx, rest)
	d.resumed = time.Now()
	return alive
}
