//go:build goexperiment.simd && amd64

package kernel

import (
	"math"
	"simd/archsimd"
	"unsafe"
)

// The compiler keeps vectors in registers only while they are plain variables, hence the unrolling.

func table64(t *[32]int8) archsimd.Int8x64 {
	half := archsimd.LoadInt8x32(t)
	return archsimd.Int8x64{}.SetLo(half).SetHi(half)
}

// lookup64 needs no masks: a permute reads six bits, and the tables repeat every 16 entries.
// It shifts by multiplying, as lookup32 does, which also leaves the permutes' ports to them.
func lookup64(lo, hi archsimd.Int8x64, sixteenth archsimd.Uint16x32, signs *[BlockRows]uint8) archsimd.Int8x64 {
	c := archsimd.LoadUint8x64(signs)
	return lo.Permute(c).Add(hi.Permute(c.AsUint16x32().MulHigh(sixteenth).AsUint8x64()))
}

func scanAVX512(blocks []Block, list []uint32, t *Table, out []Sums) {
	n, sixteenth := &t.nibbles, archsimd.BroadcastUint16x32(1<<12)
	t0, t1, t2, t3 := table64(&n[0]), table64(&n[1]), table64(&n[2]), table64(&n[3])
	t4, t5, t6, t7 := table64(&n[4]), table64(&n[5]), table64(&n[6]), table64(&n[7])
	t8, t9, t10, t11 := table64(&n[8]), table64(&n[9]), table64(&n[10]), table64(&n[11])
	t12, t13, t14, t15 := table64(&n[12]), table64(&n[13]), table64(&n[14]), table64(&n[15])
	for i, at := range list {
		b := &blocks[at]
		s0 := lookup64(t0, t1, sixteenth, &b[0]).Add(lookup64(t2, t3, sixteenth, &b[1]))
		s1 := lookup64(t4, t5, sixteenth, &b[2]).Add(lookup64(t6, t7, sixteenth, &b[3]))
		s2 := lookup64(t8, t9, sixteenth, &b[4]).Add(lookup64(t10, t11, sixteenth, &b[5]))
		s3 := lookup64(t12, t13, sixteenth, &b[6]).Add(lookup64(t14, t15, sixteenth, &b[7]))
		s0.Add(s1).Add(s2.Add(s3)).Store((*[BlockRows]int8)(&out[i]))
	}
	archsimd.ClearAVXUpperBits()
}

// aboveAVX512 stays out of its caller, which also runs on processors without these instructions.
//
//go:noinline
func aboveAVX512(p *Picker, sums []Sums, cuts []byte, pending []uint64) (live int) {
	cuts, pending = cuts[:len(sums)], pending[:len(sums)]
	for i := range sums {
		mask := archsimd.LoadInt8x64((*[BlockRows]int8)(&sums[i])).Greater(archsimd.BroadcastInt8x64(int8(cuts[i]))).ToBits()
		live = p.keep(live, uint8(i), mask&pending[i])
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
