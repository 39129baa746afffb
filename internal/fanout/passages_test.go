package fanout

import (
	"math"
	"slices"
	"testing"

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
	for ceiling, want := range map[float32]uint32{0: 0, math.MaxFloat32: 2} {
		runScript(t, 20, 1, func(s *script) {
			change(slices.Concat(s.nodes...), func(n *fakeNode) {
				n.readsDisk, n.asPilot = true, func(r *wire.ShardSearchResponse) { r.Ceiling = ceiling }
			})
			for range 2 * meanWeight {
				s.textCost.notePassage(900)
			}
			for range 10 {
				s.setBusy(true)
				s.searchWithPilot(10)
			}
			change(s.nodes[3], func(n *fakeNode) { require.Equal(s.t, want, n.passages) })
		})
	}
}
