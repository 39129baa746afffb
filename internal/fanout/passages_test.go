package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsTogetherBringTheWinnersTextAndAtMostSixTimesThat(t *testing.T) {
	for _, limit := range []int{10, 20, 100, 1000} {
		for shards := 1; shards <= 20; shards++ {
			all := shards * passagesFor(float64(limit)/float64(shards))
			require.Greater(t, all, limit)
			require.LessOrEqual(t, all, 6*limit, "%d of %d shards", limit, shards)
		}
	}
}

func TestCandidatesBringTheirTextUnlessTheirNeighboursAreWanted(t *testing.T) {
	for _, busy := range []bool{false, true} {
		runScript(t, 20, 1, func(s *script) {
			for neighbours, want := range map[bool]int{false: passagesFor(0.5), true: 0} {
				s.setBusy(busy)
				s.search(Caller{WantsNeighbours: neighbours}, 10)
				change(s.nodes[3], func(n *fakeNode) { require.EqualValues(s.t, want, n.passages) })
			}
		})
	}
}
