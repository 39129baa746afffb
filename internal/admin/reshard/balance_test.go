package reshard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

func TestBalanceIsEvenAndMovesOnlyWhatItMust(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	owners, shards := make([]uint32, keys.Partitions), []int{0}
	for fresh := 1; fresh < 300; fresh++ {
		changed := fresh
		if len(shards) > 1 && random.IntN(5) < 2 {
			i := random.IntN(len(shards))
			changed = shards[i]
			shards = slices.Delete(shards, i, i+1)
		} else {
			shards = append(shards, fresh)
		}
		next := balance(owners, shards)
		counts := Count(next)
		require.Len(t, counts, len(shards))
		for _, shard := range shards {
			require.InDelta(t, float64(keys.Partitions)/float64(len(shards)), counts[shard], 0.999)
		}
		for p := range next {
			require.True(t, next[p] == owners[p] || next[p] == uint32(changed) || owners[p] == uint32(changed))
		}
		require.Equal(t, next, balance(next, shards))
		owners = next
	}
}
