package operator

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/fence"
)

func TestWrongClocksAreOutvotedAndSilentOnesAreNotAwaited(t *testing.T) {
	const now, hour = int64(1e15), int64(3600e6)
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		voters := 3 + 2*r.IntN(5)
		var readings []int64
		for range voters/2 + 1 {
			readings = append(readings, now+r.Int64N(fence.MaxUncertainty.Microseconds()))
		}
		for range r.IntN(voters/2 + 1) { // the others never answer
			readings = append(readings, []int64{0, now - hour, now + hour}[r.IntN(3)])
		}
		heard := make(chan int64, voters)
		for _, i := range r.Perm(len(readings)) {
			heard <- readings[i]
		}
		median, ok := medianOf(voters, heard)
		require.True(t, ok && median >= now && median < now+fence.MaxUncertainty.Microseconds(), "seed %d", seed)
	}
	heard := make(chan int64, 3)
	heard <- now
	close(heard)
	_, ok := medianOf(3, heard)
	require.False(t, ok, "one clock alone tells no time")
}
