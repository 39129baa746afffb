package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/state"
)

// A firm is a permission store without Raft.
type firm struct {
	*state.State
	t *testing.T
}

func newFirm(t *testing.T) firm {
	s, err := state.Open(disk.Disk{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler)}, 0)
	require.NoError(t, err)
	return firm{s, t}
}

func (f firm) write(change *picketv1.PermissionChange, mayLift bool) error {
	req, _ := (&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true}).MarshalVT()
	return f.apply(&wire.PermissionCommand{Request: req, MayLift: mayLift})
}

func (f firm) apply(cmd *wire.PermissionCommand) error { return f.applyBy(permissions.Machine{}, cmd) }

func (f firm) applyBy(machine state.Machine, cmd interface{ MarshalVT() ([]byte, error) }) error {
	body, _ := cmd.MarshalVT()
	command, _ := (&wire.Command{Body: body}).MarshalVT()
	entry, _ := (&wire.LogEntry{Command: command, Protocol: wire.Protocol}).MarshalVT()
	at, _ := f.Applied()
	effect, err := f.Apply(machine, &wire.EntryID{Term: 1, Index: at.Index + 1}, entry)
	require.NoError(f.t, err)
	return effect.Rejection
}

func (f firm) survivor() *survivor {
	view, err := f.View()
	require.NoError(f.t, err)
	return &survivor{View: view}
}

func (f firm) recordsIn(buckets keys.Set) map[string]*wire.Op {
	ops := map[string]*wire.Op{}
	for op, err := range f.survivor().records(buckets) {
		require.NoError(f.t, err)
		ops[string(op.Key)] = op
	}
	return ops
}

// readAt is the time of every reading. Some ends come before it, and some after.
var readAt = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// visible returns each "user document" that the contract's rule allows.
func (f firm) visible() (allowed []string) {
	req := &picketv1.ListPermissionsRequest{}
	ops := slices.SortedFunc(maps.Values(f.recordsIn(export.PermissionBuckets(req))), func(a, b *wire.Op) int { return bytes.Compare(a.Key, b.Key) })
	stored := permissionstest.RulesIn(f.t, ops)
	for i := range size * size {
		user, doc := fmt.Sprint("user:", i/size), fmt.Sprint("doc:", i%size)
		if stored.Reads(user, doc, readAt.UnixMicro()) {
			allowed = append(allowed, user+" "+doc)
		}
	}
	return allowed
}

const size = 4

func randomChange(r *rand.Rand) *picketv1.PermissionChange {
	name := func(kinds ...string) string { return fmt.Sprint(kinds[r.IntN(len(kinds))], ":", r.IntN(size)) }
	var key, value []byte
	switch n := r.IntN(20); {
	case n < 7:
		key = keys.FactKey(name("doc", "folder"), keys.Viewer, name("user", "group"))
	case n < 9:
		key = keys.FactKey(name("doc", "folder"), keys.Blocked, name("user", "group"))
	case n < 13:
		key = keys.FactKey(name("user", "user", "group"), keys.MemberOf, name("group"))
	case n < 17:
		key, value = keys.FactKey(name("doc", "doc", "folder"), keys.Parent, ""), fmt.Append(nil, r.IntN(size))
	case n < 19:
		key, value = keys.FactKey(name("user", "user", "doc", "folder"), keys.Level, ""), []byte{byte(1 + r.IntN(2))}
	default:
		key = keys.FactKey(name("user"), keys.Suspended, "")
	}
	fact, _ := keys.ParseFact(key, value)
	return fact.Change(r.IntN(3) > 0)
}

