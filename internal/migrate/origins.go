package migrate

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/permissions"
)

// Up to release 0.3.0, a text that left a folder for one that let nobody new in kept no note of where it had been. Its
// next move could then let in a viewer whose access had ended, or was revoked. The store's history still has those moves.

// originsAtOnce keeps each read and write of the store to milliseconds.
const originsAtOnce = 200

// Permissions is the permission store, as an operator's command reaches it.
type Permissions struct {
	Client *store.Client
	// Retry may repeat a call that failed.
	Retry func(context.Context, func() error) error
	Write func(context.Context, *wire.PermissionCommand) error
}

// earlierMoves is what the history says of the time before moves were judged.
type earlierMoves struct {
	// left has, for each object, the folders that it has left, and the last revision at which it did.
	left map[string]map[string]uint64
	// renames are in the order in which they were made.
	renames []rename
	// began has, by key, the revision at which a folder's end or revocation was made.
	began map[string]uint64
	// excludes has, for each folder, the revision of the oldest of those that still stand. It is 0 for one that predates the history.
	excludes map[string]uint64
	// parents has the present ones, as far as they have been read. It has "" for none.
	parents map[string]string
}

type rename struct {
	permissions.Forward
	revision uint64
}

// RecoverOrigins gives the store the folders that things have left under earlier releases. It may be repeated.
func (s Permissions) RecoverOrigins(ctx context.Context) error {
	exclusions, err := s.readExclusions(ctx)
	if err != nil || len(exclusions) == 0 {
		return err
	}
	m, err := s.readMoves(ctx)
	if err != nil {
		return err
	}
	for key, folder := range exclusions {
		if since, has := m.excludes[folder]; !has || m.began[key] < since {
			m.excludes[folder] = m.began[key]
		}
	}
	if err := s.readParents(ctx, m); err != nil {
		return err
	}
	for origins := range slices.Chunk(m.origins(), originsAtOnce) {
		if err := s.Write(ctx, &wire.PermissionCommand{EarlierOrigins: origins}); err != nil {
			return err
		}
	}
	return nil
}

// readExclusions returns their folders, by their keys.
func (s Permissions) readExclusions(ctx context.Context) (map[string]string, error) {
	found := map[string]string{}
	return found, s.Retry(ctx, func() error {
		now, err := s.Client.Fence(ctx)
		if err != nil {
			return err
		}
		req := &wire.ScanRequest{Buckets: keys.NewSet(keys.Folders, keys.Pinned), AtLeast: now.Revision}
		_, err = s.Client.Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
			for _, op := range ops {
				if folder := permissions.ExcludingFolder(op.Key, op.Value); folder != "" {
					found[string(op.Key)] = folder
				}
			}
			return nil
		})
		return err
	})
}

func (s Permissions) get(ctx context.Context, wanted [][]byte) (found *wire.GetResponse, err error) {
	err = s.Retry(ctx, func() error {
		now, err := s.Client.Fence(ctx)
		if err == nil {
			found, err = s.Client.Get(ctx, &wire.GetRequest{Keys: wanted, AtLeast: now.Revision})
		}
		return err
	})
	return found, err
}

func newEarlierMoves() *earlierMoves {
	return &earlierMoves{left: map[string]map[string]uint64{}, began: map[string]uint64{}, excludes: map[string]uint64{}, parents: map[string]string{}}
}

func (s Permissions) readMoves(ctx context.Context) (*earlierMoves, error) {
	now, err := s.get(ctx, [][]byte{permissions.FirstJudgedKey})
	if err != nil {
		return nil, err
	}
	buckets := keys.Through(keys.Partitions - 1)
	for _, bucket := range []keys.Bucket{keys.Folders, keys.Pinned, keys.Derived} {
		buckets.Add(bucket)
	}
	// Moves are judged while that key exists. A replay of earlier records deletes it again.
	m, at, isJudged, isMarkSeen := newEarlierMoves(), now.Position, false, false
	isMark := func(op *wire.Op) bool { return bytes.Equal(op.Key, permissions.FirstJudgedKey) }
	log := past.Log{Client: s.Client, History: at.Point.History, Retry: s.Retry}
	err = log.FromOldest(ctx, at, func(after uint64) (err error) {
		for after < at.Point.Revision && err == nil {
			var changes []*wire.Change
			changes, after, err = log.Page(ctx, after, buckets, true)
			for _, change := range changes {
				if i := slices.IndexFunc(change.Ops, isMark); i >= 0 {
					if change.Ops[i].Existed && !isMarkSeen { // all that is kept until here came after the upgrade
						m = newEarlierMoves()
					}
					isJudged, isMarkSeen = !change.Ops[i].Deleted, true
				}
				for i := 0; i < len(change.Ops) && !isJudged; i++ {
					m.note(change.Ops[i], change.Revision)
				}
			}
		}
		if len(now.Ops) > 0 && !isMarkSeen { // all that is kept came after the upgrade
			m = newEarlierMoves()
		}
		return err
	})
	return m, err
}

