//go:build goexperiment.simd && amd64

package kernel

import (
	"simd/archsimd"
	"unsafe"
)

func scanLong(blocks []LongBlock, stride int, list []uint32, s *LongScan, out []Bounds, masks []uint64) {
	switch active {
	case avx512:
		scanLongAVX512(blocks, stride, list, s, out, masks)
	case avx2:
		scanLongAVX2(blocks, stride, list, s, out, masks)
	case portable:
		scanLongPortable(blocks, stride, list, s, out, masks)
	}
}

// lookupPair takes the tables of both nibbles in one register: bit 5 of an index chooses between them.
func lookupPair(tables *[64]int8, signs *[LongRows]uint8, low, bit5 archsimd.Uint8x64, sixteenth archsimd.Uint16x32,
) archsimd.Int8x64 {
	t, c := archsimd.LoadInt8x64(tables), archsimd.LoadUint8x64(signs)
	return t.Permute(c.And(low)).Add(t.Permute(c.AsUint16x32().MulHigh(sixteenth).AsUint8x64().Or(bit5)))
}

//go:noinline
func scanLongAVX512(blocks []LongBlock, stride int, list []uint32, s *LongScan, out []Bounds, masks []uint64) {
	low, bit5 := archsimd.BroadcastUint8x64(15), archsimd.BroadcastUint8x64(32)
	sixteenth := archsimd.BroadcastUint16x32(1 << 12)
	evens, odds := archsimd.BroadcastUint16x32(1).AsUint8x64(), archsimd.BroadcastUint16x32(1<<8).AsUint8x64()
	margin, weight := archsimd.BroadcastInt16x32(s.Margin), archsimd.BroadcastInt16x32(s.OffsetWeight)
	cut, tables := archsimd.BroadcastInt32x16(s.Cut), s.Tables
	for i, at := range list {
		group := blocks[int(at)*stride:][:1+len(tables)]
		factors := (*[4][32]int16)(unsafe.Pointer(HeadOf(group)))
		f0, f1 := archsimd.LoadInt16x32(&factors[0]), archsimd.LoadInt16x32(&factors[1])
		f2, f3 := archsimd.LoadInt16x32(&factors[2]), archsimd.LoadInt16x32(&factors[3])
		even, odd := margin, margin
		for slice := range tables {
			t, b := (*[8][64]int8)(unsafe.Pointer(&tables[slice].nibbles)), &group[1+slice]
			s0 := lookupPair(&t[0], &b[0], low, bit5, sixteenth).Add(lookupPair(&t[1], &b[1], low, bit5, sixteenth))
			s1 := lookupPair(&t[2], &b[2], low, bit5, sixteenth).Add(lookupPair(&t[3], &b[3], low, bit5, sixteenth))
			s2 := lookupPair(&t[4], &b[4], low, bit5, sixteenth).Add(lookupPair(&t[5], &b[5], low, bit5, sixteenth))
			s3 := lookupPair(&t[6], &b[6], low, bit5, sixteenth).Add(lookupPair(&t[7], &b[7], low, bit5, sixteenth))
			sum := s0.Add(s1).Add(s2.Add(s3))
			even, odd = even.Add(evens.DotProductPairsSaturated(sum)), odd.Add(odds.DotProductPairsSaturated(sum))
		}
		b0 := even.InterleaveLoGrouped(weight).DotProductPairs(f0)
		b1 := even.InterleaveHiGrouped(weight).DotProductPairs(f1)
		b2 := odd.InterleaveLoGrouped(weight).DotProductPairs(f2)
		b3 := odd.InterleaveHiGrouped(weight).DotProductPairs(f3)
		bounds := (*[4][16]int32)(unsafe.Pointer(&out[i]))
		b0.Store(&bounds[0])
		b1.Store(&bounds[1])
		b2.Store(&bounds[2])
		b3.Store(&bounds[3])
		masks[i] &= uint64(b0.Greater(cut).ToBits()) | uint64(b1.Greater(cut).ToBits())<<16 |
			uint64(b2.Greater(cut).ToBits())<<32 | uint64(b3.Greater(cut).ToBits())<<48
	}
	archsimd.ClearAVXUpperBits()
}

// lookupHalf shifts right by four by multiplying with sixteenth, since a shift would load its count with an SSE
// instruction, which stalls amid AVX code.
func lookupHalf(lo, hi, low archsimd.Int8x32, sixteenth archsimd.Uint16x16, signs *[32]uint8) archsimd.Int8x32 {
	c := archsimd.LoadUint8x32(signs)
	high := c.AsUint16x16().MulHigh(sixteenth).AsInt8x32()
	return lo.PermuteOrZeroGrouped(c.AsInt8x32().And(low)).Add(hi.PermuteOrZeroGrouped(high.And(low)))
}

// bound8 stores the bounds of eight rows, and returns a bit for each that exceeds the cut.
func bound8(sums archsimd.Int16x16, factors *[16]int16, cut archsimd.Int32x8, out *[8]int32) uint64 {
	bounds := sums.DotProductPairs(archsimd.LoadInt16x16(factors))
	bounds.Store(out)
	return uint64(bounds.Greater(cut).ToBits())
}

