package fanout

import (
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// callTimeout bounds a call to a replica that is slow but alive.
	callTimeout = 5 * time.Second
	// A replica that has answered nothing for this many probes is down.
	silentProbes = 5
)

// A replica is what this gateway knows of one index node.
type replica struct {
	routes  [routeCount]route
	gateway *wakefulness
	silence silence
	pinging atomic.Bool
	// lastTrip is what its last ping took, in nanoseconds.
	lastTrip atomic.Int64
	// unanswered counts the probes since its last reply of any kind.
	unanswered atomic.Int32
	// unready says that it answers, but refuses searches.
	unready  atomic.Bool
	progress atomic.Pointer[wire.Progress]
	// remote says that it is outside the gateway's zone.
	remote atomic.Bool
	// covered counts the partitions of its shard's own that it searches whole.
	covered atomic.Int32
}

func (r *replica) up() bool { return r.unanswered.Load() < silentProbes }

// owesAnswer leaves out the calls that still wait in the outbox. Counting those would have a busy gateway ping healthy replicas.
func (r *replica) owesAnswer() bool {
	owed := r.silence.owed.Load()
	for i := range r.routes {
		owed -= r.routes[i].unsent.Load()
	}
	return owed > 0
}

// isSendingLarge allows for a short silence, since the answers to pings queue behind the reply on a slow link.
func (s *shard) isSendingLarge(r *replica) bool {
	return r.routes[largeRoute].peer.Receiving() && r.silence.ticks.Load() < s.stallTicks(r)
}

// inDoubt reports whether the replica is probed at every turn, so that it is found down or ready as soon in a shard
// of any size.
func (r *replica) inDoubt() bool {
	return r.silent() || r.unanswered.Load() > 0 || r.unready.Load() || r.progress.Load() == nil
}

// decayLatency makes a replica seem a little quicker, so that one that was slow is tried again.
func (r *replica) decayLatency() {
	for i := range r.routes {
		usual := &r.routes[i].usual
		usual.Set(usual.Get() * 15 / 16)
	}
}

// send calls done on the connection's reader.
func (r *replica) send(via routeID, m wire.Method, req []byte, timeout time.Duration, done func([]byte, error)) {
	r.queue(via, m, req, timeout, done).Flush()
}

// queue is send for a call that need not leave until it is flushed.
func (r *replica) queue(
	via routeID, m wire.Method, req []byte, timeout time.Duration, done func([]byte, error),
) transport.Call {
	r.silence.owed.Add(1)
	queue := Peer.Queue
	if via == largeRoute {
		queue = Peer.QueuePatiently
	}
	return queue(r.routes[via].peer, m, req, timeout, func(resp []byte, err error) {
		r.silence.owed.Add(-1)
		if refusal.ReasonOf(err) != refusal.Unreachable {
			r.unanswered.Store(0)
			r.silence.end()
		} else if via == lightRoute && m != wire.MethodHolds && !r.gateway.waking() { // Holds has a short timeout
			r.unanswered.Store(silentProbes)
		}
		done(resp, err)
	})
}

// askProgress calls done once the replica has answered or failed.
func (s *shard) askProgress(r *replica, req *wire.ProgressRequest, done func(error)) {
	r.send(lightRoute, wire.MethodProgress, encode(req), callTimeout, func(resp []byte, err error) {
		var p wire.Progress
		if err == nil && p.UnmarshalVT(resp) == nil {
			r.progress.Store(&p)
		}
		r.covered.Store(s.countOwned(p.Covers))
		r.unready.Store(countCovered(p.Covers) == 0)
		done(err)
	})
}
