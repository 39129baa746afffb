package fanout

import (
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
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
	// little, and would queue there while other replicas idle.
	mostSharers = 8
)

// A Peer is a *transport.Peer, except in tests.
type Peer interface {
	Queue(m wire.Method, req []byte, timeout time.Duration, done func([]byte, error)) transport.Call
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
}

// wait stands for how long a call would take there. It is under 1<<32.
func (r *route) wait() int64 {
	if unsent := r.unsent.Load(); unsent > 0 && unsent < mostSharers {
		return 0
	}
	usual := max(r.usual.Get(), time.Millisecond)
	return int64(min(r.inFlight.Load(), 1<<14)+doubling) * usual.Microseconds()
}
