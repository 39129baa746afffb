// Package inflow lets puts in at the pace at which they become searchable.
//
// A put is under way from its admission until its shards have indexed it. Each flow of puts may have as many bytes
// under way as it gets through in the lead, a time that the shards choose. So whatever is slowest, be it the gateway's
// planning, a store or a shard, has about that much work waiting, and no more. Other puts wait before they have cost
// anything, and are refused if their turn is far off. A flow waits only for its own puts.
//
// The package has no clock and does no I/O. journal/puts-at-the-pace-of-the-index.md has the measurements.
package inflow

import (
	"slices"
	"sync"
	"time"
)

const (
	// A flow may always have leastPuts under way, and what leastRate, in bytes a second, gets through in the lead.
	leastPuts, leastRate = 2, 1 << 20
	// A put is refused if it would wait longer than soon. But a few callers, who each send one put after another, only
	// wait, and so does a burst until its queue has stood long enough to show the flow's rate.
	soon, fewWaiting, standing = 4 * time.Second, 8, time.Second
	// forgetAfter is how long an idle flow keeps its rate.
	forgetAfter = 10 * time.Second
)

// A Flow names puts that wait for each other.
type Flow struct {
	Caller string
	// Costly sets apart the puts that are compared with retracted text, and Single those of one document, for which a
	// person may be waiting.
	Costly, Single bool
	// Relabels sets apart what has stored documents indexed again. Searches may wait for those, so beyond the lead only one is under way.
	Relabels bool
}

// A Regulator is safe for concurrent use.
type Regulator struct {
	// mostWaiting bounds the bytes that wait in all flows, though each may have one put waiting.
	mostWaiting int

	mu      sync.Mutex
	lead    time.Duration
	flows   map[Flow]*flow
	waiting int
	// committed has the puts that have been answered, and are not yet searchable.
	committed []*Put
}

type flow struct {
	// rate is how many bytes a second it has lately got through.
	rate           float64
	puts, underWay int
	least          int
	queue          []*Put
	waiting        int
	// queuedSince is when the queue was last empty, and active when a put last came or left.
	queuedSince, active time.Time
}

// A Put is one request's place. It must end with Leave.
type Put struct {
	// Admitted is closed once the put may work.
	Admitted chan struct{}

	flow *flow
	size int
	// since is when it began to wait, or was admitted. among is the bytes that were then under way, or 0 while it waits.
	since        time.Time
	among        int
	isSearchable func() bool
}

// New returns a regulator that goes by the given lead until its first Step.
func New(lead time.Duration, mostWaiting int) *Regulator {
	return &Regulator{lead: lead, mostWaiting: mostWaiting, flows: map[Flow]*flow{}}
}

// Refuses reports whether Enter would refuse a put now.
func (r *Regulator) Refuses(now time.Time, name Flow, size int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.flows[name]
	return f != nil && r.refuses(now, f, size)
}

// IsWaiting reports whether any put waits. If none does, none is refused.
func (r *Regulator) IsWaiting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiting > 0
}

func (r *Regulator) refuses(now time.Time, f *flow, size int) bool {
	switch {
	case len(f.queue) == 0:
		return false
	case r.waiting+size > r.mostWaiting:
		return true
	case len(f.queue) < fewWaiting || now.Sub(f.queuedSince) < standing:
		return false
	}
	return f.waiting > f.bytesIn(soon) || now.Sub(f.queue[0].since) > soon
}

func (f *flow) bytesIn(d time.Duration) int { return int(max(f.rate, leastRate) * d.Seconds()) }

// Enter returns nil if the put can't be served soon. size must be above zero.
func (r *Regulator) Enter(now time.Time, name Flow, size int) *Put {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.flows[name]
	if f == nil {
		f = &flow{least: leastPuts}
		if name.Relabels {
			f.least = 1
		}
		r.flows[name] = f
	}
	if r.refuses(now, f, size) {
		return nil
	}
	if len(f.queue) == 0 {
		f.queuedSince = now
	}
	p := &Put{Admitted: make(chan struct{}), flow: f, size: size, since: now}
	f.queue, f.active = append(f.queue, p), now
	f.waiting, r.waiting = f.waiting+size, r.waiting+size
	r.admit(now, f)
	return p
}

func (r *Regulator) admit(now time.Time, f *flow) {
	for len(f.queue) > 0 && (f.puts < f.least || f.underWay+f.queue[0].size <= f.bytesIn(r.lead)) {
		p := f.queue[0]
		r.dequeue(f, 0)
		f.puts, f.underWay = f.puts+1, f.underWay+p.size
		p.since, p.among = now, f.underWay
		close(p.Admitted)
	}
}

func (r *Regulator) dequeue(f *flow, i int) {
	size := f.queue[i].size
	f.queue, f.waiting, r.waiting = slices.Delete(f.queue, i, i+1), f.waiting-size, r.waiting-size
}

// Excuse leaves out of an admitted put's time a wait that has a bound of its own, and that costs the cluster nothing.
func (r *Regulator) Excuse(p *Put, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.since = p.since.Add(waited)
}

// Leave ends a put's request. If that has made versions, it stays under way until a Step finds that isSearchable.
// Otherwise that is nil.
func (r *Regulator) Leave(now time.Time, p *Put, isSearchable func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch f := p.flow; {
	case p.among == 0:
		r.dequeue(f, slices.Index(f.queue, p))
	case isSearchable == nil:
		r.end(now, p)
	default:
		p.isSearchable, r.committed = isSearchable, append(r.committed, p)
	}
	r.admit(now, p.flow)
}

// end learns the flow's rate by Little's law. A put counts by its part of what was under way, so the rate is renewed
// once in each round of puts. One that made no version says only how slow the flow may be.
func (r *Regulator) end(now time.Time, p *Put) {
	f, took := p.flow, max(now.Sub(p.since), time.Millisecond)
	f.puts, f.underWay, f.active = f.puts-1, f.underWay-p.size, now
	if p.isSearchable != nil || took > r.lead {
		f.rate += (float64(p.among)/took.Seconds() - f.rate) * float64(p.size) / float64(p.among)
	}
}

// Step takes the lead that the shards now ask for, and ends the puts that have become searchable.
func (r *Regulator) Step(now time.Time, lead time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lead = lead
	r.committed = slices.DeleteFunc(r.committed, func(p *Put) bool {
		isOver := p.isSearchable()
		if isOver {
			r.end(now, p)
		}
		return isOver
	})
	for name, f := range r.flows {
		r.admit(now, f)
		if f.puts == 0 && now.Sub(f.active) > forgetAfter {
			delete(r.flows, name)
		}
	}
}
