package backup

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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

// restrictLike takes the steps of restrictPermissions.
func (f firm) restrictLike(theirs firm, edited ...[]byte) {
	editedHere := map[string]*wire.Op{}
	for _, key := range edited {
		editedHere[string(key)] = nil
	}
	f.restrictAfter(theirs, &edits{before: editedHere})
}

func (f firm) restrict(restrictions []restriction) (err error) {
	for _, r := range restrictions {
		if r.change == nil {
			err = errors.Join(err, f.apply(&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: r.entries()}}))
		} else {
			err = errors.Join(err, f.write(r.change, false))
		}
	}
	return err
}

func (f firm) restrictAfter(theirs firm, edited *edits) {
	f.run(&restrictor{edited: edited, theirsAreLater: true}, theirs)
}

func (f firm) run(plan *restrictor, theirs firm) {
	plan.out.send = f.restrict
	plan.eachFact = func(take func(pair) error) (err error) {
		for _, p := range f.pairsWith(theirs, keys.Through(keys.Principals)) {
			if plan.edited.restored != nil && plan.edited.areOursAlone(p) {
				p.theirs = p.ours
			}
			err = errors.Join(err, take(p))
		}
		return err
	}
	_, err := plan.run()
	require.NoError(f.t, err)
	for _, p := range f.pairsWith(theirs, keys.NewSet(keys.Pinned)) {
		stricter, err := theirPinIsStricter(p)
		require.NoError(f.t, err)
		if stricter {
			raw := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{p.set(p.theirs.Value)}}
			require.NoError(f.t, f.apply(&wire.PermissionCommand{Raw: raw}))
		}
	}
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
