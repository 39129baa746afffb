package clock

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	latenessEvery = 50 * time.Millisecond
	// latenessSpan is about how many of the latest timers count. None counts as over latest, so a pause is soon forgotten.
	latenessSpan, latest = 8, 500 * time.Millisecond
)

// A Lateness measures how late the process's timers are, which shows a host that keeps it from running, for any cause.
type Lateness struct{ nanos atomic.Int64 }

// Run measures until ctx ends.
func (l *Lateness) Run(ctx context.Context) {
	for began := time.Now(); Sleep(ctx, latenessEvery); began = time.Now() {
		late := min(time.Since(began)-latenessEvery, latest)
		l.nanos.Add(int64(late-l.Get()) / latenessSpan)
	}
}

// Get returns the recent mean.
func (l *Lateness) Get() time.Duration { return time.Duration(l.nanos.Load()) }
