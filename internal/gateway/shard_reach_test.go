package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin has each gateway's unreached shards as bits.
func TestAGatewayStepsAsideOnlyForOneThatDoesBetter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		cuts, unreached := make([]uint32, 1+random.IntN(4)), map[string][]uint32{}
		for i := range cuts {
			cuts[i] = random.Uint32N(8)
			name := fmt.Sprint(i)
			unreached[name] = nil
			for shard := range uint32(3) {
				if cuts[i]>>shard&1 != 0 {
					unreached[name] = append(unreached[name], shard)
				}
			}
		}
		staying := 0
		for i, own := range cuts {
			outdone := false
			for _, theirs := range cuts {
				outdone = outdone || theirs != own && theirs&^own == 0
			}
			var verdict reachVerdict
			for range reachRounds {
				require.False(t, verdict.stepsAside(), "too soon")
				verdict = verdict.next(unreached[fmt.Sprint(i)], unreached)
			}
			require.Equal(t, outdone, verdict.stepsAside(), "gateway %d of %v", i, unreached)
			if !outdone {
				staying++
			}
			require.False(t, verdict.next(unreached[fmt.Sprint(i)], nil).stepsAside(), "the others have gone")
			require.Zero(t, verdict.next(nil, unreached), "the network is mended")
		}
		require.Positive(t, staying)
	}
}
