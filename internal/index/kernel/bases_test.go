package kernel

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNearestDirections(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		bases := make([]Basis, 1+rng.IntN(MaxBases))
		for i := range bases {
			bases[i] = BasisOf(rng.Uint64())
		}
		var vectors [Dim]Products
		for r := range PanelRows {
			for d, x := range direction[int16](rng, 1<<13) {
				vectors[d][r] = x
			}
		}
		var got, portable Products
		NearestDirections(&vectors, bases, &got)
		nearestDirectionsPortable(&vectors, bases, &portable)
		require.Equal(t, portable, got)

		var lost float64
		for r := range PanelRows {
			cosines := make([]float64, MaxBases*PanelRows)
			for n := range bases {
				for row := range Dim {
					product := 0
					for d := range Dim {
						if x := int(vectors[d][r]); bases[n].Negates(d) == (bits.OnesCount(uint(row&d))%2 == 1) {
							product += x
						} else {
							product -= x
						}
					}
					cosines[DirectionOf(n, 2*row)], cosines[DirectionOf(n, 2*row+1)] = float64(product)/(8<<13), -float64(product)/(8<<13)
				}
			}
			require.InDelta(t, slices.Max(cosines), cosines[got[r]], 0.05)
			lost += (slices.Max(cosines) - cosines[got[r]]) / PanelRows
		}
		require.Less(t, lost, 0.002)
	})
}

func TestResiduals(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		const rows = 9
		codes, directions, of := make([]Code, rows), make([]Code, rows), make([]uint16, rows)
		residuals, projections := make([]Residual, rows), make([]Projection, rows)
		for i := range rows {
			codes[i], directions[i] = direction[int8](rng, 127), direction[int8](rng, PanelLimit)
			of[i], residuals[i] = uint16(rng.IntN(rows)), Residual{Along: uint8(rng.IntN(256))}
		}
		Project(codes, directions, of, projections)
		SetResidualBits(codes, directions, of, residuals)
		for i, r := range residuals {
			var want Projection
			for d := range Dim {
				x, y := int32(codes[i][d]), int32(directions[of[i]][d])
				want = Projection{want.Product + x*y, want.Square + x*x}
				component := x*ResidualScale - int32(r.Along)*y
				require.Equal(t, component >= 0, r.Signs>>d&1 != 0)
			}
			require.Equal(t, want, projections[i])
		}
	})
}
