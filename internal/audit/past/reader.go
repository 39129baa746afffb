// Package past reads the stores as they were. It reads the keys that it is
// asked for as they are now, and undoes the changes since, so it never holds a whole store.
package past

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// perGet keeps one read of a store to milliseconds.
const perGet = 400

// ErrGone means that a store no longer keeps the history that was asked for.
var ErrGone = refusal.New(connect.CodeFailedPrecondition, refusal.HistoryGone,
	"the stores no longer keep the history of that snapshot: it is older than history_keep, or from before a restore")

// A Span is the revisions from First to Last.
type Span struct{ First, Last uint64 }

// Has reports whether the revision is in the span.
func (s Span) Has(revision uint64) bool { return s.First <= revision && revision <= s.Last }

// An Edit says what a key held before a revision changed it.
type Edit struct {
	Key      []byte
	Revision uint64
	Existed  bool
	Old      []byte
}

// An Undo keeps the edits of one store by their owner: the object or document that a key is about.
type Undo interface {
	Add(owners [][]byte, edits []Edit) error
	// Edits gives, for each key of the owners and in order, its edits after the
	// span's first revision, up to and including the first one past the span.
	// each must not keep an edit's bytes.
	Edits(owners [][]byte, within Span, each func(Edit)) error
}

// A Log reads one history of a store.
type Log struct {
	Client  *store.Client
	History uint64
	// Retry may repeat a call that failed.
	Retry func(context.Context, func() error) error
	// guide, if set, lets Page pass over changes: see Index.Narrow.
	guide *guide
}

// Once is a Log's Retry that repeats nothing.
func Once(_ context.Context, call func() error) error { return call() }

// Page returns the next changes after a revision, and the revision that they go through.
func (l Log) Page(
	ctx context.Context,
	after uint64,
	buckets keys.Set,
	audit bool,
) (changes []*wire.Change, through uint64, err error) {
	req := &wire.FollowRequest{Buckets: buckets, Audit: audit}
	if l.guide != nil {
		var skipTo uint64
		if skipTo, req.OnlyNext = l.guide.next(after); skipTo > after && !req.OnlyNext {
			return nil, skipTo, nil
		}
		after = skipTo
	}
	return l.follow(ctx, after, req)
}

// oldValue returns what a key held before a revision changed it.
func (l Log) oldValue(ctx context.Context, key []byte, revision uint64) ([]byte, error) {
	change, err := l.nextWithin(ctx, keys.NewSet(keys.BucketOf(key)), revision-1, revision)
	if err != nil {
		return nil, err
	}
	for _, op := range change.GetOps() {
		if change.Revision == revision && bytes.Equal(op.Key, key) {
			return op.Old, nil
		}
	}
	return nil, ErrGone
}

func (l Log) follow(ctx context.Context, after uint64, req *wire.FollowRequest) (changes []*wire.Change, through uint64, err error) {
	req.After, req.WaitMs = &wire.Point{History: l.History, Revision: after}, 100
	var batch *wire.Batch
	if err := l.Retry(ctx, func() error { batch, err = l.Client.Follow(ctx, req); return err }); err != nil {
		return nil, 0, err
	}
	if batch.Gone {
		return nil, 0, ErrGone
	}
	return batch.Changes, max(after, batch.Through), nil
}

// A Reader is safe for concurrent use if its Undo is.
type Reader struct {
	log     Log
	store   token.Store
	buckets keys.Set
	undo    Undo
	// indexed is the revision through which undo had the edits from the start, or 0.
	indexed uint64

	mu sync.Mutex
	// undo has every edit in (after, through], once begun.
	begun          bool
	after, through uint64
}

// NewReader returns a reader of the keys in the given buckets, which must be those of documents or hold facts.
func NewReader(log Log, of token.Store, buckets keys.Set, undo Undo) *Reader {
	return &Reader{log: log, store: of, buckets: buckets, undo: undo}
}

