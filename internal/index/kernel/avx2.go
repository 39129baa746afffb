//go:build goexperiment.simd && amd64

package kernel

import (
	"math"
	"math/bits"
	"simd/archsimd"
	"unsafe"
)

// lookup32 shifts right by four by multiplying with sixteenth. ShiftAllRight would load its count
// with an SSE instruction, and one of those amid AVX code stalls many processors for hundreds of cycles.
func lookup32(lo, hi, mask archsimd.Int8x32, sixteenth archsimd.Uint16x16, signs *[TileRows]uint8) archsimd.Int8x32 {
	c := archsimd.LoadInt8x32((*[32]int8)(unsafe.Pointer(signs)))
	return lo.PermuteOrZeroGrouped(c.And(mask)).
		Add(hi.PermuteOrZeroGrouped(c.AsUint16x16().MulHigh(sixteenth).AsInt8x32().And(mask)))
}

func scanAVX2(tiles []Tile, list []uint32, t *Table, out []Sums) {
	n := (*[8][32]int8)(unsafe.Pointer(&t.nibbles))
	lo0, lo1 := archsimd.LoadInt8x32(&n[0]), archsimd.LoadInt8x32(&n[1])
	lo2, lo3 := archsimd.LoadInt8x32(&n[2]), archsimd.LoadInt8x32(&n[3])
	hi0, hi1 := archsimd.LoadInt8x32(&n[4]), archsimd.LoadInt8x32(&n[5])
	hi2, hi3 := archsimd.LoadInt8x32(&n[6]), archsimd.LoadInt8x32(&n[7])
	mask, sixteenth := archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	out = out[:len(list)]
	// This loop is too long for the processor to see far ahead, so it takes turns among pieces, as Fetch does.
	stride := 1
	if n := len(list); n >= PickTiles/2 && int(list[n-1]-list[0]) > n {
		stride = (n + streams - 1) / streams
	}
	for first := range stride {
		for i := first; i < len(list); i += stride {
			a := &tiles[list[i]]
			sum := lookup32(lo0, hi0, mask, sixteenth, &a[0]).Add(lookup32(lo1, hi1, mask, sixteenth, &a[2]))
			sum = sum.Add(lookup32(lo2, hi2, mask, sixteenth, &a[4])).Add(lookup32(lo3, hi3, mask, sixteenth, &a[6]))
			sum.GetLo().Add(sum.GetHi()).Store((*[TileRows]int8)(&out[i]))
		}
	}
	archsimd.ClearAVXUpperBits()
}

func streamAVX2(s *Streamer, groups []Group, t *Table, cut int8) (live int) {
	n := (*[8][32]int8)(unsafe.Pointer(&t.nibbles))
	lo0, lo1 := archsimd.LoadInt8x32(&n[0]), archsimd.LoadInt8x32(&n[1])
	lo2, lo3 := archsimd.LoadInt8x32(&n[2]), archsimd.LoadInt8x32(&n[3])
	hi0, hi1 := archsimd.LoadInt8x32(&n[4]), archsimd.LoadInt8x32(&n[5])
	hi2, hi3 := archsimd.LoadInt8x32(&n[6]), archsimd.LoadInt8x32(&n[7])
	mask, sixteenth := archsimd.BroadcastInt8x32(15), archsimd.BroadcastUint16x16(1<<12)
	tiles := regard[Tile](groups)
	out := regard[[TileRows]int8](s.sums[:])[:len(tiles)]
	for i := range tiles {
		a := &tiles[i]
		sum := lookup32(lo0, hi0, mask, sixteenth, &a[0]).Add(lookup32(lo1, hi1, mask, sixteenth, &a[2]))
		sum = sum.Add(lookup32(lo2, hi2, mask, sixteenth, &a[4])).Add(lookup32(lo3, hi3, mask, sixteenth, &a[6]))
		sum.GetLo().Add(sum.GetHi()).Store(&out[i])
	}
	// The loop above leaves no register for the cut.
	cuts := archsimd.BroadcastInt8x32(cut)
	for i := range s.sums[:len(groups)] {
		first := archsimd.LoadInt8x32Slice(s.sums[i][:32]).Greater(cuts).ToBits()
		second := archsimd.LoadInt8x32Slice(s.sums[i][32:]).Greater(cuts).ToBits()
		live = s.keep(live, uint8(i), uint64(first)|uint64(second)<<32)
	}
	archsimd.ClearAVXUpperBits()
	return live
}

// spreadCuts is the shuffle that gives each row of a group its tile's cut.
var spreadCuts = func() (indices [groupRows]int8) {
	for row := range indices {
		indices[row] = int8(row / TileRows)
	}
	return indices
}()

func aboveAVX2(p *Picker, sums [][groupRows]int8, cuts [][GroupTiles]byte, pending [][8]byte) (live int) {
	cuts, pending = cuts[:len(sums)], pending[:len(sums)]
	spread0, spread1 := archsimd.LoadInt8x32Slice(spreadCuts[:32]), archsimd.LoadInt8x32Slice(spreadCuts[32:])
	for i := range sums {
		cut := archsimd.BroadcastUint32x8(le.Uint32(cuts[i][:])).AsInt8x32()
		first := archsimd.LoadInt8x32Slice(sums[i][:32]).Greater(cut.PermuteOrZeroGrouped(spread0)).ToBits()
		second := archsimd.LoadInt8x32Slice(sums[i][32:]).Greater(cut.PermuteOrZeroGrouped(spread1)).ToBits()
		live = p.keep(live, uint8(i), (uint64(first)|uint64(second)<<32)&le.Uint64(pending[i][:]))
	}
	archsimd.ClearAVXUpperBits()
	return live
}

