package index

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// leaveAfter is how long a former owner goes on searching a partition, for
	// the sake of searches that began under the old placement.
	leaveAfter = 10 * time.Second
	// stallAfter is how long a starting replica waits for content that doesn't come.
	stallAfter = 3 * time.Second
	// loadSlice is how many ops a load applies before it lets the feeds in.
	loadSlice = 2048
)

// A load brings in buckets that the replica hasn't been following. The feeds
// never stop for it: they keep those buckets' ops in its backlog.
type load struct {
	buckets keys.Set
	backlog map[*feed][]revised
}

type revised struct {
	op       *wire.Op
	revision uint64
}

func (r *replica) loadOf(b keys.Bucket) *load {
	switch {
	case b < keys.Partitions:
		return r.partitions[b].loading
	case b == keys.Folders, b == keys.Principals:
		return r.folders
	}
	return nil
}

// assigned reports whether this node's shard owns the partition, or is about to.
func (r *replica) assigned(b keys.Bucket) bool {
	me, placement := uint32(r.Node.Shard), r.placement
	return placement != nil && (placement.Owner[b] == me || len(placement.Next) > 0 && placement.Next[b] == me)
}

// reconcile begins loading the partitions that the placement gives this shard,
// and forgets those that it gave up a while ago. It needs r.mu.
func (r *replica) reconcile() {
	if r.placement == nil {
		return
	}
	var gained, lost []keys.Bucket
	now := time.Now()
	for b := range keys.Bucket(keys.Partitions) {
		switch p := &r.partitions[b]; {
		case r.assigned(b):
			if p.leaving = (time.Time{}); p.off() {
				gained = append(gained, b)
			}
		case !p.live:
		case p.leaving.IsZero():
			p.leaving = now.Add(leaveAfter)
		case now.After(p.leaving):
			lost = append(lost, b)
		}
	}
	if !r.subscribed.Has(keys.Folders) {
		gained = append(gained, keys.Folders)
	}
	if len(lost) > 0 {
		r.forget(lost)
	}
	if len(gained) > 0 {
		r.beginLoad(gained)
	}
}

func (r *replica) resubscribe() {
	r.subscribed = keys.NewSet(keys.Control, keys.Folders, keys.Principals)
	for b := range keys.Bucket(keys.Partitions) {
		if !r.partitions[b].off() {
			r.subscribed.Add(b)
		}
	}
}

func (r *replica) forget(buckets []keys.Bucket) {
	r.Log.Info("forgetting partitions", "count", len(buckets), "generation", r.placement.Generation)
	set := keys.NewSet(buckets...)
	r.documents.forget(set)
	r.unswept.noteAll()
	for slot := range r.missing.all {
		if set.Has(slot.Partition()) {
			r.missing.remove(slot)
		}
	}
	for _, b := range buckets {
		r.partitions[b] = partition{}
	}
	r.resubscribe()
	// First the view, so that a search that misses the rows sees that it must begin again.
	r.forgotten++
	r.publish()
	r.shard.Forget(set)
}

func (r *replica) beginLoad(buckets []keys.Bucket) {
	l := &load{buckets: keys.NewSet(buckets...), backlog: map[*feed][]revised{}}
	for _, b := range buckets {
		if b == keys.Folders {
			r.folders = l
		} else {
			r.partitions[b].loading = l
		}
	}
	r.resubscribe()
	r.tasks.Go(func() { r.load(l) })
}

// load takes the rules first, so that the shard can lay rows out by them. It reads the versions meanwhile.
func (r *replica) load(l *load) {
	began := time.Now()
	scanned, versions := map[*feed]uint64{}, make(chan scanResult, 1)
	r.tasks.Go(func() { versions <- r.scanAndAwait(&r.versions, &wire.ScanRequest{Buckets: l.buckets}, nil) })
	if l.buckets.Has(keys.Folders) && !r.loadFrozen() {
		return
	}
	rules := r.scanAndAwait(&r.permissions, &wire.ScanRequest{Buckets: l.buckets}, nil)
	read := time.Since(began)
	if scanned[&r.permissions] = rules.revision; !rules.ok || !r.loadRules(l, rules.ops) {
		return
	}
	ruled := time.Since(began)
	records := <-versions
	if scanned[&r.versions] = records.revision; !records.ok || !r.applyInSlices(&r.versions, records.ops) {
		return
	}
	if r.change(func() error { return r.endLoad(l, scanned) }) && l.buckets.Has(keys.Folders) {
		r.beginServing()
		r.tasks.Go(func() { r.scrub(r.ctx) })
	}
	r.Log.Info("loaded partitions", "took", time.Since(began).Round(time.Millisecond).String(),
		"reading_rules", read.Round(time.Millisecond).String(), "applying_rules", (ruled - read).Round(time.Millisecond).String())
}

