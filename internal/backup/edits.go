package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/admin/upgrade"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// edits are the writes to a restored store that were not replayed from the old cluster.
type edits struct {
	// byClients says that a client has written, even if that changed nothing. It is true in doubt.
	byClients bool
	// before has what each key held before the first of them, or nil if it was absent.
	// It is nil itself if the store's history no longer tells.
	before map[string]*wire.Op
	// clients has the keys that clients have changed.
	clients map[string]bool
	// formerLinks has the values that each membership and parent has had before a write, one for each place.
	formerLinks map[string]map[string][]byte
}

func (o *origin) readEdits(ctx context.Context, s *operator.Session, of token.Store) (*edits, error) {
	now, err := s.Fence(ctx, of)
	if err != nil {
		return nil, err
	}
	after := o.LoadedAt
	if of == token.Versions {
		after = cmp.Or(o.VersionsLoadedAt, token.Point{History: now.History})
	}
	if after.History != now.History { // this cluster's store has gone back
		return &edits{byClients: true}, nil
	}
	e := &edits{before: map[string]*wire.Op{}, clients: map[string]bool{}}
	nodes := cluster.Names(s.Cluster.Config().Nodes)
	err = followTo(ctx, s, of, after, now.Revision, func(changes []*wire.Change) {
		for _, change := range changes {
			if change.Author != author {
				e.add(change.Ops, isClients(change, nodes))
			}
		}
	})
	if errors.Is(err, fence.ErrGone) {
		return &edits{byClients: true}, nil
	}
	return e, err
}

// isClients is false of a gateway's announcement of the other store's new leader, which has no author.
func isClients(change *wire.Change, nodes []string) bool {
	isAnnouncement := change.Author == "" && len(change.Ops) == 0
	isListed := change.Author == listAuthor || change.Source == keys.CatchUpSource
	return !isAnnouncement && !isListed && !isSetting(change) && change.Author != upgrade.Author && !slices.Contains(nodes, change.Author)
}

// settingPrefixes begin the records that an operator's settings, rotations and notes for the release write, and that no replay takes away.
var settingPrefixes = [][]byte{
	keys.RetentionKey, keys.SlowSearchKey, keys.LoggedTextKey, keys.AdminKeysKey, keys.EndedAdminKeysPrefix, keyring.ListKey,
	keys.AwaitedPrefix, keys.ReleasingKey,
}

func isSetting(change *wire.Change) bool {
	return change.Author == operator.ClockAuthor ||
		len(change.Ops) > 0 && !slices.ContainsFunc(change.Ops, func(op *wire.Op) bool { return !hasAnyPrefix(op.Key, settingPrefixes...) })
}

func (e *edits) add(ops []*wire.Op, byClient bool) {
	e.byClients = e.byClients || byClient
	for _, op := range ops {
		if byClient && !isTempWall(op) {
			e.clients[string(op.Key)] = true
		}
		e.noteFormerLink(op)
		if _, known := e.before[string(op.Key)]; known {
			continue
		}
		e.before[string(op.Key)] = nil
		if op.Existed {
			e.before[string(op.Key)] = &wire.Op{Value: bytes.Clone(op.Old)}
		}
	}
}

// isTempWall reports whether an op puts up or takes down part of a load's temporary wall. That moves and restricts nothing for good.
func isTempWall(op *wire.Op) bool {
	if !keys.BucketOf(op.Key).HoldsFacts() {
		return false
	}
	fact, err := keys.ParseFact(op.Key, op.Value)
	return err == nil && permissions.IsTempWall(fact)
}

func (e *edits) noteFormerLink(op *wire.Op) {
	was, err := keys.ParseFact(op.Key, op.Old)
	if !op.Existed || err != nil || !isLink(was) || isTempWall(op) {
		return
	}
	if e.formerLinks == nil {
		e.formerLinks = map[string]map[string][]byte{}
	}
	if e.formerLinks[string(op.Key)] == nil {
		e.formerLinks[string(op.Key)] = map[string][]byte{}
	}
	e.formerLinks[string(op.Key)][string(was.Target)] = bytes.Clone(op.Old)
}

// base returns a key's record as it was replayed. If the history doesn't tell, that is ours, and so more seems missing.
func (e *edits) base(p pair) *wire.Op {
	if before, isEdited := e.before[string(p.key)]; isEdited {
		return before
	}
	return p.ours
}

// takers has, for each document, those to which clients have moved some of its text, other than by a feed's declared move.
func (e *edits) takers() map[string][]string {
	takers := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(e.clients)) {
		if !hasAnyPrefix([]byte(key), linkPrefixes...) {
			continue
		}
		if from, to, _ := keys.ParseLinkKey([]byte(key)); to != "" && to != from && !e.clients[string(keys.DeclaredKey(from, to))] {
			takers[from] = append(takers[from], to)
		}
	}
	return takers
}

// isClosedByHand reports whether a person has closed a fact or placed its object, even if that changed nothing.
func (e *edits) isClosedByHand(key []byte) bool {
	return e.clients[string(keys.Under(keys.ClosedHerePrefix, string(key)))] || e.clients[string(keys.PinKey(key))]
}

// whyNoReplay returns "" if the cluster is still a state of the old one, which a later state may overwrite.
func (o *origin) whyNoReplay(ctx context.Context, s *operator.Session) (string, error) {
	switch {
	case o.Earlier:
		return "it was restored to an earlier time", nil
	case o.Diverged:
		return "it has been given some of them already", nil
	}
	for _, of := range token.Stores {
		if e, err := o.readEdits(ctx, s, of); err != nil || e.byClients {
			return "it has been written to since the restore", err
		}
	}
	return "", nil
}

// replayIfUntouched closes the gates of a finished restore again and runs work, or else says why it may not.
func (o *origin) replayIfUntouched(ctx context.Context, s *operator.Session, why string, work func(*replay) error) (whyNot string, _ error) {
	hold, err := readHold(ctx, s)
	if err != nil || hold == "" || isShut(hold) {
		return "it has been released", err
	}
	// Whatever has been written behind closed gates was no client's, and an interrupted replay must be finished.
	closed, err := readRecord(ctx, s, token.Permissions, keys.RestoringKey)
	if err == nil && closed == "" {
		whyNot, err = o.whyNoReplay(ctx, s)
	}
	if err != nil || whyNot != "" {
		return whyNot, err
	}
	err = withReplay(ctx, s, hold, why, o.Backup, func(p *replay) (err error) {
		if !o.Replaying {
			if whyNot, err = o.whyNoReplay(ctx, s); err != nil { // a write may have come just before the gates closed
				return err
			} else if whyNot != "" {
				return p.finish(ctx, o)
			}
		}
		if err := o.update(ctx, s, func() { o.Replaying = true }); err != nil {
			return err
		}
		return work(p)
	})
	return whyNot, err
}
