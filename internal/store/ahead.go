package store

import (
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// PollAhead asks every replica to answer once it has applied a request, so that
// the polls travel beside the write and not after its outcome.
func PollAhead(p Poller, requestID string, timeout time.Duration) *Ahead {
	a := &Ahead{Poller: p, polls: make([]earlyPoll, p.Replicas())}
	for i := range a.polls {
		p.Poll(i, &wire.PollRequest{AwaitRequest: requestID}, timeout, a.polls[i].end)
	}
	return a
}

// pollAfter returns an Ahead that has no early answers, other than the leader's.
func pollAfter(p Poller) *Ahead {
	return &Ahead{Poller: p, polls: make([]earlyPoll, p.Replicas()), askedNone: true}
}

// Ahead is a Poller that gives each early answer once, to a poll whose revision it has
// reached in the same term, and otherwise asks again.
//
// To Majority, such an answer is one that the network has delayed. It shows
// that a write is applied, but not what is newest, so it can't make a fence.
type Ahead struct {
	Poller
	polls     []earlyPoll
	askedNone bool
}

// AnswerWrite is the leader's reply to a write that it has applied. poll came with the write.
func AnswerWrite(leader *replica.Replica, outcome *wire.Outcome, poll *wire.PollRequest) *wire.WriteResponse {
	resp := &wire.WriteResponse{Outcome: outcome}
	awaitsNothing := &wire.PollRequest{Witnessed: poll.GetWitnessed()}
	leader.Poll(awaitsNothing, func(applied *wire.PollResponse, _ error) { resp.Applied = applied })
	return resp
}

// Hear takes the leader's early answer from its reply to the write. If that has none, the leader will be asked again.
func (a *Ahead) Hear(leader int, applied *wire.PollResponse) { a.polls[leader].end(applied, nil) }

// Poll implements Poller.
func (a *Ahead) Poll(replica int, req *wire.PollRequest, timeout time.Duration, done func(*wire.PollResponse, error)) {
	if a.askedNone {
		a.polls[replica].end(nil, nil)
	}
	a.polls[replica].take(func(resp *wire.PollResponse) {
		otherLeader := func(write *wire.Point) bool { return write.Term != resp.GetPointTerm() }
		if req.Await > 0 && resp.GetPoint().GetRevision() >= req.Await && !slices.ContainsFunc(req.Witnessed, otherLeader) {
			done(resp, nil)
		} else {
			a.Poller.Poll(replica, req, timeout, done)
		}
	})
}

// An earlyPoll hands its first answer, nil after an error, to the first taker, whichever of them comes first.
type earlyPoll struct {
	mu    sync.Mutex
	ended bool
	resp  *wire.PollResponse
	taker func(*wire.PollResponse)
}

func (e *earlyPoll) end(resp *wire.PollResponse, _ error) {
	e.mu.Lock()
	first, taker := !e.ended, e.taker
	if first {
		e.ended, e.resp = true, resp
	}
	e.mu.Unlock()
	if first && taker != nil {
		taker(resp)
	}
}

func (e *earlyPoll) take(taker func(*wire.PollResponse)) {
	e.mu.Lock()
	first, ended, resp := e.taker == nil, e.ended, e.resp
	if first {
		e.taker = taker
	}
	e.mu.Unlock()
	if !first {
		taker(nil)
	} else if ended {
		taker(resp)
	}
}
