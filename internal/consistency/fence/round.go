package fence

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A tally is what one round has heard from one store.
type tally struct {
	// point is the highest that the first majority reported.
	point token.Point
	// timeFloor is the store's, at that point.
	timeFloor int64
	readings  []reading
	err       error
	// final says that no more readings will come, and partial that some replicas were never asked.
	final, partial bool
}

// A round polls each replica at most once, and counts no reply to another round's poll.
type round struct {
	tally
	began, lateAt time.Duration
	// unasked has the replicas that are yet to be polled, best first.
	unasked    []int
	unanswered []int
	replies    quorum.Replies
	heard      []reading // one for each reply
	members    []int     // the first majority, or nil
	cause      error     // why there is no majority, if there is none
	waiters    []waiter
}

func newRound(replicas []int, waiters []waiter, now time.Duration) *round {
	n := len(replicas)
	return &round{
		began: now, unasked: replicas, waiters: waiters, cause: quorum.ErrDisagreement,
		replies: make(quorum.Replies, n), heard: make([]reading, 0, n),
		tally: tally{readings: make([]reading, 0, n)},
	}
}

// ask returns polls of the next n replicas.
func (r *round) ask(n int, now time.Duration) []poll {
	polls := make([]poll, n)
	for i, replica := range r.unasked[:n] {
		polls[i] = poll{round: r, replica: replica, sent: now}
	}
	r.unanswered = append(r.unanswered, r.unasked[:n]...)
	r.unasked = r.unasked[n:]
	return polls
}

// count takes a reply. The first majority fixes the point, and any replica that agrees with it adds its clock.
func (r *round) count(p poll, reply *wire.PollResponse, err error, now time.Duration) {
	r.unanswered = slices.DeleteFunc(r.unanswered, func(replica int) bool { return replica == p.replica })
	r.final, r.partial = len(r.unanswered) == 0, len(r.unasked) > 0
	if err != nil {
		r.cause = quorum.Weightier(r.cause, err)
		return
	}
	r.replies[p.replica] = reply
	fresh := len(r.heard)
	r.heard = append(r.heard, reading{replica: p.replica, clock: reply.Clock, sent: p.sent, received: now})
	if r.members == nil {
		if r.members, fresh = r.replies.Majority(), 0; r.members == nil {
			return
		}
		r.point = token.PointOf(r.replies.Highest(r.members))
		for _, member := range r.members { // one that is behind may have a floor that has since been reset
			if reply := r.replies[member]; token.PointOf(reply.Point) == r.point {
				r.timeFloor = max(r.timeFloor, reply.TimeFloor)
			}
		}
	}
	for _, reading := range r.heard[fresh:] {
		if r.replies.Agrees(reading.replica, r.members) {
			r.readings = append(r.readings, reading)
		}
	}
}

// mayGetMajority reports whether the replies that are still to be had could complete one.
func (r *round) mayGetMajority() bool {
	left := len(r.unanswered) + len(r.unasked)
	return left > 0 && len(r.heard)+left >= r.replies.Size()
}

// pace returns the widest gap that a member of the majority has asked for.
func (r *round) pace() (widest time.Duration) {
	for _, member := range r.members {
		widest = max(widest, time.Duration(r.replies[member].PaceUs)*time.Microsecond)
	}
	return widest
}

// refusal says why the round has no majority.
func (r *round) refusal(store token.Store) error {
	if refusal.ReasonOf(r.cause) == refusal.Held {
		return refusal.Unavailable(refusal.Held, "the %s says: %s", store, refusal.Message(r.cause))
	}
	return quorum.Refusal(store.String(), r.cause)
}
