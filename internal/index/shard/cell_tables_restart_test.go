package shard

import (
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// Documents are deleted from a shard that has further tables. It is killed before their rows are erased, and the tables
// that it then makes find none of them. It is killed again after the erasure, and a restore brings the documents back.
func TestCellTablesFollowAKillAndARestore(t *testing.T) {
	t.Parallel()
	world, err := larkmoor.New(larkmoor.Config{Seed: 2, Chunks: 440_000})
	require.NoError(t, err)
	c := textlessCorpus{&madeCorpus{corpus: &corpus{World: world}}}
	auditors := c.requests(larkmoor.Auditor, 200, 10)

	first := startWithoutWorkers(t, t.TempDir(), c, nil)
	mergeByHand(&twin{t: t, shard: first})
	require.Eventually(t, (&disk{shard: first}).tidy, time.Minute, 100*time.Millisecond, "the segment is saved")
	makeFurtherTables(t, first, auditors)
	deleted := map[string]*wire.ShardSearchRequest{} // each with a search for one of its own vectors
	for _, req := range auditors[:30] {
		best, own := first.Search(req)[0], proto.CloneOf(req)
		require.True(t, c.Vector(best.Key, best.Chunk, own.Vector))
		deleted[best.Key.Doc] = own
	}
	check := func(s *Shard, areBack bool) {
		for doc, own := range deleted {
			require.Equal(t, areBack, slices.ContainsFunc(s.Search(own), func(h Hit) bool { return h.Key.Doc == doc }), doc)
		}
	}
	check(first, true)
	for doc := range deleted {
		require.Empty(t, first.SetVersions([]Update{{Doc: doc}}))
	}
	check(first, false)

	second := startWithoutWorkers(t, killedCopy(t, first), c, deleted)
	vectors := makeFurtherTables(t, second, auditors)
	check(second, false)
	second.Erase()
	(&disk{shard: second}).eraseIfDue()
	require.GreaterOrEqual(t, erasedRows(vectors), len(deleted))
	check(second, false)

	restored := startWithoutWorkers(t, killedCopy(t, second), c, nil)
	require.GreaterOrEqual(t, erasedRows(makeFurtherTables(t, restored, auditors)), len(deleted), "it uses the saved segment")
	check(restored, true)
	require.Greater(t, recall(restored, auditors), 0.95)
}

// startWithoutWorkers loads all but some documents, and leaves merges, tables and erasures to the test.
func startWithoutWorkers(t *testing.T, dir string, c textlessCorpus, without map[string]*wire.ShardSearchRequest) *Shard {
	s := open(dir, embed.DefaultSpace, c, slog.New(slog.DiscardHandler), defaultTuning)
	t.Cleanup(s.Close)
	(&twin{t: t, shard: s}).awaitOpened()
	s.stop()
	s.workers.Wait()
	c.parcels(c.Documents, usualRules, func(p parcel) {
		require.NoError(t, s.ApplyRules(p.rules))
		require.Empty(t, s.SetVersions(slices.DeleteFunc(p.updates, func(u Update) bool { return without[u.Doc] != nil })))
	})
	s.Settle()
	return s
}

// killedCopy returns a directory with what a kill of the shard's process would leave now.
func killedCopy(t *testing.T, s *Shard) string {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(s.dir)))
	return dir
}

// makeFurtherTables searches so that the largest segment wants them, and returns its vectors.
func makeFurtherTables(t *testing.T, s *Shard, wide []*wire.ShardSearchRequest) (largest *nearest.Segment) {
	s.eachCells(func(_ *segment, vectors *nearest.Segment) {
		if largest == nil || vectors.Rows() > largest.Rows() {
			largest = vectors
		}
	})
	require.NoError(t, largest.Warm())
	require.NoError(t, largest.AddTable(t.Context(), nil)) // as a larger segment has from the start
	for _, req := range wide[:20] {
		s.Search(req)
	}
	s.tendCellTables(t.Context(), func() int { return math.MaxInt })
	require.Positive(t, s.cellTablesBytes())
	return largest
}

func erasedRows(vectors *nearest.Segment) (count int) {
	for row := range uint32(vectors.Rows()) {
		if vectors.IsErased(row) {
			count++
		}
	}
	return count
}
