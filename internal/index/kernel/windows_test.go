package kernel

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKernelFindsTheRowsOfABlock(t *testing.T) {
	const windows = 3
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		l, want, share := Windowed{Starts: []uint32{0}}, make([]uint64, windows*WindowRows/BlockRows), 1<<random.IntN(10)
		for row := range windows * WindowRows {
			if random.IntN(500) == 0 { // terms come in bursts
				share = 1 << random.IntN(10)
			}
			if random.IntN(share) == 0 {
				l.Postings = append(l.Postings, uint16(row<<4|random.IntN(16)))
				want[row/BlockRows] |= 1 << (row % BlockRows * 8)
			}
			if (row+1)%WindowRows == 0 {
				l.Starts = append(l.Starts, uint32(len(l.Postings)))
			}
		}
		blocks := make([]uint32, len(want))
		for i := range blocks {
			blocks[i] = uint32(i)
		}
		for _, name := range Available() {
			require.NoError(t, Use(name))
			got := make([]uint64, len(want))
			FindRows(got, &l, blocks, new(Addends))
			require.Equal(t, want, got, name)
		}
	}
}
