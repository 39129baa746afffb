package kernel

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransform(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		v := Query(direction[int16](rng, 1<<11))
		var signs BasisSigns
		var got, want BasesProducts
		for n := range 1 + rng.IntN(MaxBases) {
			basis := BasisOf(rng.Uint64())
			signs.Set(n, &basis)
			for direction := range PanelRows {
				at := DirectionOf(n, direction)
				for d, x := range v {
					if odd := (bits.OnesCount(uint(direction/2&d))+direction)%2 == 1; odd != basis.Negates(d) {
						x = -x
					}
					want[at/PanelRows][at%PanelRows] += x
				}
			}
		}
		Transform(&v, &signs, &got)
		require.Equal(t, want, got)
	})
}
