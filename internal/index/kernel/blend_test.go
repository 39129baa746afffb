package kernel

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlendWith(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		codes, other := []Code{direction[int8](rng, 127)}, Code(direction[int8](rng, 127))
		own, others := 6*rng.Float32(), 12*rng.Float32()-6
		blends, got, portable := []Blend{BlendOf(own, others)}, make([]Code, 1), make([]Code, 1)
		BlendWith(codes, &other, blends, got)
		blendWithPortable(codes, &other, blends, portable)
		require.Equal(t, portable, got)
		for d, x := range codes[0] {
			require.InDelta(t, max(-127, min(127, own*float32(x)+others*float32(other[d]))), got[0][d], 0.75)
		}
	})
}
