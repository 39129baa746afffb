package fanout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Shards that take the guess find nothing below their few best. However the winners are spread, the answer has them all,
// and only the shards that the guess was wrong about are asked again. Some shards ignore it, as older ones do.
func TestATopUpMendsAWrongGuess(t *testing.T) {
	const shards, guess = 20, 3
	mended := 0
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 2))
		runScript(t, shards, 1, func(s *script) {
			var want []float32
			scores, crowded := make([][]float32, shards), 1+rng.IntN(shards)
			for i := range 200 {
				score, shard := 0.99-float32(i)/1000, i%shards
				if i < 12 {
					want, shard = append(want, score), rng.IntN(crowded)
				}
				scores[shard] = append(scores[shard], score)
			}
			for i, nodes := range s.nodes {
				change(nodes, func(n *fakeNode) { n.scores, n.takesGuess = scores[i], i%5 != 4 })
			}
			found, _ := s.search(Caller{}, 10)
			got, complete := s.finish(found)
			require.Equal(s.t, want[:10], got, "seed %d", seed)
			require.True(s.t, complete)
			for i, nodes := range s.nodes {
				calls, _ := countSearches(nodes)
				if !slices.Contains(want, scores[i][guess-1]) && crowded > shards/2 {
					require.Equal(s.t, 1, calls, "seed %d, shard %d", seed, i)
				}
				if calls > 1 && !slices.Contains(want, scores[i][6]) {
					mended++
				}
			}
		})
	}
	require.Greater(t, mended, 20)
}
