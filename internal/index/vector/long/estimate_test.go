package long

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// One searcher takes turns between queries and between two segments, whose means differ.
func TestFewRowsExceedTheirCeilings(t *testing.T) {
	const rows, queries = 8 << 10, 6
	other := newFixture(t, "like a model's", 200, rows+1)
	all := make([]uint32, rows)
	for i := range all {
		all[i] = uint32(i)
	}
	for kind := range sources {
		f := newFixture(t, kind, 200, rows)
		var exceeding, slack float32
		for i := range queries {
			q := f.draw(float64(i) / queries)
			f.searcher.Start(q, 0, noMinimum)
			for _, of := range [][]*fixture{{f, other}, {other, f}}[i%2] {
				for row, ceiling := range f.searcher.AppendCeilings(nil, of.seg, all) {
					score := dot(q, of.vectors[row])
					if slack += ceiling - score; score > ceiling {
						exceeding++
					}
				}
			}
		}
		require.Less(t, exceeding/(2*queries*rows), float32(0.002), kind)
		require.InDelta(t, 0.15, slack/(2*queries*rows), 0.1, kind)
	}
}
