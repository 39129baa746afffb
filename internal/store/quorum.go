package store

import (
	"sync"
	"time"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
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
	var mu sync.Mutex
	needed := p.Replicas()/2 + 1
	spare, highest := p.Replicas()-needed, atLeast
	hear := func(resp *wire.PollResponse, err error) {
		mu.Lock()
		defer mu.Unlock()
		if needed == 0 || spare < 0 {
			return
		}
		point := resp.GetPoint()
		if err == nil && (highest != nil && point.GetHistory() != highest.History || point.GetRevision() < atLeast.GetRevision()) {
			err = refusal.Unavailable(refusal.NoMajority, "a replica is of another history")
		}
		if err != nil {
			if spare--; spare < 0 {
				done(nil, refusal.Unavailable(refusal.NoMajority, "no majority of the store answered: %s", refusal.Message(err)))
			}
			return
		}
		if point.GetRevision() >= highest.GetRevision() {
			highest = point
		}
		if needed--; needed == 0 {
			done(highest, nil)
		}
	}
	req := &wire.PollRequest{Await: atLeast.GetRevision()}
	for replica := range p.Replicas() {
		p.Poll(replica, req, timeout, hear)
	}
}
