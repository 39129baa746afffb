package store

import (
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Poller reaches a store's replicas. Poll calls done exactly once.
type Poller interface {
	Replicas() int
	Poll(replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error))
}

// Majority polls every replica once, and calls done with the highest point of
// the first majority that have applied atLeast, which may be nil. It does no
// I/O of its own.
//
// It is the rule for acknowledging a write: only when it has succeeded with the
// write's point does every majority, and so every later fence, know of the write.
func Majority(p Poller, atLeast *wire.Point, timeout time.Duration, done func(*wire.Point, error)) {
	req := &wire.PollRequest{Await: atLeast.GetRevision()}
	if atLeast.GetTerm() != 0 {
		req.Witnessed = []*wire.Point{atLeast}
	}
	gather(p, req, atLeast, timeout, done)
}

// PointOf returns a write's point for Majority. Its revision alone would not tell
// it from another write of the same number, before or after the store went back.
func PointOf(outcome *wire.Outcome) *wire.Point {
	return &wire.Point{History: outcome.Point.History, Revision: outcome.Point.Revision, Term: outcome.Term}
}

// Confirm is Majority for points that something other than this client's polls has
// witnessed. It succeeds only if the store has them all, or is on hold for their loss.
func Confirm(p Poller, witnessed []*wire.Point, timeout time.Duration, done func(*wire.Point, error)) {
	gather(p, &wire.PollRequest{Witnessed: witnessed}, nil, timeout, done)
}

func gather(p Poller, req *wire.PollRequest, atLeast *wire.Point, timeout time.Duration, done func(*wire.Point, error)) {
	var mu sync.Mutex
	replies := make(quorum.Replies, p.Replicas())
	unanswered, failed, ended, cause := len(replies), 0, false, quorum.ErrDisagreement
	hear := func(replica int, resp *wire.PollResponse, err error) {
		mu.Lock()
		defer mu.Unlock()
		if ended {
			return
		}
		if err == nil && !token.PointOf(resp.Point).Covers(token.PointOf(atLeast)) {
			err = refusal.Unavailable(refusal.NoMajority, "a replica is of another history")
		}
		if unanswered--; err != nil {
			failed, cause = failed+1, quorum.Weightier(cause, err)
		} else {
			replies[replica] = resp
		}
		if members := replies.Majority(); members != nil {
			ended = true
			done(replies.Highest(members), nil)
		} else if unanswered == 0 || len(replies)-failed < replies.Size() {
			ended = true
			done(nil, quorum.Refusal("store", cause))
		}
	}
	for replica := range replies {
		p.Poll(replica, req, timeout, func(resp *wire.PollResponse, err error) { hear(replica, resp, err) })
	}
}
