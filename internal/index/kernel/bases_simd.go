//go:build goexperiment.simd && amd64

package kernel

import (
	"simd/archsimd"
	"unsafe"
)

// These kernels run once for each row of a large segment, and not in searches, so they have no AVX-512 form.

func nearestDirections(vectors *[Dim]Products, bases []Basis, out *Products) {
	if active == portable {
		nearestDirectionsPortable(vectors, bases, out)
		return
	}
	nearestDirectionsAVX2(vectors, bases, out)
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

// transform4InBytes is transform4, with every sum held to a byte.
func transform4InBytes(a, b, c, d archsimd.Int8x32) (w, x, y, z archsimd.Int8x32) {
	a, b, c, d = a.AddSaturated(b), a.SubSaturated(b), c.AddSaturated(d), c.SubSaturated(d)
	return a.AddSaturated(c), b.AddSaturated(d), a.SubSaturated(c), b.SubSaturated(d)
}

func sumOfSizes(a, b archsimd.Int8x32) archsimd.Uint8x32 {
	return a.Abs().AsUint8x32().AddSaturated(b.Abs().AsUint8x32())
}

// nearestBasesAVX2 takes 32 vectors, one in each lane, so that a transform needs no shuffles. The first 16 have the even lanes.
//
//go:noinline
func nearestBasesAVX2(vectors *[Dim]Products, first int, bases []Basis, out *[32]uint8) {
	var signed [256][32]int8 // so many that a byte needs no check of its bounds
	var half [8][8][32]int8
	scale, rounding := archsimd.BroadcastInt16x16(byteScale), archsimd.BroadcastInt16x16(byteHalf)
	zero, lowByte, byteUp := archsimd.BroadcastInt8x32(0), archsimd.BroadcastInt16x16(0xff), archsimd.BroadcastInt16x16(1<<8)
	for d := range vectors {
		even := archsimd.LoadInt16x16Slice(vectors[d][first:]).Add(rounding).MulHigh(scale)
		odd := archsimd.LoadInt16x16Slice(vectors[d][first+16:]).Add(rounding).MulHigh(scale)
		x := even.And(lowByte).Add(odd.Mul(byteUp)).AsInt8x32()
		x.Store(&signed[2*d])
		zero.Sub(x).Store(&signed[2*d+1])
	}
	load := func(from uint8) archsimd.Int8x32 { return archsimd.LoadInt8x32(&signed[from]) }
	largest, best := zero.AsUint8x32(), zero.AsUint8x32()
	for n := range bases {
		for i := range half {
			from, to := &(*[8][8]uint8)(unsafe.Pointer(&bases[n].from))[i], &half[i]
			a, b, c, d := transform4InBytes(load(from[0]), load(from[1]), load(from[2]), load(from[3]))
			e, f, g, h := transform4InBytes(load(from[4]), load(from[5]), load(from[6]), load(from[7]))
			a.AddSaturated(e).Store(&to[0])
			a.SubSaturated(e).Store(&to[1])
			b.AddSaturated(f).Store(&to[2])
			b.SubSaturated(f).Store(&to[3])
			c.AddSaturated(g).Store(&to[4])
			c.SubSaturated(g).Store(&to[5])
			d.AddSaturated(h).Store(&to[6])
			d.SubSaturated(h).Store(&to[7])
		}
		most := largest
		for i := range half {
			load := func(from int) archsimd.Int8x32 { return archsimd.LoadInt8x32(&half[from][i]) }
			a, b, c, d := transform4InBytes(load(0), load(1), load(2), load(3))
			e, f, g, h := transform4InBytes(load(4), load(5), load(6), load(7))
			most = most.Max(sumOfSizes(a, e).Max(sumOfSizes(b, f)).Max(sumOfSizes(c, g).Max(sumOfSizes(d, h))))
		}
		best, largest = best.Merge(archsimd.BroadcastUint8x32(uint8(n)), most.Equal(largest)), most
	}
	best.Store(out)
}

// nearestRowsAVX2 takes 16 vectors, and their bases' flips in four parts. It stores the numbers of their directions in those bases.
//
//go:noinline
func nearestRowsAVX2(vectors *[Dim]Products, first int, flips *[4][16]int16, out []int16) {
	var x [Dim][16]int16
	zero, one, quarter := archsimd.BroadcastInt16x16(0), archsimd.BroadcastInt16x16(1), archsimd.BroadcastInt16x16(1<<14)
	for part := range flips {
		bits, bit := archsimd.LoadInt16x16(&flips[part]), one
		for d := 16 * part; d < 16*part+16; d, bit = d+1, bit.Add(bit) {
			negated := bits.And(bit).Equal(bit).ToInt16x16()
			archsimd.LoadInt16x16Slice(vectors[d][first:]).MulHigh(quarter).Xor(negated).Sub(negated).Store(&x[d])
		}
	}
	walshHadamardAVX2(&x)
	best, number, high := zero, zero, archsimd.BroadcastInt16x16(-PanelRows)
	for i := range x {
		product, next := archsimd.LoadInt16x16(&x[i]), number.Add(one)
		best, number = best.Max(product.And(high).Add(number).Max(zero.Sub(product).And(high).Add(next))), next.Add(one)
	}
	best.Sub(best.And(high)).StoreSlice(out)
}

func nearestDirectionsAVX2(vectors *[Dim]Products, bases []Basis, out *Products) {
	var chosen [32]uint8
	var flips [4][16]int16
	for first := 0; first < PanelRows; first += 16 {
		odd := first / 16 % 2
		if odd == 0 {
			nearestBasesAVX2(vectors, first, bases, &chosen)
			archsimd.ClearAVXUpperBits()
		}
		for lane := range 16 {
			bits := bases[chosen[2*lane+odd]].flips
			flips[0][lane], flips[1][lane], flips[2][lane], flips[3][lane] = int16(bits), int16(bits>>16), int16(bits>>32), int16(bits>>48)
		}
		nearestRowsAVX2(vectors, first, &flips, out[first:])
		archsimd.ClearAVXUpperBits()
		for lane := range 16 {
			out[first+lane] = int16(DirectionOf(int(chosen[2*lane+odd]), int(out[first+lane])))
		}
	}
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
