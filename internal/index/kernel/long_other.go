//go:build !(goexperiment.simd && amd64)

package kernel

var (
	fillLong       = fillLongPortable
	sumBits        = sumBitsPortable
	scanLong       = scanLongPortable
	longDots       = longDotsPortable
	floatDot       = floatDotPortable
	signedSum      = signedSumPortable
	signBits       = signBitsPortable
	addScaled      = addScaledPortable
	widen          = widenPortable
	truncate       = truncatePortable
	multiplyFloats = multiplyFloatsPortable
	butterflies    = butterfliesPortable
)

func keepAgreeing(lines []Line, list []uint32, t *Tally, masks []Line) {
	keepAgreeingPortable(lines, list, t, masks)
}
