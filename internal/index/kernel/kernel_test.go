package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// eachKernel holds every kernel to the same naive answer.
func eachKernel(t *testing.T, test func(t *testing.T, rng *rand.Rand)) {
	t.Helper()
	defer func(was level) { active = was }(active)
	for _, name := range Available() {
		require.NoError(t, Use(name))
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(50) {
				test(t, rand.New(rand.NewPCG(seed, 1)))
			}
		})
	}
}

// direction returns a vector of the given length: dense, flat, or with a few large components.
func direction[T int8 | int16 | int32](rng *rand.Rand, length float64) (out [Dim]T) {
	var v [Dim]float64
	var sum float64
	power := []float64{1, 0, 9}[rng.IntN(3)]
	for d := range v {
		x := rng.NormFloat64()
		v[d] = math.Copysign(math.Pow(math.Abs(x), power), x)
		sum += v[d] * v[d]
	}
	for d, x := range v {
		out[d] = T(x * length / math.Sqrt(sum))
	}
	return out
}

func TestUseRefusesUnknownKernel(t *testing.T) {
	require.ErrorContains(t, Use("neon"), "portable")
}

func TestScan(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		w := Weights(direction[int32](rng, WeightScale))
		var signs [groupRows]uint64
		for r := range signs {
			signs[r] = rng.Uint64()
		}
		signs[0] = 0 // rows 0 and 1 reach the largest and the smallest sum
		for d, x := range w {
			if x > 0 {
				signs[0] |= 1 << d
			}
		}
		signs[1] = ^signs[0]
		tiles, list := make([]Tile, 9), []uint32{0, 1, 1, 3, 8, 2, 4, 5}
		for r, s := range signs {
			tile := &tiles[list[GroupTiles+r/TileRows]]
			tile.Set(uint32(r), s)
			require.Equal(t, s, tile.Get(uint32(r)))
		}
		var table Table
		table.Fill(&w)
		list = append(list, slices.Repeat([]uint32{6, 7, 7, 0}, rng.IntN(2)*PickTiles/GroupTiles)...)
		list[0] = 6 // a long list is taken in turns
		out := make([]Sums, len(list))
		Scan(tiles, list, &table, out)
		for r, s := range signs {
			want := 0
			for g := 0; g < Dim; g += 4 {
				sum := 128
				for d := g; d < g+4; d++ {
					sum += int(w[d]) * (int(s>>d&1)*2 - 1)
				}
				want += sum >> 8
			}
			require.Equal(t, want, int(out[GroupTiles+r/TileRows][r%TileRows]))
		}
	})
}

func TestSiftAndPick(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		n := []int{0, GroupTiles, 7 * GroupTiles, PickTiles}[rng.IntN(4)]
		tiles, sums, cuts := make([]uint32, n), make([]Sums, n), make([]byte, n)
		pending, left, want := make([]Mask, n), make([]Mask, n), []uint32{}
		for i := range sums {
			tiles[i], cuts[i] = rng.Uint32N(1000), []byte{128, 127, 120, byte(rng.Int())}[rng.IntN(4)]
			pending[i] = MaskOf(uint16(rng.Uint32() | rng.Uint32()))
			left[i] = pending[i]
			for r := range sums[i] {
				if sums[i][r] = int8(rng.Int()); sums[i][r] > int8(cuts[i]) && pending[i].Bits()>>r&1 != 0 {
					want = append(want, tiles[i]*TileRows+uint32(r))
					left[i] = MaskOf(left[i].Bits() &^ (1 << r))
				}
			}
		}
		sifted := []uint32{}
		survivors := new(Picker).Sift(sums, cuts, pending)
		for i, s := range survivors {
			require.True(t, s.Rows != 0 && (i == 0 || s.Place > survivors[i-1].Place))
			for r := range uint32(TileRows) {
				if s.Rows>>r&1 != 0 {
					sifted = append(sifted, tiles[s.Place]*TileRows+r)
				}
			}
		}
		require.Equal(t, want, sifted)
		got := new(Picker).Pick(tiles, sums, cuts, pending)
		slices.Sort(got)
		slices.Sort(want)
		require.Equal(t, want, got)
		require.Equal(t, left, pending)
	})
}

func TestDots(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		q := Query(direction[int16](rng, math.MaxInt16))
		codes := []Code{direction[int8](rng, 127), direction[int8](rng, 127), direction[int8](rng, 127)}
		rows, got := []uint32{2, 0, 2, 1}, make([]int32, 4)
		Dots(codes, rows, &q, got)
		for i, row := range rows {
			var want int32
			for d, x := range codes[row] {
				want += int32(x) * int32(q[d])
			}
			require.Equal(t, want, got[i])
		}
	})
}

func TestMultiplyAndBetween(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		c := Code(direction[int8](rng, 127))
		panels, want, got := make([]Panel, 2), make([]Products, 2), make([]Products, 2)
		best, lo, hi := int16(math.MinInt16), int16(rng.IntN(2000)-2000), int16(rng.IntN(2000))
		var inside []uint32
		for i := range 2 * PanelRows {
			v, product := Code(direction[int8](rng, 127)), &want[i/PanelRows][i%PanelRows]
			for d := range v {
				v[d] = max(-PanelLimit, min(PanelLimit, v[d]))
				*product += int16(v[d]) * int16(c[d])
			}
			panels[i/PanelRows].Set(i%PanelRows, &v)
			if best = max(best, *product); *product > lo && *product <= hi {
				inside = append(inside, uint32(i))
			}
		}
		var f Factor
		f.Set(&c)
		require.Equal(t, best, Multiply(panels, &f, got))
		require.Equal(t, want, got)
		require.Equal(t, inside, Between(got, lo, hi, nil))
	})
}
