package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// silenceAfter is how long a store may go unheard before that is a problem.
const silenceAfter = 5 * time.Second

// A view is the replica as of its last change, for those who must not wait for the next.
type view struct {
	// replica is nil between replicas.
	replica *replica
	// changed is closed when the view is replaced.
	changed chan struct{}

	serving   bool
	forgotten int
	// progress is nil unless serving.
	progress  *wire.Progress
	placement *wire.Placement
	// applied is the version log's position, which may be ahead of progress.
	applied *wire.Point
	// whole says that every partition of this shard is covered, and that what it keeps for others has been looked for.
	whole   bool
	problem string
	missing int
	digest  uint64
	// lostRetractions counts the documents with erased chunks that are not retracted.
	lostRetractions int
	// heard is when each store last answered, and stuck since when content has held progress back.
	permissionsHeard, versionsHeard, stuck time.Time
}

// setView has one caller at a time: the holder of the replica's lock, or Run between replicas.
func (n *node) setView(v *view) {
	v.changed = make(chan struct{})
	if old := n.view.Swap(v); old != nil {
		close(old.changed)
	}
}

// publish needs r.mu.
func (r *replica) publish() {
	v := &view{
		replica: r, serving: r.serving, forgotten: r.forgotten, placement: r.placement, applied: r.versions.at,
		missing:          len(r.missing.all) + r.standInsLacking,
		permissionsHeard: r.permissions.heard, versionsHeard: r.versions.heard,
	}
	v.lostRetractions = r.countLostRetractions()
	covers, uncovered := keys.NewSet(), 0
	for b := range keys.Bucket(keys.Partitions) {
		p := &r.partitions[b]
		if p.live && r.missing.gaps[b] == 0 {
			covers.Add(b)
		}
		if r.assigned(b) {
			v.digest += p.digest
			if !covers.Has(b) {
				uncovered++
			}
		}
	}
	v.whole, v.problem = r.serving && uncovered == 0 && r.standInsChecked, r.problem(uncovered)
	if r.serving {
		v.progress = &wire.Progress{
			Permissions: r.permissions.at.Revision, PermissionsHistory: r.permissions.at.History,
			VersionsHistory: r.versions.at.History, Covers: covers,
		}
		v.progress.Versions, v.stuck = r.missing.searchable(r.versions.at.Revision)
	}
	r.setView(v)
}

func (r *replica) problem(uncovered int) string {
	switch {
	case r.placement == nil:
		return "waiting for a gateway to write the first placement"
	case r.missing.lost > 0:
		return fmt.Sprintf("%d partitions are incomplete, for no index node that answers has all the content of %d documents: "+
			"bring back the index nodes that are down; if their disks are gone for good, run picket release, which lists "+
			"the documents and gives up any kept versions that are lost, and put those documents again", uncovered, len(r.missing.all))
	case r.missing.gapCount > 0:
		return fmt.Sprintf("copying the content of %d documents from other index nodes", r.missing.gapCount)
	case uncovered > 0 || !r.serving:
		return fmt.Sprintf("loading %d partitions", uncovered)
	case !r.standInsChecked:
		return "copying the content that its shard keeps for other shards"
	}
	return ""
}

// awaitView waits for a view that passes a test. It reports whether the replica goes on.
func (r *replica) awaitView(passes func(*view) bool) bool {
	for v := r.view.Load(); !passes(v); v = r.view.Load() {
		select {
		case <-v.changed:
		case <-r.ctx.Done():
			return false
		}
	}
	return true
}

// progress answers with nothing covered while the node isn't serving.
func (n *node) progress(ctx context.Context, req *wire.ProgressRequest) (*wire.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(req.WaitMs)*time.Millisecond)
	defer cancel()
	for {
		v := n.view.Load()
		if v.serving && (ctx.Err() != nil || v.progress.Permissions >= req.Permissions && v.progress.Versions >= req.Versions) {
			return v.withPutLead(time.Now()), nil
		}
		if ctx.Err() != nil {
			return &wire.Progress{}, nil
		}
		if v.serving {
			v.replica.hurry()
		}
		select {
		case <-v.changed:
		case <-ctx.Done():
		}
	}
}

func (n *node) status(context.Context, *wire.Empty) (*wire.NodeStatus, error) {
	v := n.view.Load()
	stats := v.stats()
	size := &wire.ShardSize{Provisional: true}
	if v.replica != nil {
		size = n.measure(v.replica.shard)
	}
	return &wire.NodeStatus{
		Ready: v.ready(), Problem: cmp.Or(n.problem(v), v.shardProblem()), Faults: n.faults(stats), Clock: time.Now().UnixMicro(),
		Warnings: slices.Concat(warnings(stats), outgrown(size, stats.Documents, stats.Rows, n.space.Dimensions), v.memoryWarnings(), n.pagingWarnings(v)), Size: size,
		Permissions: v.progress.GetPermissions(), Versions: v.progress.GetVersions(),
		Documents: uint64(stats.Documents), Chunks: uint64(stats.Rows), Merging: stats.Merging || v.serving && v.replica.shard.IsCold(),
		Digest: v.digest, MissingContent: uint64(v.missing), LagMicros: v.lag().Microseconds(),
	}, nil
}

