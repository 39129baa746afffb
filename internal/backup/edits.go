package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// edits are clients' writes to a store since the restore.
type edits struct {
	// some is true in doubt.
	some bool
	// data says that one of them has changed more than the cluster's own settings.
	data bool
	// before has what each key held before the first of them, or nil if it was absent.
	// It is nil itself if the store's history no longer tells.
	before map[string]*wire.Op
	// restored is the same for the permission store's keys that anyone has written, a catch-up included.
	restored map[string]*wire.Op
	// caughtUp has the names in the facts and pins that a catch-up has written, or would have but for noteRepeats.
	caughtUp map[string]bool
	// pinned has the keys of the facts whose pins they have closed, which a person does even by repeating a placement.
	pinned map[string]bool
	// replaced has, by document, the records that puts have replaced: the one that was restored, and any with a retraction.
	replaced map[string][]*wire.Version
	// written has the documents whose records they have changed or confirmed.
	written map[string]bool
	// closed has, by document, the last record in which they have retracted text or brought the expiry forward.
	closed map[string]*wire.Version
	// linked has, by giver and taker, the revision at which they first wrote a link between two documents.
	linked map[[2]string]uint64
	// brought has the keys that a catch-up has added to the version store's bucket keys.Retention. It is nil until the restore ends.
	brought map[string]bool
}

// readEdits leaves documents out of before, since their records say for themselves when they were written.
func (c *catchUp) readEdits(ctx context.Context, of token.Store) (*edits, error) {
	now, err := c.Fence(ctx, of)
	if err != nil {
		return nil, err
	}
	after := c.origin.LoadedAt
	if of == token.Versions {
		after = token.Point{History: now.History}
	} else if after.History != now.History { // this cluster's store has gone back
		return &edits{some: true}, nil
	}
	e := newEdits()
	nodes := cluster.Names(c.Cluster.Config().Nodes)
	for after.Revision < now.Revision {
		var batch *wire.Batch
		err := operator.Retry(ctx, func() (err error) {
			req := &wire.FollowRequest{After: after.Wire(), Audit: true, WaitMs: 100}
			batch, err = c.Stores[of].Follow(ctx, req)
			return err
		})
		if err != nil || batch.Gone {
			return &edits{some: true}, err
		}
		for _, change := range batch.Changes {
			e.add(of, change, isClients(change, nodes), c.origin.VersionsUsed)
		}
		after.Revision = batch.Through
	}
	return e, nil
}

// isClients is false of a gateway's announcement of the other store's new leader, which has no author.
func isClients(change *wire.Change, nodes []string) bool {
	isAnnouncement := change.Author == "" && len(change.Ops) == 0
	return !isAnnouncement && change.Author != author && !slices.Contains(nodes, change.Author)
}

func newEdits() *edits {
	return &edits{
		before: map[string]*wire.Op{}, restored: map[string]*wire.Op{}, caughtUp: map[string]bool{}, replaced: map[string][]*wire.Version{},
		pinned: map[string]bool{}, linked: map[[2]string]uint64{}, written: map[string]bool{}, closed: map[string]*wire.Version{},
	}
}

func (e *edits) add(of token.Store, change *wire.Change, isClients bool, versionsUsed uint64) {
	e.some = e.some || isClients
	for _, op := range change.Ops {
		e.data = e.data || isClients && keys.BucketOf(op.Key) != keys.Control
		if of == token.Permissions {
			noteFirst(e.restored, op)
		}
		switch {
		case isClients && of == token.Versions && isDocument(op.Key):
			e.written[string(keys.Name(op.Key))] = true
			e.notePut(op, versionsUsed)
		case isClients && of == token.Versions && bytes.HasPrefix(op.Key, keys.ConfirmedHerePrefix):
			e.written[string(op.Key[len(keys.ConfirmedHerePrefix):])] = true
		case isClients:
			noteFirst(e.before, op)
			e.notePin(op)
			e.noteLink(op, change.Revision)
		case of == token.Permissions:
			e.noteCaughtUp(op.Key)
		case e.brought == nil && bytes.Equal(op.Key, keys.RestoredKey) && !op.Deleted:
			e.brought = map[string]bool{}
		case e.brought != nil && keys.BucketOf(op.Key) == keys.Retention && !op.Existed:
			e.brought[string(op.Key)] = true
		}
	}
}

