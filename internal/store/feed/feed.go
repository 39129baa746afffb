// Package feed is what a replica can say from memory: how far it has applied,
// and its recent changes. Fences are answered here, so nothing in it waits for
// the disk, for Raft or for a command being applied.
package feed

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

const (
	maxChanges = 20_000
	maxMemory  = 128 << 20
	opMemory   = 150 // what a decoded op costs beyond its bytes
	// maxBrought bounds the changes that a poll's reply brings.
	maxBrought = 64 << 10
)

// ErrNotServing is the answer of a replica that may have forgotten what it once
// knew, and so must not count toward a fence.
var ErrNotServing = refusal.Unavailable(refusal.CatchingUp, "the replica has not caught up since its start")

type recent struct {
	change *wire.Change // shared with readers, so never changed
	total  int          // encoded bytes of all changes so far, this one included
	size   int
	at     time.Time // when it was applied
}

func (r recent) memory() int { return r.size + opMemory*(1+len(r.change.Ops)) }

// A Feed is safe for concurrent use.
type Feed struct {
	now func() time.Time

	mu      sync.Mutex
	serving bool
	// whyNot is the answer to polls while the replica isn't serving. nil stands for ErrNotServing.
	whyNot  error
	lineage *wire.Lineage // replaced, never changed
	roster  *wire.Roster  // likewise
	self    uint32        // this replica's place in it
	applied uint64
	leader  uint32
	term    uint64
	// recent holds every change in (after, applied]. Its elements are never
	// overwritten, so readers may go on using a part of it without the lock.
	recent  []recent
	after   uint64
	memory  int
	total   int
	dropped int // from recent's array
	waiters waiters
	// afterAt is when the replica reached after, and historyAt when it came to its history.
	afterAt, historyAt time.Time
	// served and servedBefore hold the latest request ids, for a poll that its command has overtaken.
	served, servedBefore map[string]bool
}

// New returns a feed that doesn't serve yet.
func New(now func() time.Time) *Feed { return &Feed{now: now, served: map[string]bool{}} }

// update changes the feed, and then wakes the waiters that are due.
func (f *Feed) update(change func()) {
	f.mu.Lock()
	change()
	if f.serving {
		f.waiters.reach(f.applied)
	} else {
		f.waiters.releaseAll()
	}
	due := f.waiters.takeDue()
	f.mu.Unlock()
	for _, wake := range due {
		wake()
	}
}

// Reset moves the feed to a state that wasn't reached through it.
func (f *Feed) Reset(lineage *wire.Lineage, applied uint64) {
	f.update(func() {
		f.lineage, f.applied, f.after, f.recent, f.memory = lineage, applied, applied, nil, 0
		f.historyAt = time.Now()
	})
}

// Publish announces the next applied revision, and its change if it has one.
func (f *Feed) Publish(lineage *wire.Lineage, revision uint64, change *wire.Change) {
	var next recent
	if change != nil {
		next.change = Plain(change)
		next.size, next.at = next.change.SizeVT(), time.Now()
	}
	f.update(func() {
		if lineage.GetHistory() != f.lineage.GetHistory() {
			f.historyAt = time.Now()
		}
		f.lineage, f.applied = lineage, revision
		if change != nil {
			f.remember(next)
		}
	})
}

func (f *Feed) remember(next recent) {
	f.total += next.size
	next.total = f.total
	f.recent, f.memory = append(f.recent, next), f.memory+next.memory()
	for len(f.recent) > maxChanges || f.memory > maxMemory {
		oldest := f.recent[0]
		f.recent, f.after, f.afterAt = f.recent[1:], oldest.change.Revision, oldest.at
		f.memory, f.dropped = f.memory-oldest.memory(), f.dropped+oldest.memory()
	}
	if f.dropped > maxMemory/8 {
		f.recent, f.dropped = slices.Clone(f.recent), 0 // lets the collector have them
	}
}

// SetServing says whether the replica may answer.
func (f *Feed) SetServing(serving bool) { f.update(func() { f.serving = serving }) }

// SetLeader records the leader's Raft id (0: none), for clients to find it.
func (f *Feed) SetLeader(leader uint32, term uint64) {
	f.update(func() { f.leader, f.term = leader, term })
}

// Tick ages the waiters.
func (f *Feed) Tick() { f.update(f.waiters.tick) }

// Await calls wake once the revision is applied, the ticks have passed, or the
// replica isn't serving. It may do so at once. wake must not block.
func (f *Feed) Await(revision uint64, ticks int, wake func()) {
	f.wait(&waiter{revision: revision, wake: wake}, ticks)
}

// wait keeps a waiter, or wakes it at once if it has nothing to wait for.
func (f *Feed) wait(w *waiter, ticks int) {
	f.mu.Lock()
	unserved := w.request != "" && !f.served[w.request] && !f.servedBefore[w.request]
	waits := f.serving && (w.revision > f.applied || unserved)
	if waits {
		f.waiters.add(w, ticks)
	}
	f.mu.Unlock()
	if !waits {
		w.wake()
	}
}