func (v *view) stats() (stats shard.Stats) {
	if v.replica != nil {
		stats = v.replica.shard.Stats()
	}
	return stats
}

// ready reports whether the whole shard can be searched, by words too, and at its usual cost. A rolling restart waits for that.
func (v *view) ready() bool { return v.whole && v.shardProblem() == "" }

func (v *view) shardProblem() string {
	problem := segmentsProblem(v.stats())
	if problem == "" && v.serving && v.replica.shard.IsWarming() {
		return "is reading new segments into memory: it answers meanwhile, but more slowly, so gateways prefer its peers"
	}
	return problem
}

func segmentsProblem(stats shard.Stats) string {
	if stats.DamagedRows > 0 {
		return fmt.Sprintf("is making the damaged vectors of %d chunks again: searches by a vector "+
			"are partial", stats.DamagedRows)
	}
	if stats.WordlessRows == 0 {
		return ""
	}
	return fmt.Sprintf("is preparing the postings of %d chunks: it searches by vector meanwhile, and searches by words "+
		"that it answers are partial", stats.WordlessRows)
}

func warnings(stats shard.Stats) (warnings []string) {
	if stats.PutOff != "" {
		warnings = append(warnings, fmt.Sprintf("has put off a merge (%s), so searches are slower: "+
			"free some space, or run picket shard add", stats.PutOff))
	}
	if stats.OutdatedRows > 0 {
		warnings = append(warnings, fmt.Sprintf("has yet to upgrade the postings of %d chunks (%s): searches with prefixes or fields "+
			"go to another replica, or are partial if none is ready", stats.OutdatedRows, cmp.Or(stats.UpgradeFailure, "replicas take turns")))
	} else if stats.TextlessRows > 0 {
		warnings = append(warnings, fmt.Sprintf("has yet to upgrade the postings of %d chunks (%s): their text is read from the disk",
			stats.TextlessRows, cmp.Or(stats.UpgradeFailure, "replicas take turns")))
	}
	return warnings
}

func (n *node) faults(stats shard.Stats) (faults []string) {
	if stats.WordsFailure != "" {
		faults = append(faults, fmt.Sprintf("can't search by words, for it can't make the postings of %d chunks (%s): "+
			"if the disk is at fault, free some space or replace it; it tries again within a minute",
			stats.WordlessRows, stats.WordsFailure))
	}
	if debt := n.erasureDebt(stats); debt != "" {
		faults = append(faults, fmt.Sprintf("can't erase retracted or superseded text (%s): "+
			"free some space or replace the disk; it tries again within a staging epoch", debt))
	}
	if lost := n.view.Load().lostRetractions; lost > 0 {
		faults = append(faults, fmt.Sprintf("%d documents have erased chunks whose retractions the version store "+
			"has lost: run picket release, which retracts them again", lost))
	}
	if deleted := n.blobs.Deleted(); deleted > 0 {
		faults = append(faults, fmt.Sprintf("%d of its content files were deleted while it ran: "+
			"it writes them again within a staging epoch, or copies them from its peers if restarted", deleted))
	}
	return faults
}

// problem names the worst thing that is wrong.
func (n *node) problem(v *view) string {
	if err := n.blobs.Stats().Failure; err != nil {
		return fmt.Sprintf("can't store content (%v): free some space or replace the disk", err)
	}
	if v.replica != nil {
		if silence := time.Since(v.versionsHeard); silence > silenceAfter {
			return fmt.Sprintf("has not heard from the version store for %v, so new documents are late", silence.Round(time.Second))
		}
		if silence := time.Since(v.permissionsHeard); silence > silenceAfter {
			return fmt.Sprintf("has not heard from the permission store for %v, so new grants are late", silence.Round(time.Second))
		}
	}
	if strays := n.strays.Load(); v.problem == "" && strays > 0 {
		return fmt.Sprintf("keeps %d documents of an earlier history of the version store: "+
			"if they aren't needed, remove its data directory while its shard's other replicas are ready", strays)
	}
	return v.problem
}

// lag is roughly how stale the node's hints may be.
func (v *view) lag() time.Duration {
	if v.replica == nil {
		return 0
	}
	lag := max(0, time.Since(v.permissionsHeard)-followWait, time.Since(v.versionsHeard)-followWait)
	if !v.stuck.IsZero() {
		lag = max(lag, time.Since(v.stuck))
	}
	return lag
}
