//go:build goexperiment.simd && amd64

package kernel

import (
	"math"
	"simd/archsimd"
	"unsafe"
)

// The compiler keeps vectors in registers only while they are plain variables, hence the unrolling.

// lookup64 sums the table's entries for four bytes of each row of a tile, one byte to each quarter of the result.
// It shifts by multiplying, as lookup32 does, which also leaves the shuffles' ports to them.
func lookup64(lo, hi, mask archsimd.Int8x64, sixteenth archsimd.Uint16x32, signs *[TileRows]uint8) archsimd.Int8x64 {
	c := archsimd.LoadInt8x64((*[64]int8)(unsafe.Pointer(signs)))
	return lo.PermuteOrZeroGrouped(c.And(mask)).
		Add(hi.PermuteOrZeroGrouped(c.AsUint16x32().MulHigh(sixteenth).AsInt8x64().And(mask)))
}

// The even and the odd quarters of two vectors.
var evenQuarters, oddQuarters = [8]uint64{0, 1, 4, 5, 8, 9, 12, 13}, [8]uint64{2, 3, 6, 7, 10, 11, 14, 15}

// fold64 adds neighbouring quarters, and puts those of a before those of b.
func fold64(a, b archsimd.Int8x64, even, odd archsimd.Uint64x8) archsimd.Int8x64 {
	x, y := a.AsUint64x8(), b.AsUint64x8()
	return x.ConcatPermute(y, even).AsInt8x64().Add(x.ConcatPermute(y, odd).AsInt8x64())
}

func scanAVX512(tiles []Tile, list []uint32, t *Table, out []Sums) {
	n := (*[4][64]int8)(unsafe.Pointer(&t.nibbles))
	lo0, lo1 := archsimd.LoadInt8x64(&n[0]), archsimd.LoadInt8x64(&n[1])
	hi0, hi1 := archsimd.LoadInt8x64(&n[2]), archsimd.LoadInt8x64(&n[3])
	mask, sixteenth := archsimd.BroadcastInt8x64(15), archsimd.BroadcastUint16x32(1<<12)
	even, odd := archsimd.LoadUint64x8(&evenQuarters), archsimd.LoadUint64x8(&oddQuarters)
	groups := regard[[GroupTiles]uint32](list)
	sums := regard[[groupRows]int8](out)[:len(groups)]
	for i := range groups {
		g := &groups[i]
		a, b, c, d := &tiles[g[0]], &tiles[g[1]], &tiles[g[2]], &tiles[g[3]]
		sa := lookup64(lo0, hi0, mask, sixteenth, &a[0]).Add(lookup64(lo1, hi1, mask, sixteenth, &a[4]))
		sb := lookup64(lo0, hi0, mask, sixteenth, &b[0]).Add(lookup64(lo1, hi1, mask, sixteenth, &b[4]))
		sc := lookup64(lo0, hi0, mask, sixteenth, &c[0]).Add(lookup64(lo1, hi1, mask, sixteenth, &c[4]))
		sd := lookup64(lo0, hi0, mask, sixteenth, &d[0]).Add(lookup64(lo1, hi1, mask, sixteenth, &d[4]))
		fold64(fold64(sa, sb, even, odd), fold64(sc, sd, even, odd), even, odd).Store(&sums[i])
	}
	archsimd.ClearAVXUpperBits()
}

func streamAVX512(s *Streamer, groups []Group, t *Table, cut int8) (live int) {
	n := (*[4][64]int8)(unsafe.Pointer(&t.nibbles))
	lo0, lo1 := archsimd.LoadInt8x64(&n[0]), archsimd.LoadInt8x64(&n[1])
	hi0, hi1 := archsimd.LoadInt8x64(&n[2]), archsimd.LoadInt8x64(&n[3])
	mask, sixteenth := archsimd.BroadcastInt8x64(15), archsimd.BroadcastUint16x32(1<<12)
	even, odd := archsimd.LoadUint64x8(&evenQuarters), archsimd.LoadUint64x8(&oddQuarters)
	cuts, out := archsimd.BroadcastInt8x64(cut), s.sums[:len(groups)]
	for i := range groups {
		g := &groups[i]
		a := lookup64(lo0, hi0, mask, sixteenth, &g[0][0]).Add(lookup64(lo1, hi1, mask, sixteenth, &g[0][4]))
		b := lookup64(lo0, hi0, mask, sixteenth, &g[1][0]).Add(lookup64(lo1, hi1, mask, sixteenth, &g[1][4]))
		c := lookup64(lo0, hi0, mask, sixteenth, &g[2][0]).Add(lookup64(lo1, hi1, mask, sixteenth, &g[2][4]))
		d := lookup64(lo0, hi0, mask, sixteenth, &g[3][0]).Add(lookup64(lo1, hi1, mask, sixteenth, &g[3][4]))
		sums := fold64(fold64(a, b, even, odd), fold64(c, d, even, odd), even, odd)
		sums.Store(&out[i])
		live = s.keep(live, uint8(i), sums.Greater(cuts).ToBits())
	}
	archsimd.ClearAVXUpperBits()
	return live
}

// aboveAVX512 stays out of its caller, which also runs on processors without these instructions.
//
//go:noinline
func aboveAVX512(p *Picker, sums [][groupRows]int8, cuts [][GroupTiles]byte, pending [][8]byte) (live int) {
	cuts, pending = cuts[:len(sums)], pending[:len(sums)]
	spread := archsimd.LoadInt8x64(&spreadCuts)
	for i := range sums {
		cut := archsimd.BroadcastUint32x16(le.Uint32(cuts[i][:])).AsInt8x64().PermuteOrZeroGrouped(spread)
		mask := archsimd.LoadInt8x64(&sums[i]).Greater(cut).ToBits()
		live = p.keep(live, uint8(i), mask&le.Uint64(pending[i][:]))
	}
	archsimd.ClearAVXUpperBits()
	return live
}

func multiplyAVX512(panels []Panel, f *Factor, out []Products) int16 {
	start, best := archsimd.BroadcastInt16x32(f.unbias), archsimd.BroadcastInt16x32(math.MinInt16)
	pairs := (*[Dim / 2]int16)(unsafe.Pointer(&f.code))
	for i := range panels {
		s0, s1, s2, s3 := start, start, start, start
		panel := &panels[i]
		for d := range pairs {
			x, p := archsimd.BroadcastInt16x32(pairs[d]).AsInt8x64(), &panel[d]
			s0 = s0.Add(archsimd.LoadUint8x64Slice(p[0:]).DotProductPairsSaturated(x))
			s1 = s1.Add(archsimd.LoadUint8x64Slice(p[64:]).DotProductPairsSaturated(x))
			s2 = s2.Add(archsimd.LoadUint8x64Slice(p[128:]).DotProductPairsSaturated(x))
			s3 = s3.Add(archsimd.LoadUint8x64Slice(p[192:]).DotProductPairsSaturated(x))
		}
		s0.StoreSlice(out[i][0:])
		s1.StoreSlice(out[i][32:])
		s2.StoreSlice(out[i][64:])
		s3.StoreSlice(out[i][96:])
		best = best.Max(s0.Max(s1).Max(s2.Max(s3)))
	}
	return largest(best.GetLo().Max(best.GetHi()))
}