func (m *earlierMoves) note(op *wire.Op, revision uint64) {
	if forward, ok := permissions.ParseForward(op.Key); ok && !op.Existed && forward.From != forward.To {
		m.renames = append(m.renames, rename{forward, revision})
	}
	if beginsExclusion(op) {
		m.began[string(op.Key)] = revision
	}
	if object, from := parentIn(op.Key, op.Old); from != "" {
		if _, to := parentIn(op.Key, op.Value); to != from {
			m.leave(object, from, revision)
		}
	}
}

func beginsExclusion(op *wire.Op) bool {
	return !op.Deleted && permissions.ExcludingFolder(op.Key, op.Value) != "" && (!op.Existed || permissions.ExcludingFolder(op.Key, op.Old) == "")
}

// parentIn returns no folder unless a record is that of a parent that grants.
func parentIn(key, value []byte) (object, folder string) {
	if len(value) == 0 || !keys.BucketOf(key).HoldsFacts() {
		return "", ""
	}
	fact, err := keys.ParseFact(key, value)
	if err != nil || fact.Relation != keys.Parent || fact.WallsOnly {
		return "", ""
	}
	return fact.Name(), "folder:" + string(fact.Target)
}

func (m *earlierMoves) leave(object, folder string, revision uint64) {
	if m.left[object] == nil {
		m.left[object] = map[string]uint64{}
	}
	m.left[object][folder] = max(m.left[object][folder], revision)
}

// readParents reads those of all that has moved, and of the folders above its places.
func (s Permissions) readParents(ctx context.Context, m *earlierMoves) error {
	var wanted [][]byte
	want := func(name string) {
		if _, isKnown := m.parents[name]; !isKnown {
			m.parents[name], wanted = "", append(wanted, keys.FactKey(name, keys.Parent, ""))
		}
	}
	for object, folders := range m.left {
		want(object)
		for folder := range folders {
			want(folder)
		}
	}
	m.renames = slices.DeleteFunc(m.renames, func(r rename) bool { return !strings.HasPrefix(r.To, "doc:") }) // a folder's files have their own
	for _, r := range m.renames {
		want(r.From)
		want(r.To)
	}
	for len(wanted) > 0 {
		some := wanted[:min(len(wanted), originsAtOnce)]
		wanted = wanted[len(some):]
		found, err := s.get(ctx, some)
		if err != nil {
			return err
		}
		for _, op := range found.Ops {
			if object, folder := parentIn(op.Key, op.Value); folder != "" {
				m.parents[object] = folder
				want(folder)
			}
		}
	}
	return nil
}

func (m *earlierMoves) origins() (origins []*wire.EarlierOrigin) {
	for _, r := range m.renames {
		if folder := m.parents[r.From]; folder != "" {
			m.leave(r.To, folder, r.revision)
		}
		for folder, revision := range m.left[r.From] {
			m.leave(r.To, folder, revision)
		}
	}
	for _, object := range slices.Sorted(maps.Keys(m.left)) {
		for _, folder := range slices.Sorted(maps.Keys(m.left[object])) {
			if m.hasShed(object, folder) {
				origins = append(origins, &wire.EarlierOrigin{Object: object, Folder: folder})
			}
		}
	}
	return origins
}

// hasShed reports whether an end or a revocation that stood when an object left a folder was at or above that, and is above it no longer.
func (m *earlierMoves) hasShed(object, folder string) bool {
	seen := map[string]bool{"": true}
	for above := object; !seen[above]; above = m.parents[above] {
		seen[above] = true
	}
	for queue := []string{folder}; len(queue) > 0; queue = queue[1:] {
		name := queue[0]
		if seen[name] {
			continue
		}
		if since, has := m.excludes[name]; has && since <= m.left[object][folder] {
			return true
		}
		seen[name], queue = true, slices.AppendSeq(append(queue, m.parents[name]), maps.Keys(m.left[name]))
	}
	return false
}
