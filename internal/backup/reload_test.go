package backup

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A catch-up tells the operator to load the permissions again. That must open nothing that the old cluster kept closed.
func TestAReloadOpensNothingThatTheSurvivorHides(t *testing.T) {
	stillSeen := 0
	for seed := range uint64(400) {
		r, ours, theirs := rand.New(rand.NewPCG(seed, 1)), newFirm(t), newFirm(t)
		backupAt := r.IntN(40)
		var feed []*picketv1.PermissionChange
		for i := range 60 {
			change := randomChange(r)
			if change.GetRemove() == nil && r.IntN(2) == 0 {
				change.Source = "feed"
				feed = withRow(feed, change)
			}
			if _ = theirs.write(change, true); i < backupAt { // one that makes a cycle of folders is refused
				_ = ours.write(change, true)
			}
		}
		for _, row := range feed { // the old cluster's last night
			_ = theirs.write(row, true)
		}
		ours.restrictLike(theirs)
		for _, row := range feed {
			_, _ = ours.write(row, true), theirs.write(row, true)
		}
		after := ours.visible()
		require.Subset(t, theirs.visible(), after, "seed %d", seed)
		stillSeen += len(after)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
	require.Greater(t, stillSeen, 100, "hiding everything is no answer")
}

// withRow adds a row to a feed, which has one parent, level and state of suspension for each name.
func withRow(feed []*picketv1.PermissionChange, row *picketv1.PermissionChange) []*picketv1.PermissionChange {
	about := func(c *picketv1.PermissionChange) string {
		if c.GetAdd().GetRelation() == "parent" {
			return "parent " + c.GetAdd().GetObject()
		}
		return c.GetAdd().String() + "level " + c.GetSetLevel().GetObject() + " state " + c.GetSuspend() + c.GetResume()
	}
	feed = slices.DeleteFunc(feed, func(other *picketv1.PermissionChange) bool { return about(other) == about(row) })
	return append(feed, proto.CloneOf(row))
}

func (f firm) pairsWith(theirs firm, buckets keys.Set) (pairs []pair) {
	a, b := f.recordsIn(buckets), theirs.recordsIn(buckets)
	all := slices.Concat(slices.Collect(maps.Keys(a)), slices.Collect(maps.Keys(b)))
	slices.Sort(all)
	for _, key := range slices.Compact(all) {
		pairs = append(pairs, pair{key: []byte(key), ours: a[key], theirs: b[key]})
	}
	return pairs
}

func (f firm) restrictLike(theirs firm) { f.restrictSince(f.recordsIn(nil), theirs, true) }

// firmStores only reads permissions.
type firmStores struct {
	stores
	firm firm
}

func (s firmStores) ScanAll(_ context.Context, _ token.Store, take func([]*wire.Op) error) error {
	return take(slices.Collect(maps.Values(s.firm.recordsIn(nil))))
}

func (s firmStores) Read(_ context.Context, _ token.Store, req *wire.GetRequest) (operator.Records, error) {
	found, records := operator.Records{Values: map[string][]byte{}}, s.firm.recordsIn(nil)
	for _, key := range req.Keys {
		if op := records[string(key)]; op != nil {
			found.Values[string(key)] = op.Value
		}
	}
	return found, nil
}

// restrictSince lists and applies their restrictions. What differs here from the base was written by clients, or else by
// a catch-up with a later history. It reports whether the store took them all.
func (f firm) restrictSince(base map[string]*wire.Op, theirs firm, byClients bool) (isApplied bool) {
	edited := &edits{before: map[string]*wire.Op{}, clients: map[string]bool{}}
	now := f.recordsIn(nil)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(base)), slices.Collect(maps.Keys(now))) {
		if (pair{ours: now[key], theirs: base[key]}).differs() {
			edited.before[key], edited.clients[key] = base[key], byClients
		}
	}
	l := &lister{stores: firmStores{firm: f}, edits: [2]*edits{edited, {}}}
	n := l.newNews(token.Permissions, 0)
	n.isOutlasted = !byClients
	for _, p := range f.pairsWith(theirs, nil) {
		n.add(p)
	}
	require.NoError(f.t, l.take(f.t.Context(), n))
	require.NoError(f.t, l.repeatOurMoves(f.t.Context()))
	slices.SortStableFunc(l.list, func(a, b restriction) int { return slices.Index(kinds, a.Kind) - slices.Index(kinds, b.Kind) })
	isApplied = true
	for _, r := range l.list {
		one, ours := []restriction{r}, []*wire.Op{f.recordsIn(keys.NewSet(keys.BucketOf(r.Key)))[string(r.Key)]}
		command := &wire.PermissionCommand{Raw: &wire.RawWrite{Entries: recordEntries(token.Permissions, one, ours)}}
		if r.Kind != kindRecord {
			var err error
			command, err = factCommand(one, ours)
			require.NoError(f.t, err)
		}
		err := f.apply(command)
		require.True(f.t, err == nil || len(edited.before) > 0, "%s: %v", r.Says, err)
		isApplied = isApplied && err == nil
	}
	return isApplied
}