func TestRestrictionsHideAllThatEitherSideHides(t *testing.T) {
	stillSeen := 0
	for seed := range uint64(300) {
		r, ours, theirs := rand.New(rand.NewPCG(seed, 0)), newFirm(t), newFirm(t)
		var edited [][]byte
		for i := range 60 {
			change := randomChange(r) // one that makes a cycle of folders is refused
			if i < 45 || i >= 57 {
				_ = ours.write(change, true)
			}
			if add := change.GetAdd(); i >= 57 && add.GetRelation() == "parent" {
				edited = append(edited, keys.FactKey(add.Object, keys.Parent, ""))
			}
			if i < 57 {
				_ = theirs.write(change, true)
			}
		}
		before, base := ours.visible(), ours.recordsIn(nil)
		for _, key := range edited { // both sides have moved it
			base[string(key)] = &wire.Op{Value: []byte("neither")}
		}
		require.True(t, ours.restrictSince(base, theirs, true), "seed %d", seed)
		after := ours.visible()
		require.Subset(t, before, after, "seed %d", seed)
		require.Subset(t, theirs.visible(), after, "seed %d", seed)
		stillSeen += len(after)
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
	require.Greater(t, stillSeen, 100, "hiding everything is no answer")
}

// Each folder keeps the parent that a person has given it here, so the wall comes down the survivor's chain a link at a time.
func TestAWallComesDownAChainOfAnyLength(t *testing.T) {
	for seed := range uint64(5) {
		ours, theirs := newFirm(t), newFirm(t)
		add := func(f firm, key []byte, value string) {
			fact, err := keys.ParseFact(key, []byte(value))
			require.NoError(t, err)
			require.NoError(t, f.write(fact.Change(true), true))
		}
		add(ours, keys.FactKey("doc:0", keys.Viewer, "user:0"), "")
		name := "doc:0"
		for _, folder := range rand.New(rand.NewPCG(seed, 4)).Perm(16) {
			add(ours, keys.FactKey(name, keys.Parent, ""), "elsewhere")
			add(theirs, keys.FactKey(name, keys.Parent, ""), fmt.Sprint(folder))
			name = fmt.Sprint("folder:", folder)
		}
		add(theirs, keys.FactKey(name, keys.Blocked, "user:0"), "")
		require.NotEmpty(t, ours.visible())
		require.True(t, ours.restrictSince(nil, theirs, true))
		require.Empty(t, ours.visible(), "seed %d", seed)
	}
}

func TestAGrantKeepsTheSourcesThatItLastHad(t *testing.T) {
	for _, fact := range []struct{ key, value []byte }{
		{key: keys.FactKey("doc:0", keys.Viewer, "user:0")}, {keys.FactKey("doc:0", keys.Parent, ""), []byte("0")},
	} {
		for _, sources := range [][]string{{keys.ByHand, "feed"}, {"feed", "other"}} {
			ours, theirs := newFirm(t), newFirm(t)
			parsed, err := keys.ParseFact(fact.key, fact.value)
			require.NoError(t, err)
			change := parsed.Change(true)
			change.Source = sources[0]
			require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
			change.Source = sources[1]
			require.NoError(t, theirs.write(change, true))
			ours.restrictLike(theirs)
			facts := keys.Through(keys.Principals)
			require.Equal(t, theirs.recordsIn(facts)[string(fact.key)].Value, ours.recordsIn(facts)[string(fact.key)].Value)
		}
	}
}

func TestARepeatedLoweringOrPlacementHoldsTheFeedBack(t *testing.T) {
	for _, fact := range []struct{ key, closed, open, last []byte }{
		{keys.FactKey("user:0", keys.Level, ""), []byte{1}, []byte{3}, []byte{1}},
		{keys.FactKey("doc:0", keys.Parent, ""), []byte("closed"), []byte("open"), []byte("open")},
	} {
		f := newFirm(t)
		write := func(source string, value []byte) string {
			parsed, err := keys.ParseFact(fact.key, value)
			require.NoError(t, err)
			change := parsed.Change(true)
			change.Source = source
			require.NoError(t, f.write(change, true))
			stored, _ := keys.ParseFact(fact.key, f.recordsIn(nil)[string(fact.key)].Value)
			return string(stored.Target)
		}
		write("feed", fact.closed)
		require.NoError(t, f.apply(&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{(&origin{}).entry()}}}))
		write(keys.ByHand, fact.closed)
		require.EqualValues(t, fact.closed, write("feed", fact.open))
		require.EqualValues(t, fact.closed, write("feed", fact.open))
		write("feed", fact.closed)
		require.EqualValues(t, fact.last, write("feed", fact.open), "a feed agrees to a folder at once, and to a clearance after 30 days")
	}
}

// The fact is absent both from the backup and from the old cluster, so only its pin tells of the revocation.
func TestWhatCameAndWasRevokedThereIsRevokedAfterALoadHere(t *testing.T) {
	row := func(owner string, relation keys.Relation, target, value string) keys.Fact {
		fact, err := keys.ParseFact(keys.FactKey(owner, relation, target), []byte(value))
		require.NoError(t, err)
		return fact
	}
	needed := []keys.Fact{
		row("doc:0", keys.Parent, "", "0"), row("folder:0", keys.Viewer, "group:0", ""),
		row("user:0", keys.MemberOf, "group:0", ""), row("user:0", keys.Level, "", "\x01"),
	}
	for i, revoked := range needed {
		t.Run(quoteRow(revoked), func(t *testing.T) {
			ours, theirs := newFirm(t), newFirm(t)
			load := func(facts ...keys.Fact) {
				for _, fact := range facts {
					change := fact.Change(true)
					change.Source = "feed"
					require.NoError(t, errors.Join(ours.write(change, true), theirs.write(change, true)))
				}
			}
			load(row("doc:0", keys.Level, "", "\x01"))
			load(slices.Concat(needed[:i], needed[i+1:])...)
			base := ours.recordsIn(nil)
			load(revoked)
			require.NoError(t, theirs.write(revoked.Change(false), true))
			require.Empty(t, theirs.visible())
			require.NotEmpty(t, ours.visible())

			require.True(t, ours.restrictSince(base, theirs, true))
			require.Empty(t, ours.visible())
			load(revoked)
			require.Empty(t, ours.visible())
		})
	}
}

// Both clusters get the feed's later rows, and a person then undoes some of them in the old one.
func TestWhatAPersonUndidThereIsHiddenAfterTheSameLoadsHere(t *testing.T) {
	hidden := 0
	for seed := range uint64(300) {
		r, ours, theirs := rand.New(rand.NewPCG(seed, 5)), newFirm(t), newFirm(t)
		load := func() {
			for range 30 {
				change := randomChange(r)
				change.Source = "feed"
				_, _ = ours.write(change, true), theirs.write(change, true) // a cycle is refused
			}
		}
		load()
		base := ours.recordsIn(nil)
		load()
		now := theirs.recordsIn(keys.Through(keys.Principals))
		for _, key := range slices.Sorted(maps.Keys(now)) {
			if was := base[key]; (pair{ours: was, theirs: now[key]}).differs() && r.IntN(3) == 0 {
				fact, err := keys.ParseFact([]byte(key), cmp.Or(was, now[key]).Value)
				require.NoError(t, err)
				_ = theirs.write(fact.Change(was != nil), true)
			}
		}
		before := ours.visible()
		if ours.restrictSince(base, theirs, true) { // or else a line is left for a person
			require.Subset(t, theirs.visible(), ours.visible(), "seed %d", seed)
			hidden += len(before) - len(ours.visible())
		}
		require.NoError(t, errors.Join(ours.Close(), theirs.Close()))
	}
	require.Greater(t, hidden, 100)
}
