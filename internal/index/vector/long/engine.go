package long

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"larkmoor.example/picket/internal/index/kernel"
)

const blockRows = kernel.LongRows

// An Engine makes and searches segments whose vectors have one length. It is safe for concurrent use.
type Engine struct {
	dimensions int
	// A vector is padded with zeros to width components, which is a number of the kernels' slices.
	width, slices int

	// The rotation's rounds, which are part of the stored format.
	flips  [][]float32
	stages int

	// recordsFrom is the number of rows from which a segment has records. Tests lower it.
	recordsFrom int
	// shareRows is the size of a share of a split search. Tests lower it.
	shareRows int
}

// New returns the engine for vectors of 1 to 2,048 dimensions.
func New(dimensions int) *Engine {
	e := &Engine{dimensions: dimensions, slices: (dimensions + kernel.Dim - 1) / kernel.Dim, recordsFrom: 128 << 10}
	e.width, e.shareRows = e.slices*kernel.Dim, shareBlocks/e.slices/kernel.LineWords*lineRows
	e.stages = (bits.Len(uint(e.width-1)) + 1) &^ 1
	random := rand.NewPCG(0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9)
	e.flips = make([][]float32, 2)
	if e.width < 256 {
		e.flips = make([][]float32, 3) // a short vector has fewer signs to flip
	}
	for round := range e.flips {
		e.flips[round] = e.newVector()
		for d := range e.flips[round] {
			sign := float32(int(random.Uint64()>>63)*2 - 1)
			e.flips[round][d] = sign / float32(int(1)<<(e.stages/2))
		}
	}
	return e
}

func (e *Engine) newVector() []float32 { return make([]float32, e.width) }

// rotate sets x to a fixed pseudo-random rotation of v. That keeps inner products, and spreads any vector, however
// sparse, over all components, so that the errors of sketches and codes don't depend on the kind of data.
func (e *Engine) rotate(x, v, scratch []float32) {
	clear(x[copy(x, v):])
	for _, flips := range e.flips {
		kernel.Mix(x, scratch, flips, e.stages)
	}
}

// encode rounds x to a code, and returns the scale that gives the code the length of x. Rounding then errs only in
// direction, which matters least for the rows that are nearest to a query.
func encode(code []int8, x []float32) (scale float32) {
	var largest uint32 // the bits of positive floats are in the order of their values
	for _, v := range x {
		largest = max(largest, math.Float32bits(v)&^(1<<31))
	}
	if math.Float32frombits(largest) < 1e-20 {
		clear(code)
		return 0
	}
	step, squares := math.MaxInt8/math.Float32frombits(largest), 0
	for d, v := range x {
		rounded := int(float32(v*step)+256.5) - 256
		code[d] = int8(rounded)
		squares += rounded * rounded
	}
	return length(x) / sqrt(float32(squares))
}

// codeError is about the standard deviation of a code's error in a score near zero.
func (e *Engine) codeError() float32 { return 0.008 / sqrt(float32(e.width)) }

func length(x []float32) float32 { return sqrt(kernel.FloatDot(x, x)) }

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