// Walls and levels that come after a catch-up must reach all that they would have reached in the old cluster.
func TestLaterWallsReachWhatCatchUpLeftOut(t *testing.T) {
	stillSeen := 0
	for seed := range uint64(300) {
		r, ours, theirs := rand.New(rand.NewPCG(seed, 2)), newFirm(t), newFirm(t)
		backupAt := r.IntN(40)
		for i := range 50 {
			change := randomChange(r)
			if change.GetRemove() == nil && r.IntN(3) == 0 {
				change.Source = "feed"
			}
			if _ = theirs.write(change, true); i < backupAt { // one that makes a cycle of folders is refused
				_ = ours.write(change, true)
			}
		}
		ours.restrictLike(theirs)
		for later := 0; later < 6; {
			change := randomChange(r)
			if relation := change.GetAdd().GetRelation(); relation == "viewer" || relation == "blocked" || change.GetSetLevel() != nil {
				_, _ = ours.write(change, true), theirs.write(change, true)
				later++
			}
		}
		after := ours.visible()
		require.Subset(t, theirs.visible(), after, "seed %d", seed)
		stillSeen += len(after)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
	require.Greater(t, stillSeen, 100, "hiding everything is no answer")
}

func TestAFolderThatOnlyAFeedHadLeftGivesItsWallsWhenTheFeedReturns(t *testing.T) {
	row := func(source string, isAdded bool, key, value []byte) *picketv1.PermissionChange {
		fact, err := keys.ParseFact(key, value)
		require.NoError(t, err)
		change := fact.Change(isAdded)
		change.Source = source
		return change
	}
	filed := func(source string, isAdded bool) *picketv1.PermissionChange {
		return row(source, isAdded, keys.FactKey("doc:0", keys.Parent, ""), []byte("legal"))
	}
	for remover, want := range map[string][]string{"hr": nil, "": {"user:0 doc:0"}} {
		ours, theirs := newFirm(t), newFirm(t)
		both := func(changes ...*picketv1.PermissionChange) {
			for _, change := range changes {
				require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
			}
		}
		both(filed("hr", true), row("hr", true, keys.FactKey("doc:0", keys.Viewer, "user:0"), nil))
		require.NoError(t, theirs.write(filed(remover, false), true))
		ours.restrictLike(theirs)
		both(row("hr", true, keys.FactKey("folder:legal", keys.Blocked, "user:0"), nil), filed("hr", true))
		require.Equal(t, want, theirs.visible(), "removed by %q", remover)
		require.Equal(t, want, ours.visible(), "removed by %q", remover)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
}

func TestAFolderThatAFeedHadMovedFromGivesItsWallsWhenTheFeedReturns(t *testing.T) {
	added := func(source, object, relation, subject string) *picketv1.PermissionChange {
		row := &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
		return &picketv1.PermissionChange{Source: source, Change: &picketv1.PermissionChange_Add{Add: row}}
	}
	for mover, want := range map[string][]string{"hr": nil, "": {"user:0 doc:0"}} {
		ours, theirs := newFirm(t), newFirm(t)
		both := func(changes ...*picketv1.PermissionChange) {
			for _, change := range changes {
				require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
			}
		}
		both(added("hr", "doc:0", "parent", "folder:legal"), added("hr", "doc:0", "viewer", "user:0"))
		require.NoError(t, theirs.write(added(mover, "doc:0", "parent", "folder:open"), true))
		ours.restrictLike(theirs)
		both(added("hr", "folder:legal", "blocked", "user:0"), added("hr", "doc:0", "parent", "folder:legal"))
		require.Equal(t, want, theirs.visible(), "moved by %q", mover)
		require.Equal(t, want, ours.visible(), "moved by %q", mover)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
}

func TestAHeldReturnToAFolderKeepsTheWallsOfTheSyncThatEndsIt(t *testing.T) {
	added := func(object, relation, subject string) *picketv1.PermissionChange {
		row := &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
		return &picketv1.PermissionChange{Source: "hr", Change: &picketv1.PermissionChange_Add{Add: row}}
	}
	filed := added("doc:0", "parent", "folder:legal")
	removed := &picketv1.PermissionChange{Source: "hr", Change: &picketv1.PermissionChange_Remove{Remove: filed.GetAdd()}}
	lacked := &picketv1.PermissionChange{Source: "hr", Change: removed.Change, Missing: true}
	for name, end := range map[string]*picketv1.PermissionChange{"lacked": lacked, "removed": removed, "moved": added("doc:0", "parent", "folder:open")} {
		for returns, want := range map[bool][]string{true: nil, false: {"user:0 doc:0"}} {
			ours, theirs := newFirm(t), newFirm(t)
			both := func(changes ...*picketv1.PermissionChange) {
				for _, change := range changes {
					require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
				}
			}
			both(filed, added("doc:0", "viewer", "user:0"))
			require.NoError(t, theirs.write(lacked, true))
			if ours.restrictLike(theirs); returns {
				both(filed)
			}
			both(added("folder:legal", "blocked", "user:0"), end)
			require.Equal(t, want, theirs.visible(), "%s, returned: %v", name, returns)
			assert.Equal(t, want, ours.visible(), "%s, returned: %v", name, returns)
			require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
		}
	}
}

func TestAGroupThatOnlyAFeedHadLeftGivesItsWallsWhenTheFeedReturns(t *testing.T) {
	added := func(object, relation, subject string) *picketv1.PermissionChange {
		row := &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}
		return &picketv1.PermissionChange{Source: "hr", Change: &picketv1.PermissionChange_Add{Add: row}}
	}
	joined := added("group:traders", "member", "user:0")
	for remover, want := range map[string][]string{"hr": nil, "": {"user:0 doc:0"}} {
		ours, theirs := newFirm(t), newFirm(t)
		both := func(changes ...*picketv1.PermissionChange) {
			for _, change := range changes {
				require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
			}
		}
		both(joined, added("doc:0", "viewer", "user:0"))
		left := &picketv1.PermissionChange{Source: remover, Change: &picketv1.PermissionChange_Remove{Remove: joined.GetAdd()}}
		require.NoError(t, theirs.write(left, true))
		ours.restrictLike(theirs)
		both(joined, added("doc:0", "blocked", "group:traders"))
		require.Equal(t, want, theirs.visible(), "removed by %q", remover)
		require.Equal(t, want, ours.visible(), "removed by %q", remover)
		both(added("doc:1", "viewer", "group:traders"), joined)
		require.Equal(t, want, ours.visible(), "the group's grants stay held back")
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
}
