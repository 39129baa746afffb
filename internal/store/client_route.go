package store

import (
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// A route is the way that one write takes to the leader: directly, or through a follower (relay.go).
type route struct {
	*Client
	// misses counts the tries in a row that have not reached the leader.
	misses int
}

// carrier returns the replica to send the write to. That is the leader, unless it doesn't answer polls or this write
// has failed to reach it. The followers then take turns, and after each has had one the leader gets another.
func (r *route) carrier(leader int) int {
	if r.misses%r.Replicas() == 0 && !r.quick[leader].silent.Load() {
		return leader
	}
	first := int(r.relayFirst.Load())
	for i := range r.Replicas() {
		if follower := (first + i) % r.Replicas(); follower != leader && !r.quick[follower].silent.Load() {
			return follower
		}
	}
	return leader
}

// isBlocked reports whether a carrier has fallen silent, and another would be chosen now.
func (r *route) isBlocked(carrier, leader int) bool {
	return r.quick[carrier].silent.Load() && r.carrier(leader) != carrier
}

// failed takes the passing error with which a try has ended.
func (r *route) failed(carrier, leader int, err error) {
	if carrier != leader {
		r.relayFirst.Store(int32((carrier + 1) % r.Replicas()))
	}
	if carrier != leader || refusal.ReasonOf(err) == refusal.Unreachable {
		r.misses++
	}
}

// notePoll learns from a poll's end whether its replica can be reached. One that awaits a revision may be late at
// a replica that is merely behind.
func (l *quickLink) notePoll(req *wire.PollRequest, err error) {
	silent := err != nil && refusal.ReasonOf(err) == refusal.Unreachable
	if silent != l.silent.Load() && (!silent || req.Await == 0) {
		l.silent.Store(silent)
	}
}
