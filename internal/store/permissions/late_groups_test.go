package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// withWalls returns a store in which group:deal has the members user:0 to user:9, and so many walls.
func withWalls(t *testing.T, protocol uint32, walls int) fixture {
	var rows []string
	for i := range 10 {
		rows = append(rows, fmt.Sprint("group:deal,member,user:", i))
	}
	for i := range walls {
		rows = append(rows, fmt.Sprintf("doc:%d,blocked,group:deal", i))
	}
	f := newFixture(t)
	f.Protocol = protocol
	f.write(&request{AllowUnknown: true}, rows...)
	return f
}

func TestLeavingAGroupDoesNotReadItsWalls(t *testing.T) {
	reads := func(protocol uint32, walls int) int {
		f := withWalls(t, protocol, walls)
		if f.Protocol = wire.Protocol; protocol < wire.Protocol {
			f.write(&request{}, "-group:deal,member,user:0")
		}
		f.Reads = 0
		f.write(&request{}, "-group:deal,member,user:1")
		return f.Reads
	}
	require.Equal(t, reads(wire.Protocol, 2), reads(wire.Protocol, 2000))
	require.Equal(t, reads(5, 2), reads(5, 2000))
}

func TestAWallOfAnEarlierProtocolMakesALeaverLate(t *testing.T) {
	f := withWalls(t, 5, 200)
	sent := f.Point()
	f.write(&request{}, "doc:1,blocked,group:deal")
	f.Protocol = wire.Protocol
	f.write(&request{}, "-group:deal,member,user:0")
	f.Basis = sent
	_, err := f.try(&request{}, "-group:deal,member,user:1")
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err))
}

// The twin is of protocol 5, and so reads every wall.
func TestASummaryOfWallsAdmitsNoLateWrite(t *testing.T) {
	var late, admitted, needless int
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		summed, twin := withWalls(t, 5+uint32(seed%2), 120), withWalls(t, 5, 120)
		summed.Protocol = wire.Protocol
		points := [][2]*wire.Point{{summed.Point(), twin.Point()}}
		for range 200 {
			req, rows := drawWriteAboutWalls(random)
			sent := points[max(0, len(points)-1-random.IntN(4))]
			summed.Basis, twin.Basis = sent[0], sent[1]
			_, err := summed.try(req(), rows...)
			_, twinErr := twin.try(req(), rows...)
			switch {
			case twinErr != nil:
				require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(twinErr), twinErr)
				require.Error(t, err, "seed %d: %v %v", seed, req(), rows)
				late++
			case err != nil:
				summed.Basis = nil
				summed.write(req(), rows...)
				needless++
			default:
				admitted++
			}
			points = append(points, [2]*wire.Point{summed.Point(), twin.Point()})
		}
		require.Equal(t, twin.rows(), summed.rows())
	}
	t.Log(late, admitted, needless)
	require.Greater(t, late, 100)
	require.Less(t, needless, admitted/20)
}

// drawWriteAboutWalls gives a change of a membership by hand, of a wall by anybody, or a load's note.
func drawWriteAboutWalls(random *rand.Rand) (req func() *request, rows []string) {
	sign, feed := []string{"", "-"}[random.IntN(2)], fmt.Sprint("feed", random.IntN(3))
	wall := fmt.Sprintf("%sdoc:%d,blocked,group:deal", sign, 115+random.IntN(10))
	switch random.IntN(6) {
	case 0:
		return func() *request { return &request{AllowUnknown: true} }, []string{wall}
	case 1:
		return func() *request { return &request{AllowUnknown: true, Source: feed} }, []string{wall}
	case 2:
		return func() *request { return &request{Source: feed, SourceNote: []byte("{}"), BasedOn: "p"} }, nil
	default:
		return func() *request { return &request{} }, []string{fmt.Sprint(sign, "group:deal,member,user:", random.IntN(10))}
	}
}
