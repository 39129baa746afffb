package past

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const day = 24 * time.Hour

func newIndex(t testing.TB) *Index {
	x := &Index{Dir: t.TempDir(), Store: token.Permissions, Log: slog.Default()}
	require.NoError(t, x.reset(&wire.Position{Point: &wire.Point{History: 1}}))
	t.Cleanup(x.close)
	return x
}

func folder(n int) string { return fmt.Sprint("folder:", n) }

// toggle returns a change that grants one folder to one user, or takes that back.
func toggle(granted map[string]bool, revision uint64, at time.Duration, object string, user int) *wire.Change {
	key := keys.FactKey(object, keys.Viewer, fmt.Sprint("user:", user))
	op := &wire.Op{Key: key, Existed: granted[string(key)], Deleted: granted[string(key)]}
	if granted[string(key)] = true; op.Deleted {
		delete(granted, string(key))
	}
	return &wire.Change{Revision: revision, Time: at.Microseconds(), Ops: []*wire.Op{op}}
}

func TestAnIndexAndTheChangesSinceGiveEveryPastState(t *testing.T) {
	const revisions, indexed, keptAfter, folders = 600, 500, 130, 4
	x, random := newIndex(t), rand.New(rand.NewPCG(9, 10))
	granted := map[string]bool{}
	states := []map[string]bool{{}}
	var changes []*wire.Change
	for revision := uint64(1); revision <= revisions; revision++ {
		change := toggle(
			granted,
			revision,
			time.Duration(revision)*time.Hour,
			folder(random.IntN(folders)),
			random.IntN(30),
		)
		changes, states = append(changes, change), append(states, maps.Clone(granted))
		if revision%10 == 0 && revision <= indexed {
			require.NoError(t, x.add(changes[revision-10:], revision, 2*day))
		}
	}
	require.NoError(t, x.drop(keptAfter))
	require.NoError(t, x.db.Flush())
	x.close()
	found, err := x.open()
	require.NoError(t, err)
	x.replace(x.db, found)
	require.InDelta(t, keptAfter-25, found.After, 25, "whole periods are dropped")

	var owners [][]byte
	for n := range folders {
		owners = append(owners, keys.FactPrefix(folder(n)))
	}
	var now []*wire.Op
	for key := range granted {
		now = append(now, &wire.Op{Key: []byte(key)})
	}
	for revision := range uint64(revisions) {
		r := x.Reader(t.Context(), Log{History: 1}, revision, nil, func([]byte) bool { return true })
		require.Equal(t, found.After <= revision && revision < indexed, r.indexed > 0, "revision %d", revision)
		editedOwners, edits, err := editsOf(token.Permissions, changes[max(revision, r.indexed):])
		require.NoError(t, err)
		require.NoError(t, r.undo.Add(editedOwners, edits))
		state := map[string]bool{}
		require.NoError(t, r.rewind(owners, Span{revision, revision}, now, func(key, _ []byte, span Span) error {
			require.True(t, span.Has(revision))
			state[string(key)] = true
			return nil
		}))
		require.Equal(t, states[revision], state, "revision %d", revision)
	}
	require.Zero(t, x.Reader(t.Context(), Log{History: 2}, 300, nil, nil).indexed, "it is of another history")
}

func TestAGuidePassesOverNoEditOfItsOwners(t *testing.T) {
	const indexed = 500
	x, random := newIndex(t), rand.New(rand.NewPCG(3, 4))
	x.TopicBuckets, x.TopicOf = []keys.Bucket{keys.Control}, func(op *wire.Op) string { return string(keys.Name(op.Key)) }
	var page []*wire.Change
	edited := map[uint64]bool{}
	for revision := uint64(1); revision <= indexed; revision++ {
		n := random.IntN(20)
		change := toggle(map[string]bool{}, revision, time.Duration(revision)*time.Hour, folder(n), random.IntN(3))
		if n >= 18 {
			change.Ops[0].Key = keys.Control.Key(fmt.Sprint("topic ", n))
		}
		if page, edited[revision] = append(page, change), n == 1 || n == 19; revision%10 == 0 {
			require.NoError(t, x.add(page, revision, 2*day))
			page = nil
		}
	}
	require.NoError(t, x.drop(130))
	g := x.Narrow(Log{History: 1}, keys.FactPrefix(folder(1)), Topic("topic 19")).guide
	for _, start := range random.Perm(indexed + 10) {
		after := uint64(start)
		skipTo, isEdit := g.next(after)
		for revision := after + 1; revision <= skipTo; revision++ {
			require.False(t, edited[revision], revision)
		}
		require.True(t, !isEdit || edited[skipTo+1])
		require.Equal(t, x.covered.After <= after && after < indexed, isEdit || skipTo > after, after)
	}
	skipTo, _ := x.Narrow(Log{History: 2}).guide.next(300)
	require.EqualValues(t, 300, skipTo, "it is of another history")
}

