package kernel

// BasisSigns has MaxBases bases side by side: element [d][n] is -1 if basis n negates column d, and otherwise 1.
// A basis that has not been set is all zeros.
type BasisSigns [Dim][MaxBases]int16

// Set stores basis n.
func (s *BasisSigns) Set(n int, b *Basis) {
	for d := range s {
		s[d][n] = 1 - 2*int16(b.flips>>d&1)
	}
}

// BasesProducts has a vector's products with every direction of some bases and its opposite, as DirectionOf numbers them.
type BasesProducts [MaxBases]Products

// DirectionOf numbers a direction of a basis. Directions 2i and 2i+1 are row i of the basis, and its opposite.
func DirectionOf(basis, direction int) int { return direction*MaxBases + basis }

// Transform sets out to the products of v with the directions, whose components are ±1. They must fit an int16.
//
// It reads 4 KB, where Multiply would read 256 KB of panels.
func Transform(v *Query, signs *BasisSigns, out *BasesProducts) { transform(v, signs, out) }

// byRow regards the products as each row's with all the bases, and then those of its opposite.
func (p *BasesProducts) byRow() *[Dim][2][MaxBases]int16 {
	return &regard[[Dim][2][MaxBases]int16](p[:])[0]
}

func transformPortable(v *Query, signs *BasisSigns, out *BasesProducts) {
	rows := out.byRow()
	for n := range MaxBases {
		var x [Dim]int16
		for d := range x {
			x[d] = v[d] * signs[d][n]
		}
		if signs[0][n] != 0 {
			walshHadamard(&x)
		}
		for i, product := range &x {
			rows[i][0][n], rows[i][1][n] = product, -product
		}
	}
}

func walshHadamard(x *[Dim]int16) {
	for step := 1; step < Dim; step *= 2 {
		for d := 0; d < Dim; d = (d + step + 1) &^ step {
			x[d], x[d+step] = x[d]+x[d+step], x[d]-x[d+step]
		}
	}
}
