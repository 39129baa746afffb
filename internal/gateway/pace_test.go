package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A fleet is gateways of four cores behind a balancer, which shares a load among those that are ready.
type fleet struct {
	paces    []*wire.GatewayPace
	verdicts []paceVerdict
	// A trial finds that a host gives so many cores.
	given  float64
	trials int
}

func newFleet(n int) *fleet {
	f := &fleet{verdicts: make([]paceVerdict, n), given: 4}
	for range n {
		f.paces = append(f.paces, &wire.GatewayPace{TrailMicros: 2000, TripMicros: 2000, LateMicros: 1000, Cores: 4})
	}
	return f
}

func (f *fleet) try() float64 {
	f.trials++
	return f.given
}

// round has all gateways decide at once, and returns how many are ready afterwards.
func (f *fleet) round(busyCores float64) (ready int) {
	var serving []*wire.GatewayPace
	for i, p := range f.paces {
		if p.BusyCores = 0; !f.verdicts[i].stepsAside() {
			serving = append(serving, p)
		}
	}
	for _, p := range serving {
		p.BusyCores = min(p.Cores, busyCores/float64(len(serving)))
	}
	for i, own := range f.paces {
		others := slices.DeleteFunc(slices.Clone(serving), func(p *wire.GatewayPace) bool { return p == own })
		if f.verdicts[i] = f.verdicts[i].next(own, others, f.try); !f.verdicts[i].stepsAside() {
			ready++
		}
	}
	return ready
}

func TestASlowGatewayStepsAsideWhileTheOthersHaveRoom(t *testing.T) {
	for why, slow := range map[string]func(*wire.GatewayPace){
		"audit trail takes 1s": func(p *wire.GatewayPace) { p.TrailMicros = 1e6 },
		"the index takes 40ms": func(p *wire.GatewayPace) { p.TripMicros = 40e3 },
		"20ms for a processor": func(p *wire.GatewayPace) { p.LateMicros = 20e3 },
		"takes 30% of":         func(p *wire.GatewayPace) { p.Stolen = 0.3 },
	} {
		f := newFleet(6)
		slow(f.paces[0])
		for range 100 {
			require.Equal(t, 6, f.round(16), "five would be 80% busy")
		}
		for range reachRounds - 1 {
			require.Equal(t, 6, f.round(12))
		}
		for range 100 {
			require.Equal(t, 5, f.round(12))
		}
		require.Contains(t, f.verdicts[0].why, why)
		require.Equal(t, 6, f.round(18), "the others need it")

		for _, p := range f.paces {
			slow(p)
		}
		for range 100 {
			require.Equal(t, 6, f.round(1), "all are slow")
		}
	}
}

func TestALinkThatIsSlowOnlyUnderLoadIsTriedEverMoreSeldom(t *testing.T) {
	f, serving := newFleet(3), 0
	for range 1000 {
		f.paces[0].TripMicros = 2000
		if !f.verdicts[0].stepsAside() {
			f.paces[0].TripMicros, serving = 500e3, serving+1
		}
		f.round(3)
	}
	require.Less(t, serving, 70)
	f.paces[0].TripMicros = 2000
	for range longestRest {
		f.round(3)
	}
	require.Equal(t, 3, f.round(3), "it is mended")
}

// Little is stolen from a host that wants little. So once it has stepped aside, only a trial shows that it is still starved.
func TestAStarvedGatewayReturnsOnlyOnceItsHostCanCarryItsPart(t *testing.T) {
	starve := func() *fleet {
		f := newFleet(6)
		f.paces[0].Stolen, f.given = 0.6, 1.6
		for range reachRounds {
			f.round(12)
		}
		f.paces[0].Stolen = 0.05
		for range 200 {
			require.Equal(t, 5, f.round(12))
		}
		for range 200 {
			require.Equal(t, 5, f.round(18), "the others would like help, but it would answer in seconds")
		}
		require.LessOrEqual(t, f.trials, 400/trialRounds)
		return f
	}
	require.Equal(t, 6, starve().round(20), "the others are full")

	f := starve()
	f.given = 3.8
	for range trialRounds {
		f.round(12)
	}
	require.Equal(t, 6, f.round(12), "it is mended")
}

func TestGatewaysNeverAllStepAside(t *testing.T) {
	random, stepped := rand.New(rand.NewPCG(1, 0)), 0
	for range 200 {
		f, load := newFleet(1+random.IntN(6)), 3*random.Float64()
		for range 200 {
			if random.IntN(5) == 0 {
				f.paces[random.IntN(len(f.paces))].TrailMicros = 1000 << random.IntN(12)
			}
			ready := f.round(load)
			require.Positive(t, ready)
			stepped += len(f.paces) - ready
		}
	}
	require.Positive(t, stepped)
}

func TestWhatIsStolenInWakingAnIdleHostDoesNotMakeItSlow(t *testing.T) {
	delay := func(second procfs.CPUStat) time.Duration {
		return delayOf(&wire.GatewayPace{Stolen: stolenShare(procfs.CPUStat{}, second, 1)})
	}
	require.Less(t, delay(procfs.CPUStat{User: 0.2, System: 0.2, Steal: 0.7, Idle: 2.9}), slowDelay)
	require.Greater(t, delay(procfs.CPUStat{User: 1.2, System: 0.8, Steal: 1.6, Idle: 0.4}), slowDelay)
}
