//go:build !(goexperiment.simd && amd64)

package kernel

func supported() level { return portable }

var (
	dots     = dotsPortable
	scan     = scanPortable
	stream   = streamPortable
	above    = abovePortable
	multiply = multiplyPortable
	between  = betweenPortable

	addDense      = addDensePortable
	aboveByBlock  = aboveByBlockPortable
	listAddends   = listAddendsPortable
	findRows      = findRowsPortable
	keepPresent   = keepPresentPortable
	keepSummed    = keepSummedPortable
	selectAtLeast = selectAtLeastPortable
	keepReaching  = keepReachingPortable
)

func nearestDirections(vectors *[Dim]Products, bases []Basis, out *Products) {
	nearestDirectionsPortable(vectors, bases, out)
}

func transform(v *Query, signs *BasisSigns, out *BasesProducts) { transformPortable(v, signs, out) }

func project(codes, directions []Code, of []uint16, out []Projection) {
	projectPortable(codes, directions, of, out)
}

func setResidualBits(codes, directions []Code, of []uint16, residuals []Residual) {
	setResidualBitsPortable(codes, directions, of, residuals)
}

func blendWith(codes []Code, other *Code, blends []Blend, out []Code) {
	blendWithPortable(codes, other, blends, out)
}

func probe(text, pattern []byte) (mayHave bool, zeros int) { return probePortable(text, pattern) }

func unpack(to, heads, tails []byte, shorts *Shorts, padded bool) (written, taken int) {
	return unpackPortable(to, heads, tails, shorts, padded)
}

// streamGradedAVX512 is called only at a level that this build never has.
var streamGradedAVX512 func([]uint64, []Group, *Table, *GradedCuts, []RowBytes, []Subset)