// Applied returns the applied point, or ErrNotServing.
func (f *Feed) Applied() (*wire.Point, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.serving {
		return nil, ErrNotServing
	}
	return &wire.Point{History: f.lineage.GetHistory(), Revision: f.applied}, nil
}

// Poll answers a poll, waiting up to so many ticks for the revision that it awaits.
func (f *Feed) Poll(req *wire.PollRequest, ticks int, reply func(*wire.PollResponse, error)) {
	f.Await(req.Await, ticks, func() { reply(f.poll(req)) })
}

func (f *Feed) poll(req *wire.PollRequest) (*wire.PollResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.serving {
		return nil, cmp.Or(f.whyNot, ErrNotServing)
	}
	verdict := f.judge(req.Witnessed)
	if verdict == Lost {
		return nil, ErrWentBack
	}
	if f.applied < req.Await {
		return nil, refusal.Unavailable(refusal.CatchingUp,
			"the replica is at revision %d, short of %d", f.applied, req.Await)
	}
	resp := &wire.PollResponse{Point: &wire.Point{History: f.lineage.GetHistory(), Revision: f.applied},
		Clock: f.now().UnixMicro(), Leader: f.leader, Term: f.term,
		PointTerm: state.TermAt(f.lineage, f.applied), Roster: f.roster, Replica: f.self, Unsure: verdict == Unknown}
	since, ok := f.since(req.BringAfter)
	if ok && req.BringAfter.Revision < f.applied && fitting(since, maxBrought) == len(since) {
		resp.Batch = batchOf(req.BringAfter, f.applied, since)
	}
	if req.AgoUs > 0 {
		resp.Ages = f.ages(time.Duration(req.AgoUs) * time.Microsecond)
	}
	return resp, nil
}

// since returns the changes after a point, if they are all in memory.
func (f *Feed) since(after *wire.Point) ([]recent, bool) {
	if after.GetHistory() != f.lineage.GetHistory() || after.GetRevision() < f.after {
		return nil, false
	}
	i, found := slices.BinarySearchFunc(f.recent, after.GetRevision(), func(r recent, revision uint64) int {
		return cmp.Compare(r.change.Revision, revision)
	})
	if found {
		i++
	}
	return f.recent[i:], true
}

// fitting counts the leading changes that fit in limit bytes.
func fitting(changes []recent, limit int) int {
	if len(changes) == 0 {
		return 0
	}
	end := changes[0].total - changes[0].size + limit
	n, _ := slices.BinarySearchFunc(changes, end+1, func(r recent, total int) int { return cmp.Compare(r.total, total) })
	return n
}

func batchOf(after *wire.Point, through uint64, changes []recent) *wire.Batch {
	from := after.GetRevision()
	batch := &wire.Batch{History: after.GetHistory(), After: from, Through: max(through, from)}
	batch.Changes = make([]*wire.Change, len(changes))
	for i, r := range changes {
		batch.Changes[i] = r.change
	}
	return batch
}

// Changes returns about limit bytes of the changes after a point, or nil if
// they aren't in memory. The changes are shared, and must not be modified.
func (f *Feed) Changes(after *wire.Point, limit int) *wire.Batch {
	f.mu.Lock()
	since, ok := f.since(after)
	through := f.applied
	f.mu.Unlock()
	if !ok {
		return nil
	}
	if n := fitting(since, limit) + 1; n < len(since) {
		since, through = since[:n], since[n-1].change.Revision
	}
	return batchOf(after, through, since)
}

// Plain returns a change without its audit details. It shares what it can.
func Plain(change *wire.Change) *wire.Change {
	plain := &wire.Change{Revision: change.Revision, Stamp: change.Stamp, Ops: slices.Clone(change.Ops)}
	for i, op := range plain.Ops {
		if op.Existed {
			plain.Ops[i] = &wire.Op{Key: op.Key, Value: op.Value, Deleted: op.Deleted}
		}
	}
	return plain
}

// Abridged returns a change with only the parts of values that a machine's followers need. It shares what it can.
func Abridged(change *wire.Change, machine state.Machine) *wire.Change {
	abridger, ok := machine.(state.Abridger)
	if !ok || change == nil {
		return change
	}
	abridged := &wire.Change{Revision: change.Revision, Stamp: change.Stamp, Ops: slices.Clone(change.Ops)}
	for i, op := range abridged.Ops {
		if value := abridger.Abridge(op.Key, op.Value); len(value) < len(op.Value) {
			abridged.Ops[i] = &wire.Op{Key: op.Key, Value: value}
		}
	}
	return abridged
}

// Within returns a change with only the ops in some buckets. A change with no
// ops left is still a change, since its stamp counts.
func Within(change *wire.Change, buckets keys.Set) *wire.Change {
	within := &wire.Change{
		Revision: change.Revision, Stamp: change.Stamp, Time: change.Time, Author: change.Author, Source: change.Source,
	}
	for _, op := range change.Ops {
		if buckets.Has(keys.BucketOf(op.Key)) {
			within.Ops = append(within.Ops, op)
		}
	}
	return within
}
