package index

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// errStartOver ends a replica whose state can't be brought up to date by following.
var errStartOver = errors.New("a store's history is another, or no longer kept")

// A replica is the shard and all that is known about it, under one history of
// each store. When either history goes, so does the replica.
type replica struct {
	*node
	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup
	shard *shard.Shard
	// urgent bounds the copies of fresh content that run at once, and patient the long jobs.
	urgent, patient *semaphore.Weighted
	// pacing is held by the long job that is running, while searches arrive.
	pacing sync.Mutex
	// usualVoter counts, for a serving copy, the voters that have failed it. That picks the one that it asks first.
	usualVoter atomic.Uint32
	unnamed    unnamedContent
	latecomers latecomers
	// lacked is the last change of the version store by which the shard may have lost a document whose new content was missing.
	lacked atomic.Uint64

	// wantedUntil ends, in nanoseconds since 1970, the time in which no change is held since a caller waits.
	wantedUntil atomic.Int64

	// mu orders all changes to the shard. Searches never take it: they read the view.
	mu                    sync.Mutex
	permissions, versions feed
	subscribed            keys.Set // replaced, never changed
	placement             *wire.Placement
	epoch                 uint64
	partitions            [keys.Partitions]partition
	// folders is the load that the folder bucket waits for.
	folders   *load
	documents *documents
	missing   missingSet
	// serving is set once the first load is over.
	serving bool
	// standInsChecked is set once repairStandIns has asked each peer, and standInsLacking counts what it couldn't copy.
	standInsChecked bool
	standInsLacking int
	// unretracted has the blobs with blank chunks whose retractions the version store has lost.
	unretracted []*wire.ErasedResponse_Blob
	// forgotten counts the times that partitions were forgotten.
	forgotten int
}

type partition struct {
	// A partition is off, loading or live.
	loading *load
	live    bool
	// leaving is when a partition that has been given up is forgotten.
	leaving time.Time
	digest  uint64
}

func (p *partition) off() bool { return !p.live && p.loading == nil }

// runReplica returns when ctx ends or the replica must start over.
func (n *node) runReplica(ctx context.Context) error {
	r := &replica{
		node: n, shard: n.openShard(ctx), urgent: semaphore.NewWeighted(4), patient: semaphore.NewWeighted(4),
		subscribed: keys.NewSet(keys.Control), documents: newDocuments(), missing: newMissingSet(),
		standInsChecked: n.Node.Copy,
	}
	r.permissions = feed{name: "permission", store: n.Permissions, apply: r.applyRules, joinsRevisions: true, holding: rulesHolding}
	r.versions = feed{name: "version", store: n.Versions, apply: r.applyVersions, holding: versionsHolding}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	for _, f := range []*feed{&r.permissions, &r.versions} {
		f.release = time.AfterFunc(0, func() { r.applyHeld(f) })
	}
	defer r.close()
	if r.begin() {
		began := time.Now()
		r.tasks.Go(func() { r.follow(&r.permissions, began) })
		r.tasks.Go(func() { r.follow(&r.versions, began) })
		r.tasks.Go(r.reclaim)
		r.tasks.Go(r.findLostRetractions)
		r.tasks.Go(r.repairStandIns)
	}
	<-r.ctx.Done()
	return context.Cause(r.ctx)
}

// begin takes the fences that the feeds start from. Whatever is loaded later is
// no older, so a replica never serves what it held before its start.
func (r *replica) begin() bool {
	var control *wire.GetResponse
	for {
		var err error
		if r.permissions.at, control, err = r.fences(); err == nil {
			break
		}
		r.setView(&view{problem: err.Error()})
		if !clock.Sleep(r.ctx, retryPause) {
			return false
		}
	}
	r.versions.at = control.GetPosition().GetPoint()
	r.permissions.heard, r.versions.heard = time.Now(), time.Now()
	return r.change(func() error { return r.applyVersions(control.Ops, 0) })
}

func (r *replica) fences() (permissions *wire.Point, control *wire.GetResponse, err error) {
	if permissions, err = r.Permissions.Fence(r.ctx); err != nil {
		return nil, nil, fmt.Errorf("waiting for a majority of the permission store: %w", err)
	}
	versions, err := r.Versions.Fence(r.ctx)
	if err == nil {
		req := &wire.GetRequest{Keys: [][]byte{keys.PlacementKey, keys.EpochKey}, AtLeast: versions.Revision}
		control, err = r.Versions.Get(r.ctx, req)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("waiting for a majority of the version store: %w", err)
	}
	return permissions, control, nil
}

// change runs edit under the lock and publishes the outcome. An error ends the
// replica. It reports whether the replica goes on.
func (r *replica) change(edit func() error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	if err := edit(); err != nil {
		r.fail(err)
		return false
	}
	r.reconcile()
	r.publish()
	return true
}

// close needs r.ctx to have ended, after which no change begins.
func (r *replica) close() {
	r.mu.Lock()
	r.setView(&view{problem: "loading the shard again"})
	r.mu.Unlock()
	r.tasks.Wait()
	r.shard.Close()
}
