package kernel

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGradedScanFindsTheListedRowsOverTheirCuts(t *testing.T) {
	var g GradedScanner
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		var table Table
		table.Fill(new(Weights(direction[int32](rng, WeightScale))))
		tiles := make([]Tile, 1+rng.IntN(2*PickTiles)) // the last span is short
		list := make([]uint32, (len(tiles)+GroupTiles-1)/GroupTiles*GroupTiles)
		for i := range tiles {
			list[i] = uint32(i)
			for row := range uint32(TileRows) {
				tiles[i].Set(row, rng.Uint64())
			}
		}
		sums := make([]Sums, len(list))
		Scan(tiles, list, &table, sums)
		var cuts GradedCuts
		for i := range cuts {
			cuts[i] = []int8{-128, NoSum, int8(rng.IntN(40)), int8(rng.IntN(256))}[rng.IntN(4)]
		}

		var got, want []GradedRow
		var spans GradedSpans
		var subsets []Subset
		gaps, emptiness := []int{3, 30}[rng.IntN(2)], rng.IntN(3)
		for first := 0; first < 2*len(tiles); first += WordGroupRows {
			var bytes RowBytes
			if rng.IntN(gaps) == 0 {
				continue
			}
			blocks := []uint64{^uint64(0), rng.Uint64(), rng.Uint64() & rng.Uint64() & rng.Uint64(), 0}[emptiness+rng.IntN(4-emptiness)]
			blocks &= ^uint64(0) >> max(0, first+WordGroupRows-2*len(tiles))
			for block := range bytes {
				bytes[block] = uint8(rng.IntN(256))
				for row := (first + block) * BlockRows; blocks>>block&1 != 0 && row < (first+block+1)*BlockRows; row++ {
					if sums[row/TileRows][row%TileRows] > cuts[bytes[block]|1] {
						want = append(want, GradedRow{uint32(row), bytes[block] | 1})
					}
				}
			}
			subsets = append(subsets, Subset{Place: uint32(len(subsets)), Mask: blocks})
			spans = GradedSpans{append(spans.Numbers, uint32(first/WordGroupRows)), append(spans.Bytes, bytes)}
		}
		for len(subsets) > 0 {
			got, subsets, _ = g.Scan(got, tiles, &table, &cuts, spans, subsets)
		}
		require.Equal(t, want, got)
	})
}
