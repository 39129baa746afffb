package index

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/transport"
)

const (
	// turnLength is how long a search runs before it lets others have a turn.
	turnLength = time.Millisecond
	// longestWait is the wait beyond which another replica will answer sooner.
	longestWait = 250 * time.Millisecond
	// placesPerCore bounds the waiting calls. One credential gets half of the places, which holds what gateways
	// let through during a stall (base/admission/window.go).
	placesPerCore = 1500
	// A paused search keeps its buffers. So a user or a credential with this many must go on with one of those.
	pausedPerUser, pausedPerCredential = 4, 64
	// A small node allows a credential fewer. Their buffers would take the memory of postings, and so prolong the overload.
	pausedPerCore = 8
)

// A call is one search, from its arrival to its reply.
type call struct {
	// abandoned is closed once its gateway has stopped waiting for it.
	abandoned <-chan struct{}
	body      []byte
	reply     transport.Reply
	arrived   time.Time

	user *flow
	// resume gives a paused search its next turn. It is nil until the search first pauses.
	resume chan struct{}
	// worked is the time of its turns that have ended.
	worked time.Duration
	// queued is how long it has waited for its turns, the last time from queuedAt.
	queued   time.Duration
	queuedAt time.Time
	// pressed says that its credential is so at some gateway.
	pressed bool
}

func (c *call) isPaused() bool { return c.resume != nil }

func (c *call) isAbandoned() bool {
	select {
	case <-c.abandoned:
		return true
	default:
		return false
	}
}

// A flow is the calls of the whole node, of one credential, or of one user of a credential. It is forgotten with its last call.
type flow struct {
	name     string
	parent   *flow
	children map[string]*flow
	// ready lists the children that have a call waiting.
	ready []*flow
	// calls counts those that are waiting or running. Some of the waiting are paused, and the rest have not begun.
	calls, waiting, paused int
	// served is the time that it has had, on the scale of its parent's now.
	served time.Duration
	// now is how much the child whose turn it is has had. One that was idle starts from there, so it can't save up.
	now time.Duration

	// Only a user's flow has these: its waiting calls in order, and their usual time.
	line []*call
	cost clock.Mean
}

func (f *flow) child(name []byte) *flow {
	if known := f.children[string(name)]; known != nil {
		return known
	}
	if f.children == nil {
		f.children = map[string]*flow{}
	}
	added := &flow{name: string(name), parent: f}
	f.children[added.name] = added
	return added
}

// leastServed returns the child whose turn it is.
func (f *flow) leastServed(onlyPaused bool) *flow {
	var least *flow
	for _, child := range f.ready {
		if onlyPaused && child.paused == 0 {
			continue
		}
		if least == nil || child.served <= least.served { // a tie goes to the newcomer
			least = child
		}
	}
	f.now = max(f.now, least.served)
	return least
}

// A fairQueue gives each credential an equal part of the node's time, and each user an equal part of their credential's.
// It is start-time fair queueing: whoever has been served least goes next. A long search comes back to the queue after
// each turn, so a short one waits only for a turn that is under way. It is not safe for concurrent use.
type fairQueue struct {
	all flow
	// cores is how many searches usually run at once.
	cores int
}

// push reports false, and queues nothing, if the call would wait too long.
func (q *fairQueue) push(credential, user []byte, c *call) bool {
	c.user = q.all.child(credential).child(user)
	for f := c.user; f != nil; f = f.parent {
		f.calls++
	}
	if !q.hasRoom(c.user) {
		q.forget(c)
		return false
	}
	q.enqueue(c)
	return true
}

// hasRoom lets a credential have only as many places as are still free, and a user a quarter of that. So a flood
// always leaves room for others.
func (q *fairQueue) hasRoom(user *flow) bool {
	free := placesPerCore*q.cores - q.all.waiting
	wait := time.Duration(user.waiting) * user.cost.Get() / time.Duration(q.cores)
	return user.parent.waiting < free && 4*user.waiting < free && wait <= longestWait
}

func (q *fairQueue) enqueue(c *call) {
	c.user.line = append(c.user.line, c)
	for f := c.user; f != nil; f = f.parent {
		if f.waiting == 0 && f.parent != nil {
			f.served = max(f.served, f.parent.now)
			f.parent.ready = append(f.parent.ready, f)
		}
		f.waiting++
		if c.isPaused() {
			f.paused++
		}
	}
}

// pop takes the next call, of which there must be one. Its turn must end with pause or finish.
func (q *fairQueue) pop() *call {
	credential := q.all.leastServed(false)
	onlyPaused := credential.paused >= min(pausedPerCredential, pausedPerCore*q.cores)
	user := credential.leastServed(onlyPaused)
	next := 0
	if onlyPaused || user.paused >= pausedPerUser {
		next = slices.IndexFunc(user.line, (*call).isPaused)
	}
	c := user.line[next]
	user.line = slices.Delete(user.line, next, next+1)
	for f := user; f != nil; f = f.parent {
		f.waiting--
		if c.isPaused() {
			f.paused--
		}
		if f.waiting == 0 && f.parent != nil {
			i := slices.Index(f.parent.ready, f)
			f.parent.ready = slices.Delete(f.parent.ready, i, i+1)
		}
		f.served += turnLength // in advance, so that one caller doesn't get every core before its first turn ends
	}
	return c
}

// pause ends a call's turn, and queues it for another.
func (q *fairQueue) pause(c *call, took time.Duration) {
	q.charge(c, took)
	if c.resume == nil {
		c.resume = make(chan struct{}, 1)
	}
	q.enqueue(c)
}

// finish ends a call's last turn.
func (q *fairQueue) finish(c *call, took time.Duration) {
	q.charge(c, took)
	c.user.cost.Add(c.worked, longestWait)
	q.forget(c)
}

// charge counts the time that a turn really took.
func (q *fairQueue) charge(c *call, took time.Duration) {
	took = min(took, longestWait)
	c.worked += took
	for f := c.user; f.parent != nil; f = f.parent {
		f.served += took - turnLength
	}
}

func (q *fairQueue) forget(c *call) {
	for f := c.user; f != nil; f = f.parent {
		if f.calls--; f.calls == 0 && f.parent != nil {
			// Time moves on by its equal part, or a steady stream of newcomers would always be ahead of a long search.
			f.parent.now += min(c.worked, turnLength) / time.Duration(len(f.parent.children))
			delete(f.parent.children, f.name)
		}
	}
}
