//go:build goexperiment.simd && amd64

package kernel

import "simd/archsimd"

func blendWith(codes []Code, other *Code, blends []Blend, out []Code) {
	if active == portable {
		blendWithPortable(codes, other, blends, out)
		return
	}
	blendWithAVX2(codes, other, blends, out)
}

// blendWithAVX2 works on the even and the odd components apart, each in the high byte of a lane.
//
//go:noinline
func blendWithAVX2(codes []Code, other *Code, blends []Blend, out []Code) {
	byteUp, highByte := archsimd.BroadcastInt16x16(1<<8), archsimd.BroadcastInt16x16(-1<<8)
	rounding, toHighByte := archsimd.BroadcastInt16x16(5), archsimd.BroadcastInt16x16(1<<5)
	least, most := archsimd.BroadcastInt16x16(-127*8), archsimd.BroadcastInt16x16(127*8)
	for i, b := range blends {
		own, others := archsimd.BroadcastInt16x16(b.own), archsimd.BroadcastInt16x16(b.other)
		for at := 0; at < Dim; at += 32 {
			x, y := archsimd.LoadInt8x32Slice(codes[i][at:]).AsInt16x16(), archsimd.LoadInt8x32Slice(other[at:]).AsInt16x16()
			even := x.Mul(byteUp).MulHigh(own).Add(y.Mul(byteUp).MulHigh(others))
			odd := x.And(highByte).MulHigh(own).Add(y.And(highByte).MulHigh(others))
			even = even.Add(rounding).Max(least).Min(most).Mul(toHighByte)
			odd = odd.Add(rounding).Max(least).Min(most).Mul(toHighByte)
			even = even.AsUint16x16().MulHigh(byteUp.AsUint16x16()).AsInt16x16()
			even.Add(odd.And(highByte)).AsInt8x32().StoreSlice(out[i][at:])
		}
	}
	archsimd.ClearAVXUpperBits()
}