func scanLongAVX2(blocks []LongBlock, stride int, list []uint32, s *LongScan, out []Bounds, masks []uint64) {
	low, sixteenth := archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	evens, odds := archsimd.BroadcastUint16x16(1).AsUint8x32(), archsimd.BroadcastUint16x16(1<<8).AsUint8x32()
	for i, at := range list {
		group := blocks[int(at)*stride:][:1+len(s.Tables)]
		even0 := archsimd.BroadcastInt16x16(s.Margin)
		odd0, even1, odd1 := even0, even0, even0
		for slice := range s.Tables {
			t, b := &s.Tables[slice].nibbles, &group[1+slice]
			var first, second archsimd.Int8x32
			for j := range b {
				lo, hi := archsimd.LoadInt8x32(&t[2*j]), archsimd.LoadInt8x32(&t[2*j+1])
				first = first.Add(lookupHalf(lo, hi, low, sixteenth, (*[32]uint8)(b[j][:32])))
				second = second.Add(lookupHalf(lo, hi, low, sixteenth, (*[32]uint8)(b[j][32:])))
			}
			even0 = even0.Add(evens.DotProductPairsSaturated(first))
			odd0 = odd0.Add(odds.DotProductPairsSaturated(first))
			even1 = even1.Add(evens.DotProductPairsSaturated(second))
			odd1 = odd1.Add(odds.DotProductPairsSaturated(second))
		}
		weight, cut := archsimd.BroadcastInt16x16(s.OffsetWeight), archsimd.BroadcastInt32x8(s.Cut)
		f, o := (*[8][16]int16)(unsafe.Pointer(HeadOf(group))), (*[8][8]int32)(unsafe.Pointer(&out[i]))
		masks[i] &= bound8(even0.InterleaveLoGrouped(weight), &f[0], cut, &o[0]) |
			bound8(even1.InterleaveLoGrouped(weight), &f[1], cut, &o[1])<<8 |
			bound8(even0.InterleaveHiGrouped(weight), &f[2], cut, &o[2])<<16 |
			bound8(even1.InterleaveHiGrouped(weight), &f[3], cut, &o[3])<<24 |
			bound8(odd0.InterleaveLoGrouped(weight), &f[4], cut, &o[4])<<32 |
			bound8(odd1.InterleaveLoGrouped(weight), &f[5], cut, &o[5])<<40 |
			bound8(odd0.InterleaveHiGrouped(weight), &f[6], cut, &o[6])<<48 |
			bound8(odd1.InterleaveHiGrouped(weight), &f[7], cut, &o[7])<<56
	}
	archsimd.ClearAVXUpperBits()
}

// longDots waits for memory, and has no AVX-512 form.
func longDots(codes []int8, rows []uint32, q []int16, out []int32) {
	if active == portable {
		longDotsPortable(codes, rows, q, out)
		return
	}
	query := regard[[4][16]int16](q)
	for i, row := range rows {
		code := regard[[4][16]int8](codes[int(row)*len(q):][:len(q)])[:len(query)]
		var eight archsimd.Int32x8
		for slice := range query {
			c, w := &code[slice], &query[slice]
			first := dot16(&c[0], archsimd.LoadInt16x16(&w[0])).Add(dot16(&c[1], archsimd.LoadInt16x16(&w[1])))
			second := dot16(&c[2], archsimd.LoadInt16x16(&w[2])).Add(dot16(&c[3], archsimd.LoadInt16x16(&w[3])))
			eight = eight.Add(first.Add(second))
		}
		four := eight.GetLo().Add(eight.GetHi())
		two := four.Add(four.PermuteScalars(2, 3, 0, 1))
		out[i] = two.GetElem(0) + two.GetElem(1)
	}
	archsimd.ClearAVXUpperBits()
}

// fillShuffles has, for each half of a register: the shuffles that repeat each of four weights as eight words, the
// signs that entries 0 to 7 give the first three, and the shuffles that take high bytes to each half of a table.
var fillShuffles = func() (v struct {
	weight        [4][32]int8
	signs         [3][16]int16
	first, second [32]int8
}) {
	for i := range 32 {
		for w := range v.weight {
			v.weight[w][i] = int8(4*w + i%2)
		}
		for w := range v.signs {
			v.signs[w][i/2] = int16(i/2>>w&1)*2 - 1
		}
		v.first[i], v.second[i] = int8(i%8*2+1), -1
		if i%16 >= 8 {
			v.first[i], v.second[i] = v.second[i], v.first[i]
		}
	}
	return v
}()

// fillLong makes two tables at a time, one in each half of a register.
func fillLong(t *LongTable, w *LongWeights) {
	if active == portable {
		fillLongPortable(t, w)
		return
	}
	v, half := &fillShuffles, archsimd.BroadcastInt16x16(128)
	for j := range Dim / 8 {
		weights := archsimd.LoadInt32x8Slice(w[8*j:]).AsInt8x32()
		w0 := weights.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.weight[0])).AsInt16x16()
		w1 := weights.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.weight[1])).AsInt16x16()
		w2 := weights.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.weight[2])).AsInt16x16()
		w3 := weights.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.weight[3])).AsInt16x16()
		sums := w0.Mul(archsimd.LoadInt16x16(&v.signs[0])).Add(w1.Mul(archsimd.LoadInt16x16(&v.signs[1])))
		sums = sums.Add(w2.Mul(archsimd.LoadInt16x16(&v.signs[2])).Add(half))
		first := sums.Sub(w3).AsInt8x32().PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.first))
		both := first.Or(sums.Add(w3).AsInt8x32().PermuteOrZeroGrouped(archsimd.LoadInt8x32(&v.second)))
		both.Select128FromPair(0, 0, both).Store(&t.nibbles[2*j])
		both.Select128FromPair(1, 1, both).Store(&t.nibbles[2*j+1])
	}
	archsimd.ClearAVXUpperBits()
}
