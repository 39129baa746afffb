package kernel

import "math"

// A Basis stands for 64 directions at right angles: the rows of the Walsh-Hadamard matrix, with the signs of some
// columns changed.
type Basis struct {
	flips uint64
	// from[d] is 2d, plus one if column d is negated.
	from [Dim]uint8
}

// BasisOf returns the basis that negates the columns whose bits are set.
func BasisOf(flips uint64) (b Basis) {
	b.flips = flips
	for d := range b.from {
		b.from[d] = uint8(2*d) | uint8(flips>>d&1)
	}
	return b
}

// Negates reports whether the sign of a column is changed.
func (b *Basis) Negates(column int) bool { return b.flips>>column&1 != 0 }

// MaxBases is the most that NearestDirections chooses among.
const MaxBases = 32

// NearestDirections finds, for each of PanelRows vectors, the direction that it has about the largest product with, as
// DirectionOf numbers them. vectors[d] has component d of them all, and their lengths are about 1<<13, or 0.
//
// A fast Walsh-Hadamard transform gives a basis's 64 products in 384 additions, where multiplying takes 4,096 steps. The
// basis is chosen in bytes, which costs the direction a cosine of 0.001 on average. One more transform then finds its row.
func NearestDirections(vectors *[Dim]Products, bases []Basis, out *Products) {
	nearestDirections(vectors, bases[:min(len(bases), MaxBases)], out)
}

// A component becomes a byte by adding byteHalf, and keeping the high half of its product with byteScale. A vector's length
// is then 40, so that few products with half a direction pass 127.
const byteScale, byteHalf = 320, 102

func nearestDirectionsPortable(vectors *[Dim]Products, bases []Basis, out *Products) {
	for r := range out {
		var signed [2 * Dim]int16
		for d := range vectors {
			x := int16(int32(vectors[d][r]+byteHalf) * byteScale >> 16)
			signed[2*d], signed[2*d+1] = x, -x
		}
		basis, largest := 0, int16(0)
		for n := range bases {
			if product := largestInBytes(&signed, &bases[n]); product > largest {
				basis, largest = n, product
			}
		}
		var x [Dim]int16
		for d := range x {
			if x[d] = vectors[d][r] >> 2; bases[basis].Negates(d) {
				x[d] = -x[d]
			}
		}
		walshHadamard(&x)
		var best int16 // a product, with its direction in the lowest bits
		for i, product := range &x {
			best = max(best, product&-PanelRows|int16(2*i), -product&-PanelRows|int16(2*i+1))
		}
		out[r] = int16(DirectionOf(basis, int(best%PanelRows)))
	}
}

// largestInBytes returns the size of the largest product with a basis, where every sum is held to a byte.
func largestInBytes(signed *[2 * Dim]int16, b *Basis) (largest int16) {
	var x [Dim]int16
	for d, from := range &b.from {
		x[d] = signed[from%(2*Dim)]
	}
	for step := 1; step < Dim/2; step *= 2 {
		for d := 0; d < Dim; d = (d + step + 1) &^ step {
			sum, difference := x[d]+x[d+step], x[d]-x[d+step]
			x[d], x[d+step] = max(math.MinInt8, min(math.MaxInt8, sum)), max(math.MinInt8, min(math.MaxInt8, difference))
		}
	}
	// The last step is spared: the larger of |a+e| and |a-e| is |a|+|e|.
	for d, a := range x[:Dim/2] {
		e := x[Dim/2+d]
		largest = max(largest, max(a, -a)+max(e, -e))
	}
	return min(math.MaxUint8, largest)
}

// A Projection has a row's products with a direction and with itself.
type Projection struct{ Product, Square int32 }

// Project sets out[i] for codes[i] and directions[of[i]].
func Project(codes, directions []Code, of []uint16, out []Projection) {
	project(codes, directions, of[:len(codes)], out[:len(codes)])
}

func projectPortable(codes, directions []Code, of []uint16, out []Projection) {
	for i := range codes {
		p, direction := Projection{}, &directions[of[i]]
		for d, x := range &codes[i] {
			p.Product += int32(x) * int32(direction[d])
			p.Square += int32(x) * int32(x)
		}
		out[i] = p
	}
}

// ResidualScale is what a code is multiplied by, to make its residual.
const ResidualScale = 128

// A Residual is ResidualScale times a row's code, less Along times a direction whose components are within ±PanelLimit.
type Residual struct {
	Signs uint64 // bit d is set unless component d is negative
	Along uint8
}

// SetResidualBits sets the Signs of residuals[i], for codes[i] and directions[of[i]].
func SetResidualBits(codes, directions []Code, of []uint16, residuals []Residual) {
	setResidualBits(codes, directions, of[:len(codes)], residuals[:len(codes)])
}

func setResidualBitsPortable(codes, directions []Code, of []uint16, residuals []Residual) {
	const top = 1 << 63
	for i := range codes {
		r, direction := &residuals[i], &directions[of[i]]
		var signs uint64
		for d, x := range &codes[i] {
			component := int16(x)*ResidualScale - int16(r.Along)*int16(direction[d])
			signs = signs>>1 | uint64(^int64(component))&top
		}
		r.Signs = signs
	}
}
