// Package fence finds out how new a query's snapshot must be, what time it is,
// and which pairs of revisions may be snapshots. It does no I/O and starts no
// goroutine: polls and clocks are inputs.
//
// Package consistency says why that is safe.
package fence

import (
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// MaxUncertainty is the widest clock interval at which queries are served.
const MaxUncertainty = 500 * time.Millisecond

// repeats is how often a query tries again when slow replies, or too few, may have made the interval too wide.
const repeats = 2

// An Instant is one reading of the gateway's two clocks.
type Instant struct {
	// Wall is in microseconds since 1970, and may jump.
	Wall int64
	// Elapsed only moves forward, from any origin.
	Elapsed time.Duration
}

// Config connects a Fencer to the world.
type Config struct {
	Replicas [2]int
	// Poll asks one replica, and calls done exactly once, with an error if no reply comes in time.
	Poll func(store token.Store, replica int, done func(*wire.PollResponse, error))
	Now  func() Instant
	// After calls do once wait has passed, and never before it returns.
	After func(wait time.Duration, do func())
}

func (c *Config) majority(s token.Store) int { return c.Replicas[s]/2 + 1 }

// A Fence bounds a query's snapshot from below.
type Fence struct {
	Pair token.Pair
	// Time is the upper end of the clock interval, in microseconds since 1970.
	Time        int64
	Uncertainty time.Duration
}

// A Fencer is safe for concurrent use. The functions that it calls back must
// neither block nor call it.
type Fencer struct {
	cfg    Config
	rounds [2]rounds
	// lead is the latest fence's time less the Elapsed of that instant, in microseconds. It is 0 until there is one.
	lead atomic.Int64
	// lowerLead is the same for the interval's lower end. It is 0 while the clocks are in doubt.
	lowerLead atomic.Int64
}

// New returns a Fencer.
func New(cfg Config) *Fencer {
	f := &Fencer{cfg: cfg}
	for _, s := range token.Stores {
		f.rounds[s].store, f.rounds[s].cfg = s, &f.cfg
		f.rounds[s].ranking.replicas = make([]standing, cfg.Replicas[s])
	}
	return f
}

// Stamp calls done with a point that covers every write that the store acknowledged before this call.
func (f *Fencer) Stamp(s token.Store, done func(token.Point, error)) {
	f.rounds[s].join(func(t tally) bool {
		done(t.point, t.err)
		return true
	}, hurried)
}

// leastStampTimeout is how long a write waits for a near store.
const leastStampTimeout = 100 * time.Millisecond

// StampTimeout returns how long a write should wait for Stamp before it goes in unstamped: a second at most. It is
// long enough for a store that is only far away, since no pair closes while both stores get unstamped writes steadily.
func (f *Fencer) StampTimeout(s token.Store) time.Duration {
	return max(leastStampTimeout, 2*f.rounds[s].wholeTrip.Get())
}

// Query calls done once, with a fence of both stores and the time, or with a
// refusal. The first attempt is 0. If again is set, another round may
// succeed, and the caller should call Query with the next attempt.
//
// The caller may call noteIdle once it has nothing else to do. A round that has yet to begin then does so sooner.
func (f *Fencer) Query(attempt int, done func(fence Fence, again bool, err error)) (noteIdle func()) {
	q := &query{cfg: &f.cfg, lead: &f.lead, lowerLead: &f.lowerLead, mayRepeat: attempt < repeats, done: done}
	needs := patient
	if attempt > 0 {
		needs = everyClock
	}
	var begun [2]uint64
	for _, s := range token.Stores {
		begun[s] = f.rounds[s].join(func(t tally) bool { return q.hear(s, t) }, needs)
	}
	return func() {
		for _, s := range token.Stores {
			f.rounds[s].noteIdle(begun[s])
		}
	}
}

// Time returns the latest fence's time, plus what has elapsed since. So it is no earlier than the true time.
func (f *Fencer) Time() int64 { return f.lead.Load() + f.cfg.Now().Elapsed.Microseconds() }

// Hurry says that a query has nothing left to do but wait for its fence. Without it, a round may wait a
// moment for other queries to share it.
func (f *Fencer) Hurry() {
	for _, s := range token.Stores {
		f.rounds[s].hurry()
	}
}

type query struct {
	cfg             *Config
	lead, lowerLead *atomic.Int64
	mayRepeat       bool

	mu      sync.Mutex
	tallies [2]tally
	done    func(Fence, bool, error) // nil once called
}

func (q *query) hear(s token.Store, t tally) (satisfied bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.done == nil {
		return true
	}
	q.tallies[s] = t
	if t.err != nil {
		return q.finish(Fence{}, false, t.err)
	}
	if len(q.tallies[s.Other()].readings) == 0 {
		return false
	}
	now := q.cfg.Now()
	span := q.narrowest(now, reading.widened)
	// The interval must reach any time that is known to be past, or clocks that went back together would go unseen.
	live, floor := span.width(), max(q.tallies[0].timeFloor, q.tallies[1].timeFloor)
	span.upper = max(span.upper, floor)
	pair := token.Pair{q.tallies[0].point, q.tallies[1].point}
	fence := Fence{Pair: pair, Time: span.upper, Uncertainty: span.width()}
	if planted.On(planted.LowerExpiry) {
		fence.Time = span.lower
	}
	switch {
	case fence.Uncertainty <= MaxUncertainty:
		q.lead.Store(fence.Time - now.Elapsed.Microseconds())
		q.lowerLead.Store(span.lower - now.Elapsed.Microseconds())
		return q.finish(fence, false, nil)
	case !q.tallies[0].final || !q.tallies[1].final:
		return false // the clocks yet to be heard may outvote a bad one
	}
	unasked := q.tallies[0].partial || q.tallies[1].partial
	best := q.narrowest(now, reading.shrunk)
	best.upper = max(best.upper, floor)
	mayAgree := best.width() <= MaxUncertainty
	if !mayAgree {
		q.lowerLead.Store(0)
	}
	cause := "the clocks of this gateway and the stores are up to %v apart, over the limit of %v"
	if mayAgree {
		cause = "the stores' replies took so long that the time is known only to within %v, over the limit of %v: " +
			"the clocks may be right, so look for a slow link, or for too much load on this gateway or the stores"
	} else if live <= MaxUncertainty {
		cause = "the clocks have gone back by %v from a time that the stores have recorded, over the limit of %v: " +
			"set them right, or run picket reset-clock if they are right now and were ahead before"
	}
	return q.finish(Fence{Uncertainty: fence.Uncertainty}, q.mayRepeat && (unasked || mayAgree),
		refusal.Unavailable(refusal.ClockUncertainty, cause, fence.Uncertainty.Round(time.Millisecond), MaxUncertainty))
}

func (q *query) finish(fence Fence, again bool, err error) bool {
	q.done(fence, again, err)
	q.done = nil
	return true
}