// BenchmarkSize indexes single writes, to a million folders or 110M documents, as far apart as they lie in one period.
func BenchmarkSize(b *testing.B) {
	const edits = 3_000_000
	for _, of := range token.Stores {
		b.Run(of.String(), func(b *testing.B) {
			x, random := newIndex(b), rand.New(rand.NewPCG(5, 6))
			x.Store = of
			var page []*wire.Change
			for i := range uint64(edits) {
				change := toggle(map[string]bool{}, 1+64*i+random.Uint64N(64), 0, folder(random.IntN(1_000_000/64)), random.IntN(45_000))
				if op := change.Ops[0]; of == token.Versions {
					old := &wire.Version{Number: 1, Content: random.Uint64(), Chunks: random.Uint32N(30), Written: random.Uint64N(1 << 30)}
					old.TextDigest, old.FirstWritten = binary.BigEndian.AppendUint64(nil, random.Uint64()), old.Written
					op.Key, op.Existed = keys.VersionKey(fmt.Sprint("d", random.IntN(110_000_000/64))), true
					op.Old, _ = old.MarshalVT()
				} else if op.Existed = random.IntN(2) == 0; op.Existed {
					op.Old = keys.FactValue(nil, []string{keys.ByHand})
				}
				if page = append(page, change); len(page) == 10_000 {
					require.NoError(b, x.add(page, change.Revision, day))
					page = nil
				}
			}
			require.NoError(b, x.db.Compact(b.Context(), nil, []byte{0xff}, false))
			b.ReportMetric(float64(x.db.Metrics().Table.Local.LiveSize)/edits, "bytes/edit")
		})
	}
}

var benchFolders = flag.Int("folders", 100, "folders in BenchmarkAMonthAgo")

// Each folder is edited as often as one of 200,000 is by 90 days of 700 writes a second. The benchmark reads a chain
// of seven, as they were a month ago.
func BenchmarkAMonthAgo(b *testing.B) {
	const editsEach = 90 * 86400 * 700 / 200_000
	x, random := newIndex(b), rand.New(rand.NewPCG(11, 12))
	revisions := uint64(*benchFolders * editsEach)
	var page []*wire.Change
	for revision := uint64(1); revision <= revisions; revision++ {
		at := 90 * day / time.Duration(revisions) * time.Duration(revision)
		page = append(
			page,
			toggle(map[string]bool{}, revision, at, folder(random.IntN(*benchFolders)), random.IntN(45_000)),
		)
		if len(page) == 10_000 || revision == revisions {
			require.NoError(b, x.add(page, revision, 90*day/periods))
			page = nil
		}
	}
	then := Span{revisions * 2 / 3, revisions * 2 / 3}
	for b.Loop() {
		r, edits := x.Reader(b.Context(), Log{History: 1}, then.First, nil, nil), 0
		for range 7 {
			owner := keys.FactPrefix(folder(random.IntN(*benchFolders)))
			require.NoError(b, r.undo.Edits([][]byte{owner}, then, func(Edit) { edits++ }))
		}
		b.ReportMetric(float64(edits), "edits/op")
	}
	b.ReportMetric(float64(x.db.Metrics().Table.Local.LiveSize)/float64(revisions), "bytes/edit")
}

// BenchmarkCatchUp indexes the rules of a load, and reports how many times each byte is written again.
func BenchmarkCatchUp(b *testing.B) {
	const documents = 4_000_000
	x := newIndex(b)
	for first := 0; first < documents; first += 10_000 {
		change := &wire.Change{Revision: uint64(first + 1)}
		for doc := range 10_000 {
			change.Ops = append(change.Ops, &wire.Op{Key: keys.FactKey(fmt.Sprint("doc:d", first+doc), keys.Parent, "")})
		}
		require.NoError(b, x.add([]*wire.Change{change}, change.Revision, day))
		for m := x.db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = x.db.Metrics() {
			time.Sleep(time.Millisecond) // as the index rests meanwhile
		}
	}
	total := x.db.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesCompacted)/float64(total.TablesSize), "rewrites")
}