// read gives each value that the owners' keys had within a span, and for which revisions.
func (r *Reader) read(
	ctx context.Context,
	owners [][]byte,
	within Span,
	each func(key, value []byte, span Span) error,
) error {
	for some := range slices.Chunk(owners, perGet) {
		now, err := r.get(ctx, some, within.Last)
		if err == nil && r.indexed > 0 && within.First < now.Position.KeptAfter {
			err = ErrGone
		}
		if err == nil {
			err = r.cover(ctx, max(within.First, r.indexed), now.Position.Point.Revision)
		}
		if err == nil {
			err = r.rewind(some, within, now.Ops, each)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) get(ctx context.Context, owners [][]byte, atLeast uint64) (now *wire.GetResponse, err error) {
	req := &wire.GetRequest{Keys: owners, AtLeast: atLeast}
	if r.store == token.Permissions {
		req.Keys, req.Prefixes = nil, owners
	}
	err = r.log.Retry(ctx, func() error { now, err = r.log.Client.Get(ctx, req); return err })
	if err == nil && now.Position.GetPoint().GetHistory() != r.log.History {
		err = ErrGone
	}
	return now, err
}

// rewind rests on this: at any revision a key holds the old value of its next
// edit, or, if it has none, its present value. Edits newer than now do no harm.
func (r *Reader) rewind(
	owners [][]byte,
	within Span,
	now []*wire.Op,
	each func(key, value []byte, span Span) error,
) (err error) {
	edited := map[string]uint64{} // each key's latest edit so far
	if failed := r.undo.Edits(owners, within, func(e Edit) {
		if e.Existed && err == nil {
			err = each(e.Key, e.Old, Span{max(within.First, edited[string(e.Key)]), e.Revision - 1})
		}
		edited[string(e.Key)] = e.Revision
	}); failed != nil {
		return failed
	}
	for _, op := range now {
		if since := edited[string(op.Key)]; since <= within.Last && err == nil {
			err = each(op.Key, op.Value, Span{max(within.First, since), math.MaxUint64})
		}
	}
	return err
}

// cover makes undo hold every edit in (after, through].
func (r *Reader) cover(ctx context.Context, after, through uint64) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.begun {
		r.begun, r.after, r.through = true, after, after
	}
	if after < r.after {
		if _, err := r.collect(ctx, after, r.after); err != nil {
			return err
		}
		r.after = after
	}
	r.through, err = r.collect(ctx, r.through, through)
	return err
}

// collect returns how far it got, which may be past through.
func (r *Reader) collect(ctx context.Context, after, through uint64) (uint64, error) {
	for after < through {
		changes, reached, err := r.log.Page(ctx, after, r.buckets, true)
		if err != nil {
			return after, err
		}
		owners, edits, err := editsOf(r.store, changes)
		if err != nil {
			return after, err
		}
		if err := r.undo.Add(owners, edits); err != nil {
			return after, err
		}
		after = reached
	}
	return after, nil
}

// editsOf returns the edits that changes made, and the owner of each.
func editsOf(of token.Store, changes []*wire.Change) (owners [][]byte, edits []Edit, err error) {
	for _, change := range changes {
		seen := make(map[string]bool, len(change.Ops)) // a revision may change a key twice
		for _, op := range change.Ops {
			owner, err := ownerOf(of, op.Key)
			if err != nil {
				return nil, nil, err
			}
			if !seen[string(op.Key)] {
				seen[string(op.Key)] = true
				owners, edits = append(owners, owner), append(edits, Edit{op.Key, change.Revision, op.Existed, op.Old})
			}
		}
	}
	return owners, edits, nil
}

// RuleBuckets returns the buckets that the visibility rule reads in a store.
func RuleBuckets(of token.Store) keys.Set {
	buckets := keys.Through(keys.Partitions - 1)
	if of == token.Permissions {
		buckets.Add(keys.Folders)
		buckets.Add(keys.Principals)
	}
	return buckets
}

// ownerOf returns the start of a key: keys.FactPrefix or keys.VersionKey.
func ownerOf(of token.Store, key []byte) ([]byte, error) {
	if of == token.Versions {
		return key, nil
	}
	fact, err := keys.ParseFact(key, nil)
	if err != nil {
		return nil, err
	}
	return key[:len(key)-len(fact.Target)-1], nil
}
