package fanout

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestShardsTogetherBringTheWinnersTextAndAtMostFourTimesThat(t *testing.T) {
	for _, limit := range []int{10, 20, 100, 1000} {
		for shards := 1; shards <= 20; shards++ {
			all := shards * passagesFor(float64(limit)/float64(shards))
			require.Greater(t, all, limit)
			require.LessOrEqual(t, all, 4*limit, "%d of %d shards", limit, shards)
		}
	}
}

func TestCandidatesBringNoTextOnlyWhereARoundCostsLess(t *testing.T) {
	for _, c := range []struct {
		busy, onDisk, neighbours bool
		size                     int
		want                     uint32
	}{
		{busy: true, onDisk: true, size: 900, want: 0},
		{neighbours: true, size: 150, want: 0},
		{onDisk: true, size: 900, want: 2},
		{busy: true, size: 900, want: 2},
		{busy: true, onDisk: true, size: 150, want: 2},
	} {
		runScript(t, 20, 1, func(s *script) {
			change(slices.Concat(s.nodes...), func(n *fakeNode) { n.readsDisk = c.onDisk })
			for range 2 * meanWeight {
				s.textCost.notePassage(c.size)
			}
			for range 10 {
				s.setBusy(c.busy)
				s.search(Caller{WantsNeighbours: c.neighbours}, 10)
			}
			change(s.nodes[3], func(n *fakeNode) { require.Equal(s.t, c.want, n.passages, "%+v", c) })
		})
	}
}

func TestACostlySearchSpendsNoRoundOnText(t *testing.T) {
	for _, c := range []struct {
		ceiling    float32
		pilotTakes time.Duration
		want       uint32
	}{{0, time.Millisecond, 0}, {0, 5 * time.Millisecond, 2}, {math.MaxFloat32, time.Millisecond, 2}} {
		runScript(t, 20, 1, func(s *script) {
			change(slices.Concat(s.nodes...), func(n *fakeNode) {
				n.readsDisk, n.asPilot = true, func(r *wire.ShardSearchResponse) { r.Ceiling = c.ceiling }
			})
			for range 2 * meanWeight {
				s.textCost.notePassage(900)
			}
			for _, takes := range append(slices.Repeat([]time.Duration{time.Millisecond}, 50), c.pilotTakes) {
				change(s.nodes[0], func(n *fakeNode) { n.delay = func(wire.Method, string) time.Duration { return takes } })
				s.setBusy(true)
				s.searchWithPilot(10)
			}
			change(s.nodes[3], func(n *fakeNode) { require.Equal(s.t, c.want, n.passages, "%+v", c) })
		})
	}
}