func noteFirst(before map[string]*wire.Op, op *wire.Op) {
	if _, known := before[string(op.Key)]; known {
		return
	}
	before[string(op.Key)] = nil
	if op.Existed {
		before[string(op.Key)] = &wire.Op{Value: bytes.Clone(op.Old)}
	}
}

func (e *edits) notePin(op *wire.Op) {
	var was, is wire.PermissionPin
	if keys.BucketOf(op.Key) == keys.Pinned && was.UnmarshalVT(op.Old) == nil && is.UnmarshalVT(op.Value) == nil && was.Closed != is.Closed {
		e.pinned[string(keys.Name(op.Key))] = is.Closed
	}
}

func (e *edits) noteLink(op *wire.Op, revision uint64) {
	if bytes.HasPrefix(op.Key, keys.AllLinksPrefix) {
		from, to, _ := keys.ParseLinkKey(op.Key)
		e.linked[[2]string{from, to}] = cmp.Or(e.linked[[2]string{from, to}], revision)
	}
}

func (e *edits) notePut(op *wire.Op, versionsUsed uint64) {
	was, is := &wire.Version{}, &wire.Version{}
	if was.UnmarshalVT(op.Old) != nil || is.UnmarshalVT(op.Value) != nil {
		return
	}
	doc := string(keys.Name(op.Key))
	if is.RetractedAt > was.RetractedAt || keys.Postpones(is.Expires, was.Expires) {
		e.closed[doc] = is
	}
	if was.Number > 0 && was.Number != is.Number && (was.Number <= versionsUsed || keys.RetractedExtent(was) > 0) {
		e.replaced[doc] = append(e.replaced[doc], was)
	}
}

func (e *edits) mayHaveChanged(key []byte) bool {
	_, edited := e.before[string(key)]
	return edited || e.before == nil
}

// areOursAlone reports whether a client has changed the key here, and the old cluster left it as it was.
func (e *edits) areOursAlone(p pair) bool {
	before, edited := e.before[string(p.key)]
	return edited && isAsBefore(p, before)
}

// isTheirNews reports whether the survivor's record differs from the restored one, given that it has been caught up with.
func (e *edits) isTheirNews(p pair) bool {
	before, written := e.restored[string(p.key)]
	return e.restored == nil || written && !isAsBefore(p, before)
}

// isCatchUps reports whether an earlier catch-up has made a record that the backup lacked.
func (e *edits) isCatchUps(key []byte) bool {
	before, written := e.restored[string(key)]
	return written && before == nil
}

func (e *edits) noteCaughtUp(key []byte) {
	if keys.BucketOf(key) == keys.Pinned {
		key = keys.Name(key)
	}
	if fact, err := keys.ParseFact(key, nil); err == nil {
		e.caughtUp[fact.Name()], e.caughtUp[string(fact.Target)] = true, true
	}
}

// noteRepeats counts as caught up with the survivor's new walls, levels and links that a client has written here too.
// That leaves a catch-up nothing to write, but text that had left before then still lacks them.
func (e *edits) noteRepeats(theirs *survivor) error {
	if e.before == nil {
		return nil
	}
	return theirs.eachFact(func(op *wire.Op) {
		before, isEdited := e.before[string(op.Key)]
		if !isEdited || isAsBefore(pair{key: op.Key, theirs: op}, before) {
			return
		}
		if f, err := keys.ParseFact(op.Key, op.Value); err == nil && (f.Restricts() || isLink(f)) {
			e.noteCaughtUp(op.Key)
		}
	})
}

func isAsBefore(p pair, before *wire.Op) bool {
	if (before == nil) != (p.theirs == nil) {
		return false
	}
	if !keys.BucketOf(p.key).HoldsFacts() {
		return bytes.Equal(before.GetValue(), p.theirs.GetValue())
	}
	was, _ := keys.ParseFact(p.key, before.GetValue()) // the restrictor reports a malformed key
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	isPutBack := theirs.Relation == keys.Parent && p.theirs != nil && isByHand(theirs) && !isByHand(was)
	return bytes.Equal(was.Target, theirs.Target) && !isPutBack
}
