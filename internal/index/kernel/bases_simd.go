//go:build goexperiment.simd && amd64

package kernel

import (
	"simd/archsimd"
	"unsafe"
)

// These kernels run once for each row of a large segment, and not in searches, so they have no AVX-512 form.

func nearestBases(vectors *[Dim]Products, bases []Basis, out *Products) {
	if active == portable {
		nearestBasesPortable(vectors, bases, out)
		return
	}
	nearestBasesAVX2(vectors, bases, out)
}

func project(codes, directions []Code, of []uint16, out []Projection) {
	if active == portable {
		projectPortable(codes, directions, of, out)
		return
	}
	projectAVX2(codes, directions, of, out)
}

func setResidualBits(codes, directions []Code, of []uint16, residuals []Residual) {
	if active == portable {
		setResidualBitsPortable(codes, directions, of, residuals)
		return
	}
	setResidualBitsAVX2(codes, directions, of, residuals)
}

// transform4 is the Walsh-Hadamard transform of four points, in each lane.
func transform4(a, b, c, d archsimd.Int16x16) (w, x, y, z archsimd.Int16x16) {
	a, b, c, d = a.Add(b), a.Sub(b), c.Add(d), c.Sub(d)
	return a.Add(c), b.Add(d), a.Sub(c), b.Sub(d)
}

// nearestBasesAVX2 has a vector in each lane, so that a transform needs no shuffles.
//
//go:noinline
func nearestBasesAVX2(vectors *[Dim]Products, bases []Basis, out *Products) {
	var signed [256][16]int16 // so many that a byte needs no check of its bounds
	var half [8][8][16]int16
	for lane := 0; lane < PanelRows; lane += 16 {
		zero, quarter := archsimd.BroadcastInt16x16(0), archsimd.BroadcastInt16x16(1<<14)
		for d := range vectors {
			x := archsimd.LoadInt16x16Slice(vectors[d][lane:]).MulHigh(quarter)
			x.Store(&signed[2*d])
			zero.Sub(x).Store(&signed[2*d+1])
		}
		load := func(from uint8) archsimd.Int16x16 { return archsimd.LoadInt16x16(&signed[from]) }
		best, number := zero, zero
		one, high := archsimd.BroadcastInt16x16(1), archsimd.BroadcastInt16x16(-MaxBases)
		for n := range bases {
			for i := range half {
				from, to := &(*[8][8]uint8)(unsafe.Pointer(&bases[n]))[i], &half[i]
				a, b, c, d := transform4(load(from[0]), load(from[1]), load(from[2]), load(from[3]))
				e, f, g, h := transform4(load(from[4]), load(from[5]), load(from[6]), load(from[7]))
				a.Add(e).Store(&to[0])
				a.Sub(e).Store(&to[1])
				b.Add(f).Store(&to[2])
				b.Sub(f).Store(&to[3])
				c.Add(g).Store(&to[4])
				c.Sub(g).Store(&to[5])
				d.Add(h).Store(&to[6])
				d.Sub(h).Store(&to[7])
			}
			most := zero
			for i := range half {
				load := func(from int) archsimd.Int16x16 { return archsimd.LoadInt16x16(&half[from][i]) }
				a, b, c, d := transform4(load(0), load(1), load(2), load(3))
				e, f, g, h := transform4(load(4), load(5), load(6), load(7))
				// The last step is spared: the larger of |a+e| and |a-e| is |a|+|e|.
				most = most.Max(a.Abs().Add(e.Abs()).Max(b.Abs().Add(f.Abs())).
					Max(c.Abs().Add(g.Abs()).Max(d.Abs().Add(h.Abs()))))
			}
			best, number = best.Max(most.And(high).Add(number)), number.Add(one)
		}
		best.Sub(best.And(high)).StoreSlice(out[lane:])
	}
	archsimd.ClearAVXUpperBits()
}

func sumOf8(eight archsimd.Int32x8) int32 {
	four := eight.GetLo().Add(eight.GetHi())
	two := four.Add(four.PermuteScalars(2, 3, 0, 1))
	return two.Add(two.PermuteScalars(1, 0, 3, 2)).GetElem(0)
}

// products32 multiplies bytes and adds them in fours. The instruction wants one side unsigned, so y takes x's signs.
func products32(x, y archsimd.Int8x32, ones archsimd.Int16x16) archsimd.Int32x8 {
	return x.Abs().AsUint8x32().DotProductPairsSaturated(y.CopySign(x)).DotProductPairs(ones)
}

//go:noinline
func projectAVX2(codes, directions []Code, of []uint16, out []Projection) {
	ones := archsimd.BroadcastInt16x16(1)
	for i := range codes {
		code, direction := &codes[i], &directions[of[i]]
		x0, x1 := archsimd.LoadInt8x32Slice(code[:]), archsimd.LoadInt8x32Slice(code[32:])
		y0, y1 := archsimd.LoadInt8x32Slice(direction[:]), archsimd.LoadInt8x32Slice(direction[32:])
		out[i].Product = sumOf8(products32(x0, y0, ones).Add(products32(x1, y1, ones)))
		out[i].Square = sumOf8(products32(x0, x0, ones).Add(products32(x1, x1, ones)))
	}
	archsimd.ClearAVXUpperBits()
}

// signsOf32 returns a bit for each of 32 components, set unless it is negative. It puts their high bytes side by side.
func signsOf32(even, odd archsimd.Int16x16, byteDown archsimd.Uint16x16, highByte archsimd.Int16x16, minusOne archsimd.Int8x32) uint64 {
	tops := even.AsUint16x16().MulHigh(byteDown).AsInt16x16().Add(odd.And(highByte))
	return uint64(tops.AsInt8x32().Greater(minusOne).ToBits())
}

//go:noinline
func setResidualBitsAVX2(codes, directions []Code, of []uint16, residuals []Residual) {
	// Multiplying pairs of bytes by (n, 0) widens the even components, and by (0, n) the odd ones.
	evenScale := archsimd.BroadcastUint16x16(ResidualScale).AsUint8x32()
	oddScale := archsimd.BroadcastUint16x16(ResidualScale << 8).AsUint8x32()
	byteDown, highByte := archsimd.BroadcastUint16x16(1<<8), archsimd.BroadcastInt16x16(-1<<8)
	minusOne := archsimd.BroadcastInt8x32(-1)
	for i := range codes {
		r, direction := &residuals[i], &directions[of[i]]
		evenAlong := archsimd.BroadcastUint16x16(uint16(r.Along)).AsUint8x32()
		oddAlong := archsimd.BroadcastUint16x16(uint16(r.Along) << 8).AsUint8x32()
		var signs uint64
		for at := 0; at < Dim; at += 32 {
			x, y := archsimd.LoadInt8x32Slice(codes[i][at:]), archsimd.LoadInt8x32Slice(direction[at:])
			even := evenScale.DotProductPairsSaturated(x).Sub(evenAlong.DotProductPairsSaturated(y))
			odd := oddScale.DotProductPairsSaturated(x).Sub(oddAlong.DotProductPairsSaturated(y))
			signs = signs>>32 | signsOf32(even, odd, byteDown, highByte, minusOne)<<32
		}
		r.Signs = signs
	}
	archsimd.ClearAVXUpperBits()
}
