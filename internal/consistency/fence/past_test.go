package fence

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// clockWorld has stores that answer at once. The true time is elapsed.
type clockWorld struct {
	*Fencer
	elapsed, gateway time.Duration
	skews            [2][3]time.Duration
	floors           [2]int64
}

func newClockWorld() *clockWorld {
	w := &clockWorld{elapsed: 100 * time.Hour}
	w.Fencer = New(Config{
		Replicas: [2]int{3, 3},
		Poll: func(s token.Store, replica int, done func(*wire.PollResponse, error)) {
			clock := (w.elapsed + w.skews[s][replica]).Microseconds()
			done(&wire.PollResponse{Point: &wire.Point{History: 1, Revision: 1}, Clock: clock, TimeFloor: w.floors[s]}, nil)
		},
		Now: func() Instant {
			return Instant{Wall: (w.elapsed + w.gateway).Microseconds(), Elapsed: w.elapsed - 99*time.Hour}
		},
		After: func(time.Duration, func()) {},
	})
	return w
}

func (w *clockWorld) fence() (o outcome) {
	for attempt := 0; attempt == 0 || o.again; attempt++ {
		w.elapsed += 10 * ms
		w.Query(attempt, func(f Fence, again bool, err error) { o = outcome{f, true, again, err} })
	}
	return o
}

func (w *clockWorld) setAll(skew time.Duration) {
	w.gateway, w.skews = skew, [2][3]time.Duration{{skew, skew, skew}, {skew, skew, skew}}
}

func (w *clockWorld) write(s token.Store) { w.floors[s] = max(w.floors[s], w.PastTime()) }

func TestNoSnapshotIsBeforeARecordedTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		w, back := newClockWorld(), time.Duration(random.Int64N(int64(2*time.Second)))
		require.NoError(t, w.fence().err)
		w.elapsed += 50 * ms
		sent := w.elapsed
		w.write(token.Store(random.IntN(2)))
		w.setAll(-back)
		if o := w.fence(); o.err != nil {
			require.Equal(t, refusal.ClockUncertainty, refusal.ReasonOf(o.err))
			require.ErrorContains(t, o.err, "reset-clock")
			require.Greater(t, back, MaxUncertainty)
		} else {
			require.GreaterOrEqual(t, o.Time, sent.Microseconds())
			require.Less(t, back, MaxUncertainty+50*ms)
		}
	}
}

func TestClocksThatAreOutvotedRaiseNoFloor(t *testing.T) {
	w, random := newClockWorld(), rand.New(rand.NewPCG(3, 4))
	skews := []time.Duration{0, 400 * ms, time.Hour, -time.Hour}
	for range 2000 {
		w.setAll(0)
		for _, s := range token.Stores {
			w.skews[s][random.IntN(3)] = skews[random.IntN(len(skews))]
		}
		w.gateway = skews[random.IntN(len(skews))]
		w.write(token.Permissions) // before a fence has seen those clocks
		if o := w.fence(); w.gateway == 0 {
			require.NoError(t, o.err)
		}
		w.write(token.Versions)
		require.LessOrEqual(t, max(w.floors[0], w.floors[1]), w.elapsed.Microseconds())
	}
	require.NotZero(t, w.floors[token.Versions])
}

func TestAGatewayThatIsStillAheadDoesNotUndoAReset(t *testing.T) {
	w := newClockWorld()
	w.setAll(time.Hour)
	require.NoError(t, w.fence().err)
	w.skews = [2][3]time.Duration{}
	require.Error(t, w.fence().err)
	require.Zero(t, w.PastTime())
}
