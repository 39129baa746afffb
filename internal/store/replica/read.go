package replica

import (
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/feed"
	"larkmoor.example/picket/internal/store/state"
)

// Any goroutine may call the methods in this file.

const (
	// awaitLimit is how long a poll may wait for its revision.
	awaitLimit = 5 * time.Second
	// RequestLimit is how long it may wait for its request, which may never come, or come inside a fetched state.
	RequestLimit = 250 * time.Millisecond
)

// Poll answers from memory, at once or when what it awaits is applied.
func (r *Replica) Poll(req *wire.PollRequest, reply func(*wire.PollResponse, error)) {
	r.feed.AwaitRequest(req.AwaitRequest, int(RequestLimit/TickEvery), func() {
		r.feed.Poll(req, int(awaitLimit/TickEvery), func(resp *wire.PollResponse, err error) {
			if (err != nil || resp.Unsure) && r.feed.Disputes(req.Witnessed) {
				r.disputed.Store(&req.Witnessed)
			}
			if err == nil {
				resp.TimeFloor = r.state.Load().TimeFloor()
			}
			reply(resp, err)
		})
	})
}

// Await calls wake when the revision is applied, when about that long has
// passed, or when the replica isn't serving. wake must not block.
func (r *Replica) Await(revision uint64, limit time.Duration, wake func()) {
	r.feed.Await(revision, int(limit/TickEvery)+1, wake)
}

// Applied returns the applied point, if the replica is serving.
func (r *Replica) Applied() (*wire.Point, error) { return r.feed.Applied() }

// Unapplied returns about how many committed entries wait to be applied. It is 0 unless the replica is serving.
func (r *Replica) Unapplied() uint64 {
	applied, err := r.feed.Applied()
	if err != nil {
		return 0
	}
	return max(r.toApply.Load(), applied.Revision) - applied.Revision
}

// View pins the state, if the replica is serving and has reached the revision.
func (r *Replica) View(atLeast uint64) (*state.View, error) {
	applied, err := r.feed.Applied()
	if err != nil {
		return nil, err
	}
	if applied.Revision < atLeast {
		return nil, refusal.Unavailable(refusal.CatchingUp, "the replica is at revision %d, short of %d", applied.Revision, atLeast)
	}
	return r.state.Load().View()
}

// RequestIDIsNew is state.State.RequestIDIsNew, and false unless the replica is serving.
func (r *Replica) RequestIDIsNew(requestID string) bool {
	_, err := r.feed.Applied()
	return err == nil && r.state.Load().RequestIDIsNew(requestID)
}

// RequestIDUsed answers a read that asks for nothing else. Its position has only a point and a term.
func (r *Replica) RequestIDUsed(author, requestID string) (*wire.GetResponse, error) {
	applied, err := r.feed.Applied()
	if err != nil {
		return nil, err
	}
	used, err := r.state.Load().RequestIDUsed(author, requestID)
	position := &wire.Position{Point: applied, Term: r.feed.TermOf(applied.Revision)}
	return &wire.GetResponse{Position: position, RequestIdUsed: used}, err
}

// leastAbridged is the size up to which a value costs less to send than to look through.
const leastAbridged = 64

// Page returns one page of a scan of a view.
func (r *Replica) Page(view *state.View, req *wire.ScanRequest) (*wire.ScanResponse, error) {
	ops, next, err := view.Scan(req.Buckets, req.Start, r.cfg.PageBytes)
	if abridger, ok := r.cfg.Machine.(state.Abridger); ok && req.Abridged {
		for _, op := range ops {
			if len(op.Value) > leastAbridged {
				op.Value = abridger.Abridge(op.Key, op.Value)
			}
		}
	}
	return &wire.ScanResponse{Position: view.Position, Ops: ops, Next: next}, err
}

// Changes answers a follow with what there is now. It may read the disk.
func (r *Replica) Changes(req *wire.FollowRequest) (*wire.Batch, error) {
	batch, err := r.unfiltered(req)
	if err != nil {
		return nil, err
	}
	batch.Term = r.feed.TermOf(batch.Through)
	if len(req.Buckets) > 0 {
		for i, change := range batch.Changes {
			batch.Changes[i] = feed.Within(change, req.Buckets)
		}
	}
	return batch, nil
}

func (r *Replica) unfiltered(req *wire.FollowRequest) (*wire.Batch, error) {
	applied, err := r.feed.Applied()
	if err != nil {
		return nil, err
	}
	if after := req.After.GetRevision(); req.After.GetHistory() == applied.History && after >= applied.Revision {
		return &wire.Batch{History: applied.History, After: after, Through: after}, nil
	}
	limit := r.cfg.PageBytes
	if req.OnlyNext {
		limit = 1
	}
	if _, abridges := r.cfg.Machine.(state.Abridger); !req.Audit && (req.Abridged || !abridges) {
		if batch := r.feed.Changes(req.After, limit); batch != nil {
			return batch, nil
		}
	}
	view, err := r.View(0)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	batch, err := view.Changes(req.After, limit)
	if errors.Is(err, state.ErrHistoryMissing) && r.historyAway.Load() && !req.Audit {
		after := req.After.GetRevision() // a follower can do without it, by scanning
		return &wire.Batch{History: applied.History, After: after, Through: after, Gone: true}, nil
	}
	if err == nil && !req.Audit {
		for i, change := range batch.Changes {
			batch.Changes[i] = feed.Plain(change)
		}
	}
	return batch, err
}
