package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A story is some random writes, with what each changed and what was visible after it.
type story struct {
	writes  []*picketv1.PermissionChange
	changes []*wire.Change
	visible [][]string
}

// randomMove is mostly a move, a membership or a wall among a few names, so that they bear on each other.
func randomMove(r *rand.Rand) *picketv1.PermissionChange {
	name := func(kinds ...string) string { return fmt.Sprint(kinds[r.IntN(len(kinds))], ":", r.IntN(size-1)) }
	var key, value []byte
	isAdded := r.IntN(8) > 0
	switch n := r.IntN(10); {
	case n < 5:
		key, value = keys.FactKey(name("doc", "doc", "folder"), keys.Parent, ""), fmt.Append(nil, r.IntN(size-1))
	case n < 7:
		key, isAdded = keys.FactKey(name("user", "user", "group"), keys.MemberOf, fmt.Sprint("group:", r.IntN(2))), r.IntN(2) > 0
	case n < 9:
		key = keys.FactKey(name("folder"), keys.Blocked, name("user", "group"))
	default:
		return randomChange(r)
	}
	fact, _ := keys.ParseFact(key, value)
	return fact.Change(isAdded)
}

// randomLimit is as often an end, a requires or an inherit false, or its lifting.
func randomLimit(r *rand.Rand) *picketv1.PermissionChange {
	name := func(kinds ...string) string { return fmt.Sprint(kinds[r.IntN(len(kinds))], ":", r.IntN(2)) }
	row := &picketv1.Relationship{Object: name("doc", "folder")}
	end := timestamppb.New(readAt.Add(time.Duration(2*r.IntN(3)-3) * time.Hour))
	switch r.IntN(10) {
	case 0:
		row.Relation, row.Subject = "requires", name("group")
	case 1:
		row.Relation, row.Subject = "inherit", keys.InheritSubject
	case 2, 3:
		row.Relation, row.Subject, row.Until = "viewer", name("user", "group"), end
	case 4:
		row = &picketv1.Relationship{Object: name("group"), Relation: "member", Subject: name("user"), Until: end}
	default:
		return randomMove(r)
	}
	if r.IntN(4) == 0 {
		row.Until = nil
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row}}
	}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}}
}

// changeBy returns what a write does to the records.
func (f firm) changeBy(write func()) *wire.Change {
	before := f.recordsIn(nil)
	write()
	at, _ := f.Applied()
	change := &wire.Change{Revision: at.Index}
	for key, op := range f.recordsIn(nil) {
		if (pair{ours: before[key], theirs: op}).differs() {
			change.Ops = append(change.Ops, op)
		}
		delete(before, key)
	}
	for key := range before {
		change.Ops = append(change.Ops, &wire.Op{Key: []byte(key), Deleted: true})
	}
	return change
}

// newStory begins with everything open, so that a wall that goes missing shows.
func newStory(t *testing.T, r *rand.Rand, length int, random func(*rand.Rand) *picketv1.PermissionChange) (s story) {
	f := newFirm(t)
	for i := range size * size {
		fact, err := keys.ParseFact(keys.FactKey(fmt.Sprint("doc:", i/size), keys.Viewer, fmt.Sprint("user:", i%size)), nil)
		require.NoError(t, err)
		s.writes = append(s.writes, fact.Change(true))
	}
	for range length {
		change := random(r)
		if change.GetRemove() == nil && r.IntN(3) == 0 {
			change.Source = "feed"
		}
		s.writes = append(s.writes, change)
	}
	for _, w := range s.writes {
		change := f.changeBy(func() { _ = f.write(w, true) }) // one that makes a cycle of folders is refused
		s.changes, s.visible = append(s.changes, change), append(s.visible, f.visible())
	}
	require.NoError(t, f.Close())
	return s
}

func (s story) restoreTo(t *testing.T, revision int) firm {
	f := newFirm(t)
	for _, w := range s.writes[:revision] {
		_ = f.write(w, true)
	}
	return f
}

func (f firm) readEach(_ token.Store, ops []*wire.Op) (ours []*wire.Op, _ error) {
	records := f.recordsIn(nil)
	for _, op := range ops {
		ours = append(ours, records[string(op.Key)])
	}
	return ours, nil
}

func (f firm) listAfter(part *wire.ArchivePart, since token.Pair) []restriction {
	last, between := newOverlay(), newInterim()
	all := func(token.Store, *wire.Change) bool { return true }
	last.add(part, all)
	between.add(part, all)
	l := &lister{origin: &origin{Earlier: true}, edits: [2]*edits{{}, {}}}
	_, err := l.listLater(f.t.Context(), last, between, since, f.readEach)
	require.NoError(f.t, err)
	return l.list
}

// applyBatches reports whether the store took them all.
func (f firm) applyBatches(batches [][]restriction) (isApplied bool) {
	isApplied = true
	for _, batch := range batches {
		records, ours := f.recordsIn(nil), make([]*wire.Op, len(batch))
		for i, r := range batch {
			ours[i] = records[string(r.Key)]
		}
		command := &wire.PermissionCommand{Raw: &wire.RawWrite{Entries: recordEntries(token.Permissions, batch, ours)}}
		if batch[0].Kind != kindRecord {
			var err error
			command, err = factCommand(batch, ours)
			require.NoError(f.t, err)
		}
		isApplied = f.apply(command) == nil && isApplied
	}
	return isApplied
}

func TestARestoreToAnyRevisionHidesAllThatALaterStateHid(t *testing.T) {
	t.Parallel()
	var innocent, stillSeen int
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 8))
		random := randomMove
		if seed >= 20 {
			random = randomLimit
		}
		s := newStory(t, r, 24, random)
		for revision := size * size; revision < len(s.writes); revision++ {
			whole, interrupted := s.restoreTo(t, revision), s.restoreTo(t, revision)
			batches := batchesInOrder(whole.listAfter(&wire.ArchivePart{Permissions: s.changes[revision:]}, token.Pair{}))
			require.True(t, whole.applyBatches(batches), "seed %d, revision %d", seed, revision)
			got, always := whole.visible(), slices.Clone(s.visible[revision-1])
			for _, later := range s.visible[revision:] {
				always = slices.DeleteFunc(always, func(reading string) bool { return !slices.Contains(later, reading) })
			}
			require.Subset(t, always, got, "seed %d, revision %d", seed, revision)
			innocent, stillSeen = innocent+len(always), stillSeen+len(got)

			done, noted := batches[:r.IntN(len(batches)+1)], uint64(0)
			for _, batch := range done {
				noted = max(noted, batch[0].Revision)
			}
			require.True(t, interrupted.applyBatches(slices.Concat(done, withoutStepsBefore(batches, noted))), "seed %d, revision %d", seed, revision)
			require.Equal(t, got, interrupted.visible(), "seed %d, revision %d", seed, revision)
			if seed < 20 { // these also bear a second run of every step
				replayed := s.restoreTo(t, revision)
				require.True(t, replayed.applyBatches(slices.Concat(done, batches)), "seed %d, revision %d", seed, revision)
				require.Equal(t, got, replayed.visible(), "seed %d, revision %d", seed, revision)
				require.NoError(t, replayed.Close())
			}
			require.NoError(t, errors.Join(whole.Close(), interrupted.Close()))
		}
	}
	t.Logf("%d of %d readings that no later state hid are served", stillSeen, innocent)
	require.Greater(t, stillSeen, innocent*9/10, "a wall reaches only what has been inside it")
}
