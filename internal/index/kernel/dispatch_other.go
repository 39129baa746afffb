//go:build !(goexperiment.simd && amd64)

package kernel

func supported() level { return portable }

var (
	dots     = dotsPortable
	scan     = scanPortable
	stream   = streamPortable
	addHalf  = addHalfPortable
	above    = abovePortable
	multiply = multiplyPortable
	between  = betweenPortable

	addDense     = addDensePortable
	listAddends  = listAddendsPortable
	keepPresent  = keepPresentPortable
	keepSummed   = keepSummedPortable
	keepReaching = keepReachingPortable
)
