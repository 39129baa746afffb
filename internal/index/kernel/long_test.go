package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanLong(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		const groups = 3
		stored := 1 + rng.IntN(32)
		read := 1 + rng.IntN(stored)
		scan := LongScan{
			Tables: make([]LongTable, read), Cut: int32(rng.IntN(1<<21) - 1<<20),
			Margin: int16(rng.IntN(300)), OffsetWeight: int16(rng.IntN(1 << 15)),
		}
		var portableTable LongTable
		for i := range scan.Tables {
			w := LongWeights(direction[int32](rng, LongWeightLimit))
			scan.Tables[i].Fill(&w)
			fillLongPortable(&portableTable, &w)
			require.Equal(t, portableTable.nibbles, scan.Tables[i].nibbles)
		}
		blocks, want := make([]LongBlock, groups*(1+stored)), make([]Bounds, groups)
		for g := range groups {
			group := blocks[g*(1+stored):][:1+stored]
			for row := range LongRows {
				signs, sum := make([]byte, stored*Dim/8), int32(scan.Margin)
				for i := range signs {
					signs[i] = byte(rng.Uint32())
					if i < read*Dim/8 {
						n := &scan.Tables[i/8].nibbles
						sum += int32(n[i%8*2][signs[i]&15]) + int32(n[i%8*2+1][signs[i]>>4])
					}
				}
				SetLongSigns(group, row, signs)
				f := LongFactor{Scale: int16(rng.IntN(1 << 15)), Offset: int16(rng.Uint32())}
				HeadOf(group)[row] = f
				want[g][row] = int32(f.Scale)*sum + int32(f.Offset)*int32(scan.OffsetWeight)
			}
		}

		list, before := []uint32{2, 0}, []uint64{rng.Uint64(), math.MaxUint64}
		got, masks := make([]Bounds, len(list)), slices.Clone(before)
		ScanLong(blocks, 1+stored, list, &scan, got, masks)
		for i, g := range list {
			require.Equal(t, want[g], got[i])
			for row, bound := range want[g] {
				require.Equal(t, bound > scan.Cut && before[i]>>row&1 == 1, masks[i]>>row&1 == 1)
			}
		}
	})
}

func TestLongDots(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		width, rows := Dim*(1+rng.IntN(32)), []uint32{3, 0, 3, 1}
		q, codes := make([]int16, width), make([]int8, 4*width)
		for d := range q {
			q[d] = int16(rng.IntN(4000) - 2000)
		}
		for i := range codes {
			codes[i] = int8(rng.Uint32())
		}
		want, got := make([]int32, len(rows)), make([]int32, len(rows))
		for i, row := range rows {
			for d, x := range q {
				want[i] += int32(x) * int32(codes[int(row)*width+d])
			}
		}
		LongDots(codes, rows, q, got)
		require.Equal(t, want, got)
	})
}

func TestFloatKernelsGiveThePortableBits(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		width := Dim * (1 + rng.IntN(32))
		a, b, code := make([]float32, width), make([]float32, width), make([]int8, width)
		var dot, signed float64
		for d := range a {
			a[d], b[d], code[d] = float32(rng.NormFloat64()), float32(rng.NormFloat64()), int8(rng.Uint32())
			dot += float64(a[d]) * float64(b[d])
			signed += math.Copysign(1, float64(a[d])) * float64(b[d])
		}
		require.InDelta(t, dot, FloatDot(a, b), 1e-3)
		require.InDelta(t, signed, SignedSum(a, b), 1e-3)

		answers := func() []any {
			sum, wide, mixed := make([]float32, width), make([]float32, width), slices.Clone(a)
			signs, whole := make([]byte, width/8), make([]int32, width)
			AddScaled(sum, a, b, -0.3)
			Widen(wide, code, 0.1)
			Mix(mixed, make([]float32, width), b, 6)
			SignBits(signs, a)
			Truncate(whole, a, 1000)
			return []any{FloatDot(a, b), SignedSum(a, b), sum, wide, mixed, signs, whole}
		}
		got, tested := answers(), active
		active = portable
		want := answers()
		active = tested
		require.Equal(t, want, got)
	})
}

func TestSumBits(t *testing.T) {
	eachKernel(t, func(t *testing.T, rng *rand.Rand) {
		lines, rows := 1+rng.IntN(5), []uint32{2, 0, 1}
		records, planes, want := make([]Line, 3*lines), make([]Planes, lines), make([]int32, len(rows))
		for bit := range lines * LineWords * 64 {
			line, word, number := bit/64/LineWords, bit/64%LineWords, rng.Uint64N(16)
			for p := range planes[line] {
				planes[line][p][word] |= number >> p & 1 << (bit % 64)
			}
			for i, row := range rows {
				set := rng.Uint64N(2)
				records[int(row)*lines+line][word] |= set << (bit % 64)
				want[i] += int32(set * number)
			}
		}
		got := make([]int32, len(rows))
		SumBits(records, rows, planes, got)
		require.Equal(t, want, got)
	})
}
