package inverted

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// BenchmarkIndexing times each step for a row of the two workloads, of 100 bytes and of 1 KB.
func BenchmarkIndexing(b *testing.B) {
	const rows, copies, chunksEach = 16 << 10, 16, 8
	for name, claims := range map[string]int{"100B": 0, "1KB": larkmoor.MinClaims} {
		world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: larkmoor.MinChunks, Claims: claims, Typed: claims > 0})
		require.NoError(b, err)
		chunks := make([]chunk, rows)
		for i := range chunks {
			chunks[i] = chunk{"File 1", string(world.AppendText(nil, uint32(i), 0, 0)), "d", uint32(i)}
		}
		perRow := func(step string, rows int, do func()) {
			b.Run(step+"/"+name, func(b *testing.B) {
				for b.Loop() {
					do()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
			})
		}
		r := keyword.NewReader()
		perRow("read", rows, func() {
			for _, c := range chunks {
				r.Read(c.title, c.text)
			}
		})
		perRow("readAndBuild", rows, func() { build(chunks, pieceRecords) })

		// As in a shard, the documents of each input keep their order, and those of different inputs are mixed.
		inputs := slices.Repeat([]*Index{build(chunks, pieceRecords)}, copies)
		perRow("merge", rows*copies, func() {
			m, kept, random := NewMerge(inputs, rows*copies), make([]uint32, copies), rand.New(rand.NewPCG(1, 1))
			for left := rows * copies; left > 0; {
				if i := random.IntN(copies); kept[i] < rows {
					m.Append(i, Run{Start: kept[i], End: kept[i] + chunksEach}, nil)
					kept[i], left = kept[i]+chunksEach, left-chunksEach
				}
			}
			_, err := m.Run(b.Context(), "")
			require.NoError(b, err)
		})
	}
}
