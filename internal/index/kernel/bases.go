package kernel

// A Basis stands for 64 directions at right angles: the rows of the Walsh-Hadamard matrix, with the signs of some
// columns changed. Element d is 2d, plus one if column d is negated.
type Basis [Dim]uint8

// BasisOf returns the basis that negates the columns whose bits are set.
func BasisOf(flips uint64) (b Basis) {
	for d := range b {
		b[d] = uint8(2*d) | uint8(flips>>d&1)
	}
	return b
}

// Negates reports whether the sign of a column is changed.
func (b *Basis) Negates(column int) bool { return b[column]&1 != 0 }

// MaxBases is the most that NearestBases chooses among.
const MaxBases = 32

// NearestBases finds, for each of PanelRows vectors, the basis with the direction that it has the largest product
// with, ignoring signs. vectors[d] has component d of them all, and none may be longer than 1<<14.
//
// A fast Walsh-Hadamard transform gives a basis's 64 products in 384 additions, where multiplying takes 4,096 steps.
// The products are only good to a few units in a thousand, since the basis's number takes their lowest bits.
func NearestBases(vectors *[Dim]Products, bases []Basis, out *Products) {
	nearestBases(vectors, bases[:min(len(bases), MaxBases)], out)
}

func nearestBasesPortable(vectors *[Dim]Products, bases []Basis, out *Products) {
	for r := range out {
		var signed [2 * Dim]int16
		for d := range vectors {
			signed[2*d], signed[2*d+1] = vectors[d][r]>>2, -(vectors[d][r] >> 2)
		}
		var best int16
		for number := range bases {
			var x [Dim]int16
			for d, from := range &bases[number] {
				x[d] = signed[from%(2*Dim)]
			}
			walshHadamard(&x)
			for _, product := range &x {
				best = max(best, max(product, -product)&-MaxBases|int16(number))
			}
		}
		out[r] = best % MaxBases
	}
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