func dot16(c *[16]int8, q archsimd.Int16x16) archsimd.Int32x8 {
	return archsimd.LoadInt8x16(c).ExtendToInt16().DotProductPairs(q)
}

func dotsAVX2(codes []Code, rows []uint32, q *Query, out []int32) {
	q0, q1 := archsimd.LoadInt16x16Slice(q[0:]), archsimd.LoadInt16x16Slice(q[16:])
	q2, q3 := archsimd.LoadInt16x16Slice(q[32:]), archsimd.LoadInt16x16Slice(q[48:])
	for i, row := range rows {
		c := (*[4][16]int8)(unsafe.Pointer(&codes[row]))
		eight := dot16(&c[0], q0).Add(dot16(&c[1], q1)).Add(dot16(&c[2], q2).Add(dot16(&c[3], q3)))
		four := eight.GetLo().Add(eight.GetHi())
		two := four.Add(four.PermuteScalars(2, 3, 0, 1))
		out[i] = two.Add(two.PermuteScalars(1, 0, 3, 2)).GetElem(0)
	}
	archsimd.ClearAVXUpperBits()
}

func multiplyAVX2(panels []Panel, f *Factor, out []Products) int16 {
	start, best := archsimd.BroadcastInt16x16(f.unbias), archsimd.BroadcastInt16x16(math.MinInt16)
	pairs := (*[Dim / 2]int16)(unsafe.Pointer(&f.code))
	for i := range panels {
		s0, s1, s2, s3, s4, s5, s6, s7 := start, start, start, start, start, start, start, start
		panel := &panels[i]
		for d := range pairs {
			x, p := archsimd.BroadcastInt16x16(pairs[d]).AsInt8x32(), &panel[d]
			s0 = s0.Add(archsimd.LoadUint8x32Slice(p[0:]).DotProductPairsSaturated(x))
			s1 = s1.Add(archsimd.LoadUint8x32Slice(p[32:]).DotProductPairsSaturated(x))
			s2 = s2.Add(archsimd.LoadUint8x32Slice(p[64:]).DotProductPairsSaturated(x))
			s3 = s3.Add(archsimd.LoadUint8x32Slice(p[96:]).DotProductPairsSaturated(x))
			s4 = s4.Add(archsimd.LoadUint8x32Slice(p[128:]).DotProductPairsSaturated(x))
			s5 = s5.Add(archsimd.LoadUint8x32Slice(p[160:]).DotProductPairsSaturated(x))
			s6 = s6.Add(archsimd.LoadUint8x32Slice(p[192:]).DotProductPairsSaturated(x))
			s7 = s7.Add(archsimd.LoadUint8x32Slice(p[224:]).DotProductPairsSaturated(x))
		}
		s0.StoreSlice(out[i][0:])
		s1.StoreSlice(out[i][16:])
		s2.StoreSlice(out[i][32:])
		s3.StoreSlice(out[i][48:])
		s4.StoreSlice(out[i][64:])
		s5.StoreSlice(out[i][80:])
		s6.StoreSlice(out[i][96:])
		s7.StoreSlice(out[i][112:])
		best = best.Max(s0.Max(s1).Max(s2.Max(s3))).Max(s4.Max(s5).Max(s6.Max(s7)))
	}
	return largest(best)
}

// largest ends a kernel: it also clears the registers' upper halves.
func largest(v archsimd.Int16x16) int16 {
	eight := v.GetLo().Max(v.GetHi())
	four := eight.Max(eight.AsInt32x4().PermuteScalars(2, 3, 0, 1).AsInt16x8())
	two := four.Max(four.AsInt32x4().PermuteScalars(1, 0, 3, 2).AsInt16x8())
	best := max(two.GetElem(0), two.GetElem(1))
	archsimd.ClearAVXUpperBits()
	return best
}

// inside16 returns two bits for each of 16 products, set if it is above lo and at most hi.
func inside16(products *[16]int16, lo, hi archsimd.Int16x16) uint64 {
	x := archsimd.LoadInt16x16(products)
	inside := x.Greater(lo).ToInt16x16().AndNot(x.Greater(hi).ToInt16x16())
	return uint64(archsimd.Int8x32{}.Greater(inside.AsInt8x32()).ToBits())
}

func larger(products *[2][16]int16) archsimd.Int16x16 {
	return archsimd.LoadInt16x16(&products[0]).Max(archsimd.LoadInt16x16(&products[1]))
}

func betweenAVX2(products []Products, lo, hi int16, found []uint32) []uint32 {
	los, his := archsimd.BroadcastInt16x16(lo), archsimd.BroadcastInt16x16(hi)
	for i := range products {
		p := (*[PanelRows / 32][2][16]int16)(unsafe.Pointer(&products[i]))
		if larger(&p[0]).Max(larger(&p[1])).Max(larger(&p[2]).Max(larger(&p[3]))).Greater(los).ToInt16x16().IsZero() {
			continue
		}
		for j := range p {
			mask := (inside16(&p[j][0], los, his) | inside16(&p[j][1], los, his)<<32) & 0x5555555555555555
			for ; mask != 0; mask &= mask - 1 {
				found = append(found, uint32(i*PanelRows+j*32+bits.TrailingZeros64(mask)/2))
			}
		}
	}
	archsimd.ClearAVXUpperBits()
	return found
}
