package clock

import (
	"sync/atomic"
	"time"
)

// meanWeight is about how many of the latest samples a Mean reflects.
const meanWeight = 32

// A Mean is a moving mean of durations, which starts at zero. It is safe for concurrent use.
type Mean struct{ nanos atomic.Int64 }

// Add counts a sample as no more than limit, so that one pause doesn't pass for lasting slowness.
func (m *Mean) Add(sample, limit time.Duration) {
	m.nanos.Add(int64(min(sample, limit)-m.Get()) / meanWeight)
}

// Get returns the mean.
func (m *Mean) Get() time.Duration { return time.Duration(m.nanos.Load()) }

// Set replaces the mean.
func (m *Mean) Set(mean time.Duration) { m.nanos.Store(int64(mean)) }
