package shown

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/wire"
)

// newKeeper writes a chain of searches, with ten of so many documents each.
func newKeeper(t testing.TB, entries, documents int, segmentBytes int64) *keeper {
	dir, random := trail.Dir{FS: vfs.NewMem(), Path: "/trail"}, rand.New(rand.NewPCG(1, 2))
	w, err := trail.Create(trail.Options{Dir: dir, Revision: func() uint64 { return 1 }, SegmentBytes: segmentBytes})
	require.NoError(t, err)
	for i := range entries {
		entry := &wire.TrailEntry{User: fmt.Sprint(random.IntN(documents))}
		for range 10 {
			shown := &wire.TrailEntry_Shown{Document: fmt.Sprint(random.IntN(documents)), Version: 1, Chunks: []uint32{3}}
			shown.Hashes, entry.Shown = make([]byte, trail.TextHashSize), append(entry.Shown, shown)
		}
		payload, _ := entry.MarshalVT()
		_, err := w.Append(t.Context(), int64(1+i), payload)
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	index := &Index{Dir: filepath.Join(t.TempDir(), "index"), Log: slog.New(slog.DiscardHandler)}
	k := &keeper{Index: index, trail: dir, failedAt: map[trail.Segment]time.Time{}}
	t.Cleanup(k.close)
	return k
}

func (k *keeper) segments(t testing.TB) (contents map[trail.Segment][]byte, ends map[trail.Segment]uint64) {
	sizes, err := k.trail.List()
	require.NoError(t, err)
	contents, ends = map[trail.Segment][]byte{}, finished(sizes)
	for s := range ends {
		contents[s], _, err = k.trail.ReadAt(s, 0, sizes[s])
		require.NoError(t, err)
	}
	return contents, ends
}

const documents = 1000

// requireExact compares every lookup with a reading of the whole trail.
func (k *keeper) requireExact(t *testing.T) {
	contents, _ := k.segments(t)
	want := map[Name][]trail.Segment{}
	for s, data := range contents {
		_, _, err := trail.Summarize(s, data, func(f trail.Frame) error {
			var entry wire.TrailEntry
			err := entry.UnmarshalVT(f.Payload)
			want[User(entry.User)] = append(want[User(entry.User)], s)
			for _, shown := range entry.Shown {
				want[Document(shown.Document)] = append(want[Document(shown.Document)], s)
			}
			return err
		})
		require.NoError(t, err)
	}
	for i := range documents + 10 {
		for _, name := range []Name{User(fmt.Sprint(i)), Document(fmt.Sprint(i))} {
			found := k.Find(name)
			require.Len(t, found.Summaries, len(contents))
			require.ElementsMatch(t, slices.Compact(want[name]), slices.Collect(maps.Keys(found.MayHave)))
		}
	}
}

func TestLookupsMatchTheTrailThroughRestartsPruningAndDamage(t *testing.T) {
	k := newKeeper(t, 300, documents, 4<<10)
	k.nextOrdinal = groupSize - 10 // so that there are two groups
	require.Zero(t, k.Find(User("1")))
	require.NoError(t, k.pass(t.Context()))
	require.Greater(t, len(k.records), 15)
	k.requireExact(t)

	for s, r := range k.records {
		if r.Ordinal < groupSize+2 {
			require.NoError(t, k.trail.Remove(s))
		}
	}
	k.close()
	require.NoError(t, k.pass(t.Context()))
	k.requireExact(t)

	k.close()
	tables, _ := filepath.Glob(filepath.Join(k.Dir, "*.sst"))
	for _, table := range tables {
		data, err := os.ReadFile(table)
		require.NoError(t, err)
		clear(data[:len(data)/2])
		require.NoError(t, os.WriteFile(table, data, 0o600))
	}
	_ = k.pass(t.Context()) // either this or a lookup finds the damage
	for i := range documents {
		k.Find(Document(fmt.Sprint(i)))
	}
	require.Zero(t, k.Find(User("1")))
	require.NoError(t, k.pass(t.Context()))
	require.True(t, k.health.Sound())
}

func TestOnlyAWholeSegmentIsIndexed(t *testing.T) {
	k := newKeeper(t, 20, documents, 2<<10)
	require.NoError(t, k.open())
	contents, ends := k.segments(t)
	for s, data := range contents {
		data = data[:trail.ShapeOf(data).End]
		for at := 0; at < len(data); at += 37 {
			damaged := slices.Clone(data)
			damaged[at]++
			require.Error(t, k.add(s, damaged, ends[s]), at)
			require.Error(t, k.add(s, data[:at], ends[s]), at)
		}
		renamed := s
		renamed.Revision++
		require.Error(t, k.add(renamed, data, ends[s]))
		require.Error(t, k.add(s, data, ends[s]+1), "it has lost its last entry")
		require.NoError(t, k.add(s, data, ends[s]))
	}
}

var benchSegments = flag.Int("segments", 100, "full segments in BenchmarkFind; a gateway writes 1,100 a day at 1,000 searches a second")

// BenchmarkFind indexes one real segment. The others get random marks, in only the eight buckets that are looked up.
func BenchmarkFind(b *testing.B) {
	k := newKeeper(b, 100_000, 110_000_000, 0)
	require.NoError(b, k.open())
	contents, ends := k.segments(b)
	first := slices.Collect(maps.Keys(ends))[0]
	began := time.Now()
	require.NoError(b, k.add(first, contents[first], ends[first]))
	require.NoError(b, k.db.Flush())
	took, size := time.Since(began), k.db.Metrics().Table.Local.LiveSize
	random, marks := rand.NewChaCha8([32]byte{}), make([]byte, markSize*(11*ends[first]/buckets))
	for ordinal := uint32(1); int(ordinal) < *benchSegments; ordinal++ {
		batch := k.db.NewBatch()
		for bucket := uint16(0); bucket < buckets; bucket += buckets / 8 {
			_, _ = random.Read(marks) // it never fails
			require.NoError(b, batch.Set(marksKey(ordinal, bucket), marks, nil))
		}
		require.NoError(b, batch.Commit(pebble.NoSync))
		k.records[trail.Segment{Before: uint64(ordinal)}] = record{Ordinal: ordinal}
	}
	for b.Loop() {
		k.Find(Name(random.Uint64() &^ (buckets/8 - 1)))
	}
	b.ReportMetric(float64(took.Microseconds())/float64(ends[first]), "µs/entry-indexed")
	b.ReportMetric(float64(size)/float64(ends[first]), "bytes/entry")
}