// A scanResult is some buckets as of a revision that their feed has reached.
type scanResult struct {
	ops      []*wire.Op
	revision uint64
	ok       bool
}

func (r *replica) scanAndAwait(f *feed, req *wire.ScanRequest, isWanted func(*wire.Op) bool) scanResult {
	ops, revision, ok := r.scan(f, req, isWanted)
	return scanResult{ops, revision, ok && r.await(f, revision)}
}

// loadRules takes those of the first load at once, since nothing is being served. It reports whether the replica
// goes on.
func (r *replica) loadRules(l *load, ops []*wire.Op) bool {
	if !l.buckets.Has(keys.Folders) {
		return r.applyInSlices(&r.permissions, ops)
	}
	defer clear(ops)
	return r.change(func() error { return r.shard.LoadRules(factsAmong(ops)) })
}

// applyInSlices lets the feeds in between slices. It reports whether the replica goes on.
func (r *replica) applyInSlices(f *feed, ops []*wire.Op) bool {
	for slice := range slices.Chunk(ops, loadSlice) {
		if !r.change(func() error { return r.applyLoaded(f, slice) }) {
			return false
		}
		clear(slice)
	}
	return true
}

func (r *replica) applyLoaded(f *feed, ops []*wire.Op) error {
	defer r.flush()
	return f.apply(ops, 0)
}

// endLoad replays what the feeds have seen since the scans, and hands the buckets to them.
func (r *replica) endLoad(l *load, scanned map[*feed]uint64) error {
	for _, f := range []*feed{&r.permissions, &r.versions} {
		var ops []*wire.Op
		for _, later := range l.backlog[f] {
			if later.revision > scanned[f] || isFrozen(later.op) { // those had an earlier scan
				ops = append(ops, later.op)
			}
		}
		if err := r.applyLoaded(f, ops); err != nil {
			return err
		}
	}
	for b := range r.partitions {
		if p := &r.partitions[b]; p.loading == l {
			p.loading, p.live = nil, true
		}
	}
	if r.folders == l {
		r.folders = nil
	}
	return nil
}

// errScannedEnough ends a scan well.
var errScannedEnough = errors.New("the scan has passed the keys that were wanted")

// scan reads no earlier than the backlog begins, and up to the first op that is not wanted, if isWanted is set. Nothing is
// applied before the last page is in, so a failure leaves nothing to undo.
func (r *replica) scan(f *feed, req *wire.ScanRequest, isWanted func(*wire.Op) bool) (ops []*wire.Op, revision uint64, ok bool) {
	r.mu.Lock()
	from := f.at
	r.mu.Unlock()
	req.AtLeast = from.Revision
	for {
		var position *wire.Position
		ops = nil
		_, err := f.store.Scan(r.ctx, req, func(at *wire.Position, page []*wire.Op) error {
			position = at
			for _, op := range page {
				if isWanted != nil && !isWanted(op) {
					return errScannedEnough
				}
				ops = append(ops, op)
			}
			return nil
		})
		if err == nil || errors.Is(err, errScannedEnough) {
			if position.GetPoint().GetHistory() != from.History {
				r.fail(fmt.Errorf("%w: the %s store's", errStartOver, f.name))
			}
			return ops, position.GetPoint().GetRevision(), r.ctx.Err() == nil
		}
		if !clock.Sleep(r.ctx, retryPause) {
			return nil, 0, false
		}
		r.Log.Warn("scanning again", "store", f.name, "error", err)
	}
}

// await waits for a feed to reach a revision.
func (r *replica) await(f *feed, revision uint64) bool {
	return r.awaitView(func(*view) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return f.at.Revision >= revision
	})
}

// beginServing waits for the first load's content for as long as some keeps arriving.
func (r *replica) beginServing() {
	since := time.Now()
	for serving := false; !serving; {
		if !r.change(func() error {
			if r.missing.arrived.After(since) {
				since = r.missing.arrived
			}
			serving = r.missing.gapCount == 0 || time.Since(since) > stallAfter
			if serving {
				r.shard.Settle() // not before: a copied segment's rows wait for their content
			}
			r.serving = serving
			return nil
		}) || !serving && !clock.Sleep(r.ctx, followEvery) {
			return
		}
	}
}
