package replica

import (
	"slices"
	"time"
)

// Writes wait for the log in flows, and each flow gets an equal part of it, by cost (self-clocked fair queueing). So a
// flood delays only itself, also if it is made of restrictions. A restriction is charged far less than any other write.
// It therefore goes first, and yet no flood of restrictions can stop the others.
const (
	// restrictionWeight is how many restrictions go for each other write of the same cost.
	restrictionWeight = 32
	// lightCost is the most that a restriction may cost, if it is to pass its own author's larger ones.
	lightCost = 8

	// A burst is served if that takes no more than longestWait, which leaves time to answer before the gateway gives up.
	// Past that, or past mostWaiting writes, a flow is overloaded until it is empty. A standing queue would only make
	// all its answers late, so its small writes are then refused after shortWait.
	longestWait, shortWait = 7 * time.Second, time.Second
	mostWaiting            = 4096
)

// A flowKey is what the writes of a flow have in common.
type flowKey struct {
	author           string
	restricts, light bool
	// Unstamped writes must let others pass until their batch is due.
	stamped bool
}

// A flow is never empty. Its writes keep their order.
type flow struct {
	flowKey
	writes []*Write
	// turn is the queue's clock at which its first write is due.
	turn       int
	overloaded bool
}

// A fairQueue has the writes that wait for their turns.
type fairQueue struct {
	flows []*flow
	// clock is the turn of the last write that was taken.
	clock int
}

func (q *fairQueue) isEmpty() bool { return len(q.flows) == 0 }

func (q *fairQueue) hasUnstamped() bool {
	return slices.ContainsFunc(q.flows, func(f *flow) bool { return !f.stamped })
}

func (q *fairQueue) push(w *Write) {
	key := flowKey{author: w.request.Author, restricts: w.Restricts, light: w.IsLightRestriction(), stamped: w.stamped}
	if i := slices.IndexFunc(q.flows, func(f *flow) bool { return f.flowKey == key }); i >= 0 {
		q.flows[i].writes = append(q.flows[i].writes, w)
	} else {
		q.flows = append(q.flows, &flow{flowKey: key, writes: []*Write{w}, turn: q.clock + w.charge()})
	}
}

func (w *Write) charge() int {
	if w.Restricts {
		return w.cost
	}
	return w.cost * restrictionWeight
}

// take removes the write whose turn is next. It returns nil if there is none.
func (q *fairQueue) take(unstampedToo bool) *Write {
	var next *flow
	for _, f := range q.flows {
		if (f.stamped || unstampedToo) && (next == nil || f.turn < next.turn) {
			next = f
		}
	}
	if next == nil {
		return nil
	}
	q.clock = max(q.clock, next.turn)
	taken := next.pop()
	if len(next.writes) > 0 {
		next.turn = q.clock + next.writes[0].charge()
	} else {
		q.dropEmpty()
	}
	return taken
}

func (f *flow) pop() *Write {
	first := f.writes[0]
	f.writes[0], f.writes = nil, f.writes[1:]
	return first
}

func (q *fairQueue) dropEmpty() {
	q.flows = slices.DeleteFunc(q.flows, func(f *flow) bool { return len(f.writes) == 0 })
}

// shed removes the writes that have waited too long.
func (q *fairQueue) shed(now time.Duration) (excess []*Write) {
	for _, f := range q.flows {
		f.overloaded = f.overloaded || len(f.writes) > mostWaiting || now-f.writes[0].arrived > longestWait
		for len(f.writes) > 0 && now-f.writes[0].arrived > f.patience() {
			excess = append(excess, f.pop())
		}
	}
	q.dropEmpty()
	return excess
}

func (f *flow) patience() time.Duration {
	if f.overloaded && !f.writes[0].bulk {
		return shortWait
	}
	return longestWait
}

func (q *fairQueue) all() (writes []*Write) {
	for _, f := range q.flows {
		writes = append(writes, f.writes...)
	}
	return writes
}
