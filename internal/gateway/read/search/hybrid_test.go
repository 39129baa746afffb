package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/keyword"
)

func byBoth(s *script, text string, limit uint32) []*picketv1.Result {
	vector := make([]float32, embed.DefaultDimensions)
	vector[0] = 1
	resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: text, Vector: vector, Limit: limit})
	require.NoError(s.t, err)
	require.False(s.t, resp.Partial)
	return resp.Results
}

// A shard of the last release can't read the new formula, so no search has it until every node has promised not to go back.
func TestTheHybridFormulaChangesWithTheProtocol(t *testing.T) {
	t.Cleanup(func() {
		_, err := protocol.Open(t.TempDir())
		require.NoError(t, err)
	})
	record, err := protocol.Open(t.TempDir())
	require.NoError(t, err)
	for _, isFinalized := range []bool{false, true} {
		if isFinalized {
			require.NoError(t, record.Adopt(wire.RulesProtocol))
		}
		runScript(t, func(s *script) {
			s.put("x", "a", 1, 0.5)
			r := keyword.NewReader()
			defer r.Close()
			s.states[s.latest()]["x"].read(r, 0, nil)
			query := keyword.Parse("x")
			query.BesideVector = isFinalized
			scorer := query.Scorer(query.Weigh(nil))
			points, _ := scorer.Score(r)
			require.Equal(t, scorer.Fuse(points, 0.5), byBoth(s, "x", 1)[0].Score)
		})
	}
}

func TestAnIdentifierThatFillsTheAnswerSparesTheSearchByVector(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("CLM-2026-004417", "a", 1, 0.1, 0.2)
		s.put("similar", "a", 1, 0.9)
		var floors []float32
		s.tamper = func(req *wire.ShardSearchRequest) { floors = append(floors, req.Floor) }
		require.Len(t, byBoth(s, "CLM-2026-004417", 2), 2)
		query := keyword.Parse("CLM-2026-004417")
		require.Len(t, floors, scriptShards)
		for _, floor := range floors {
			require.Greater(t, query.Scorer(query.Weigh(nil)).SimilarityToReach(floor), float32(1))
		}

		// Where the guess is wrong, the shards are asked again.
		results := byBoth(s, "CLM-2026-004417", 3)
		require.Len(t, results, 3)
		require.Equal(t, "similar", results[2].DocumentId)
	})
}
