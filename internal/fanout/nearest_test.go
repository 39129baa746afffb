package fanout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// nearest proposes the first of a node's similarities that the request wants. Its content ids follow those of the scores.
func (n *fakeNode) nearest(req *wire.ShardSearchRequest) *wire.Candidate {
	for i, similarity := range n.similarities {
		id := uint64(n.shard<<16 + 1000 + i)
		if req.Keywords.GetWantsNearest() && similarity >= req.NearestFloor && !slices.Contains(req.Skip, id) {
			return &wire.Candidate{Document: "near", Content: id, Similarity: similarity}
		}
	}
	return nil
}

// Whichever shard is the pilot, its nearest chunk gives the others a floor, and may then fail the recheck.
func TestTheNearestChunkIsFoundBelowHiddenOnes(t *testing.T) {
	for _, each := range []struct{ hiddenFrom, want float32 }{{1, 0.84}, {0.835, 0.83}, {0.7, 0.64}, {0.5, 0.24}} {
		runScript(t, 5, 1, func(s *script) {
			change(slices.Concat(s.nodes...), func(n *fakeNode) {
				own := float32(n.shard) / 100
				n.scores, n.similarities = []float32{0.9}, []float32{0.8 + own, 0.6 + own, 0.2 + own}
			})
			query := &wire.ShardSearchRequest{Limit: 10, Vector: []float32{1}, Keywords: &wire.Keywords{Query: weighedQuery, WantsNearest: true}}
			found, rounds := s.AskPilot(s.t.Context(), s.layout, query, token.Pair{}).AskTheRest(s.t.Context()), 0
			var nearest *Candidate
			for goOn := true; goOn; rounds++ {
				nearest = found.Nearest(func(c *Candidate) bool {
					if c.Similarity >= each.hiddenFrom {
						c.DropDocument()
					}
					return !c.dropped
				})
				goOn = found.TopUp(s.t.Context(), NoMinScore, nil)
			}
			require.True(s.t, found.Complete(NoMinScore))
			require.InDelta(s.t, each.want, nearest.Similarity, 1e-6)
			require.Equal(s.t, each.hiddenFrom == 1, rounds == 1)
		})
	}
}
