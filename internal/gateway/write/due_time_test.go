package write

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
)

func TestTheRecordedTimeIsRecentWheneverSomethingComesDue(t *testing.T) {
	random, tick, span := rand.New(rand.NewPCG(1, 2)), dueInterval.Microseconds(), 10*time.Second.Microseconds()
	for range 500 {
		dues := make([]int64, random.IntN(8))
		for i := range dues {
			dues[i] = span + random.Int64N(span)
		}
		comesDue := func(after, through int64) bool {
			return slices.ContainsFunc(dues, func(due int64) bool { return after < due && due <= through })
		}
		var watch dueWatch
		var latest token.Pair
		var recorded int64
		for now := tick; now < 3*span; now += tick {
			if comesDue(now-tick, now) {
				require.Less(t, now-recorded, fence.MaxUncertainty.Microseconds())
			}
			if watch.wantsWrite(latest, recorded, now, comesDue) {
				recorded = now
				latest[token.Versions].Revision++
			}
		}
		require.False(t, comesDue(recorded, 3*span))
		require.LessOrEqual(t, int(latest[token.Versions].Revision), 3*len(dues))
	}
}
