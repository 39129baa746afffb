package fanout

import (
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// A routeID names a kind of traffic. Each kind has its own connection to a replica, its own measure
// of the replica's speed and its own budget for hedges, so that none of them holds up another.
type routeID int

const (
	// lightRoute carries searches, small fetches and probes.
	lightRoute routeID = iota
	// heavyRoute carries the searches and small fetches of the heaviest callers, and all long lists.
	heavyRoute
	// largeRoute carries content that is too large for those two.
	largeRoute
	// stageRoute carries the content of puts.
	stageRoute
	routeCount
)

const (
	// slowest is the most that one search counts against its replica.
	slowest = 50 * time.Millisecond
	// doubling is how many calls in flight make a replica count as twice as slow.
	doubling = 6
	// mostSharers bounds the calls that go to one replica in order to share a write. More would save
	// little, and would queue there while other replicas idle. None is shared with four times as many in flight.
	mostSharers = 24
	// A route is warm for warmTicks after searches have overlapped on it, which is within the 40 ms for which TCP delays
	// acknowledging their reply. A call then carries that acknowledgment. So an idle, warm route counts as taking
	// warmPercent of its time, and a busy gateway keeps to as few replicas as its load needs.
	warmTicks   = 3
	warmPercent = 70
)

// A Peer is a *transport.Peer, except in tests. It copies each request.
type Peer interface {
	Queue(m wire.Method, req []byte, timeout time.Duration, done func([]byte, error)) transport.Call
	QueuePatiently(m wire.Method, req []byte, timeout time.Duration, done func([]byte, error)) transport.Call
	Receiving() bool
	Close()
}

// A route is one kind of traffic to one replica. Its connection is dialled when it is first used.
type route struct {
	peer     Peer
	inFlight atomic.Int32
	// unsent counts its calls in the outbox, whose write another call could share.
	unsent atomic.Int32
	// usual is the time that its searches take.
	usual clock.Mean
	// warmth is how many more ticks it is warm for.
	warmth atomic.Int32
}

// answered notes the reply to a search that no longer counts as in flight.
func (r *route) answered(took time.Duration) {
	r.usual.Add(took, slowest)
	if r.inFlight.Load() > 0 {
		r.warmth.Store(warmTicks)
	}
}

// cool is called at every tick.
func (r *route) cool() {
	if r.warmth.Load() > 0 {
		r.warmth.Add(-1)
	}
}

// wait stands for how long a call would take there. It is under 1<<32.
func (r *route) wait() int64 {
	if unsent := r.unsent.Load(); unsent > 0 && unsent < mostSharers && r.inFlight.Load() < 4*mostSharers {
		return 0
	}
	usual, inFlight := max(r.usual.Get(), time.Millisecond), r.inFlight.Load()
	if inFlight == 0 && r.warmth.Load() > 0 {
		usual = usual * warmPercent / 100
	}
	return int64(min(inFlight, 1<<14)+doubling) * usual.Microseconds()
}
