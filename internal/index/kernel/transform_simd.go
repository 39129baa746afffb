//go:build goexperiment.simd && amd64

package kernel

import "simd/archsimd"

func transform(v *Query, signs *BasisSigns, out *BasesProducts) {
	if active == portable {
		transformPortable(v, signs, out)
		return
	}
	transformAVX2(v, signs, out)
}

// transformAVX2 has a basis in each lane, so that it needs no shuffles.
//
//go:noinline
func transformAVX2(v *Query, signs *BasisSigns, out *BasesProducts) {
	var x [Dim][16]int16
	rows, zero := out.byRow(), archsimd.BroadcastInt16x16(0)
	for lane := 0; lane < MaxBases; lane += 16 {
		for i := range x {
			archsimd.BroadcastInt16x16(v[i]).Mul(archsimd.LoadInt16x16Slice(signs[i][lane:])).Store(&x[i])
		}
		walshHadamardAVX2(&x)
		for i := range x {
			product := archsimd.LoadInt16x16(&x[i])
			product.StoreSlice(rows[i][0][lane:])
			zero.Sub(product).StoreSlice(rows[i][1][lane:])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// walshHadamardAVX2 transforms each lane. Each of its three passes joins fours.
//
//go:noinline
func walshHadamardAVX2(x *[Dim][16]int16) {
	for step := 1; step < Dim; step *= 4 {
		for i := 0; i < Dim; i = (i + 3*step + 1) &^ (3 * step) {
			p, q, r, s := &x[i], &x[(i+step)%Dim], &x[(i+2*step)%Dim], &x[(i+3*step)%Dim]
			a, b, c, d := transform4(archsimd.LoadInt16x16(p), archsimd.LoadInt16x16(q), archsimd.LoadInt16x16(r), archsimd.LoadInt16x16(s))
			a.Store(p)
			b.Store(q)
			c.Store(r)
			d.Store(s)
		}
	}
}
