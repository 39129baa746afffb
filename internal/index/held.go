package index

import (
	"bytes"
	"slices"
	"time"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Each time that a shard takes changes in, it pays for a tree of folders, or a segment and its merge, however few they are.
// So in a steady stream it holds them, and takes many in at once. It reads the store as often as ever, since that is how it
// witnesses it. journal/holding-changes.md has the figures.

// A holding says how long a feed's changes may be held, and how many ops are worth taking in.
type holding struct {
	longest time.Duration
	ops     int
}

var (
	rulesHolding = holding{5 * followEvery, 1024}
	// Puts go at the pace of the index, so versions are held for well under searchedLead.
	versionsHolding = holding{3 * followEvery, 16}
)

// held is what a feed has read and not applied, as if it had come in one batch.
type held struct {
	req   *wire.FollowRequest
	batch *wire.Batch
}

// nextRequest asks for what follows the held changes. It needs r.mu.
func (r *replica) nextRequest(f *feed) *wire.FollowRequest {
	req := &wire.FollowRequest{After: f.at, Buckets: r.subscribed, WaitMs: uint32(followWait.Milliseconds()), Abridged: true}
	if h := f.held.Load(); h != nil && bytes.Equal(h.req.Buckets, r.subscribed) {
		req.After = &wire.Point{History: h.batch.History, Revision: h.batch.Through}
	} else {
		f.held.Store(nil)
	}
	return req
}

// take adds a batch to the held changes, and reports whether they are due. It needs r.mu.
func (r *replica) take(f *feed, req *wire.FollowRequest, batch *wire.Batch, mayHold bool) (isDue bool) {
	h := f.held.Load()
	switch {
	case batch.Gone || batch.History != f.at.History:
		f.held.Store(&held{req, batch})
		return true
	case h != nil:
		h.batch.Changes, h.batch.Through = append(h.batch.Changes, batch.Changes...), max(h.batch.Through, batch.Through)
	case req.After.Revision != f.at.Revision: // what was held has been dropped, for other buckets
		return false
	default:
		h = &held{req, batch}
		f.held.Store(h)
		f.release.Reset(f.holding.longest)
	}
	return !mayHold || batch.Through <= req.After.Revision || countOps(h.batch) >= f.holding.ops ||
		slices.ContainsFunc(batch.Changes, steersShard)
}

// mayHold is false while something waits for the feeds: a caller, a load, or puts that must slow down for the memory's sake.
func (r *replica) mayHold() bool {
	return time.Now().UnixNano() >= r.wantedUntil.Load() && r.view.Load().whole && r.shard.MemoryPressure() == 0
}

func steersShard(change *wire.Change) bool {
	return slices.ContainsFunc(change.Ops, func(op *wire.Op) bool {
		return bytes.Equal(op.Key, keys.PlacementKey) || bytes.Equal(op.Key, keys.EpochKey)
	})
}

// applyHeld reports whether the replica goes on.
func (r *replica) applyHeld(f *feed) bool {
	return f.held.Load() == nil || r.change(func() error { return r.advanceByHeld(f) })
}

func (r *replica) advanceByHeld(f *feed) error {
	h := f.held.Swap(nil)
	if h == nil {
		return nil
	}
	f.release.Stop()
	return r.advance(f, h.req, h.batch)
}

// hurry is for a caller that waits for revisions that the replica lacks.
func (r *replica) hurry() {
	r.wantedUntil.Store(time.Now().Add(followEvery).UnixNano())
	r.progressWanted.ring()
	r.permissions.release.Reset(0)
	r.versions.release.Reset(0)
}
