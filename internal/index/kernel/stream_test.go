package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamFindsWhatScanSums(t *testing.T) {
	var s Streamer
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		var table Table
		w := Weights(direction[int32](rng, WeightScale))
		table.Fill(&w)
		n := []int{0, GroupTiles, 7 * GroupTiles, PickTiles}[rng.IntN(4)]
		tiles, list, sums := make([]Tile, n), make([]uint32, n), make([]Sums, n)
		for row := range uint32(n * TileRows) {
			list[row/TileRows] = row / TileRows
			tiles[row/TileRows].Set(row, rng.Uint64())
		}
		Scan(tiles, list, &table, sums)
		for _, cut := range []int8{math.MinInt8, 0, 30, math.MaxInt8} {
			var want []Find
			for row := range n * TileRows {
				if sum := sums[row/TileRows][row%TileRows]; sum > cut {
					want = append(want, Find{uint16(row), sum})
				}
			}
			got := s.Stream(tiles, &table, cut)
			slices.SortFunc(got, func(a, b Find) int { return int(a.Place) - int(b.Place) })
			require.True(t, slices.Equal(want, got), "%d tiles, cut at %d", n, cut)
		}
	})
}
