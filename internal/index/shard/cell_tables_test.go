package shard

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// A shard gets further tables once auditors search it, and loses them when memory is short. Meanwhile the documents
// that they find are withdrawn, and no table brings one back.
func TestCellTablesComeWithWideSearchesAndGoWithMemory(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 440_000})
	require.NoError(t, err)
	c := textlessCorpus{&madeCorpus{corpus: &corpus{World: world}}}
	s := open(t.TempDir(), embed.DefaultSpace, c, slog.New(slog.DiscardHandler), defaultTuning)
	defer s.Close()
	c.parcels(c.Documents, usualRules, func(p parcel) {
		require.NoError(t, s.ApplyRules(p.rules))
		require.Empty(t, s.SetVersions(p.updates))
	})
	s.Settle()
	s.stop()
	s.workers.Wait()
	mergeByHand(&twin{t: t, shard: s})
	var vectors *nearest.Segment
	s.eachCells(func(_ *segment, of *nearest.Segment) { vectors = of })
	require.NoError(t, vectors.Warm())
	require.NoError(t, vectors.AddTable(t.Context(), nil)) // as a larger segment has from the start

	began := time.Now() // demand is judged as of then, however slowly the searches go
	plenty, lacking := func() int { return math.MaxInt }, func() int { return -1 }
	for _, req := range c.requests(larkmoor.Staff, 20, 10) {
		s.Search(req)
	}
	s.tendCellTables(t.Context(), plenty)
	require.Zero(t, s.cellTablesBytes(), "narrow searches want none")

	reqs, withdrawn, guessed := c.requests(larkmoor.Auditor, 20, 10), map[string]bool{}, 0
	searchAndWithdraw := func() {
		for _, req := range reqs {
			req.Guess = 3
			answer := s.Find(req, onlyTurn{})
			hits, ceiling := answer.Hits, answer.Ceiling
			require.Len(t, hits, 10)
			if ceiling > 0 {
				require.GreaterOrEqual(t, ceiling, hits[9].Score)
				guessed++
			}
			for _, h := range hits {
				require.False(t, withdrawn[h.Key.Doc])
			}
			withdrawn[hits[0].Key.Doc] = true
			require.NoError(t, s.ApplyRules([]*wire.Op{{Key: keys.FactKey("doc:"+hits[0].Key.Doc, keys.Level, ""), Value: []byte{4}}}))
			req.Guess = 0
		}
	}
	searchAndWithdraw()
	each := vectors.WantedTableBytes()
	require.Positive(t, each)
	s.tendCellTables(t.Context(), lacking)
	require.Zero(t, s.cellTablesBytes())
	s.tendCellTables(t.Context(), plenty)
	require.Equal(t, 3*each, s.cellTablesBytes())
	searchAndWithdraw()
	// The tables are drawn afresh in each run. Recall is 0.987, and that of so many searches deviates by 0.002.
	require.Greater(t, recall(s, c.requests(larkmoor.Auditor, 300, 10)), 0.95)

	require.Equal(t, pages.Texts, worthOfTables(vectors, began))
	for range 30 {
		for _, req := range reqs {
			s.Search(req)
		}
	}
	require.Equal(t, pages.CellTables, worthOfTables(vectors, began))
	later := time.Now().Add(time.Minute)
	s.dropIdleTables(lacking, began)
	s.dropIdleTables(plenty, later)
	require.Equal(t, 3*each, s.cellTablesBytes())
	s.dropIdleTables(lacking, later)
	s.derived.Relieve(lacking)
	require.Equal(t, each, s.cellTablesBytes())
	s.derived.Relieve(func() int { return -math.MaxInt })
	require.Zero(t, s.cellTablesBytes())
	searchAndWithdraw()
	require.Greater(t, guessed, len(reqs))
}
