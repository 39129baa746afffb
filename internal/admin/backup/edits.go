package backup

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// edits are clients' writes to a store since the restore.
type edits struct {
	// some is true in doubt.
	some bool
	// before has what each key held before the first of them, or nil if it was absent.
	// It is nil itself if the store's history no longer tells.
	before map[string]*wire.Op
}

// readEdits leaves out the version store's documents, whose records say for themselves when they were written.
func (c *catchUp) readEdits(ctx context.Context, of token.Store) (*edits, error) {
	now, err := c.Fence(ctx, of)
	if err != nil {
		return nil, err
	}
	after, buckets := c.origin.LoadedAt, keys.Set(nil)
	if of == token.Versions {
		after, buckets = token.Point{History: now.History}, otherBuckets()
	}
	e, nodes := &edits{before: map[string]*wire.Op{}}, cluster.Names(c.Cluster.Config().Nodes)
	for after.Revision < now.Revision {
		var batch *wire.Batch
		err := operator.Retry(ctx, func() (err error) {
			req := &wire.FollowRequest{After: after.Wire(), Buckets: buckets, Audit: true, WaitMs: 100}
			batch, err = c.Stores[of].Follow(ctx, req)
			return err
		})
		if err != nil || batch.Gone {
			return &edits{some: true}, err
		}
		for _, change := range batch.Changes {
			if change.Author != author && !slices.Contains(nodes, change.Author) {
				e.add(change)
			}
		}
		after.Revision = batch.Through
	}
	return e, nil
}

func (e *edits) add(change *wire.Change) {
	e.some = true
	for _, op := range change.Ops {
		if _, known := e.before[string(op.Key)]; known {
			continue
		}
		e.before[string(op.Key)] = nil
		if op.Existed {
			e.before[string(op.Key)] = &wire.Op{Value: bytes.Clone(op.Old)}
		}
	}
}

func (e *edits) mayHaveChanged(key []byte) bool {
	_, edited := e.before[string(key)]
	return edited || e.before == nil
}

// areOursAlone reports whether a client has changed the key here, and the old cluster left it as it was.
func (e *edits) areOursAlone(p pair) bool {
	before, edited := e.before[string(p.key)]
	if !edited || (before == nil) != (p.theirs == nil) {
		return false
	}
	if !keys.BucketOf(p.key).HoldsFacts() {
		return bytes.Equal(before.GetValue(), p.theirs.GetValue())
	}
	was, _ := keys.ParseFact(p.key, before.GetValue()) // the restrictor reports a malformed key
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	return bytes.Equal(was.Target, theirs.Target)
}
