package nearest

import (
	"encoding/binary"
	"math"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const (
	codeScale  = 127     // a code's value for a component of 1
	queryScale = 1 << 14 // likewise for a kernel.Query
	tailSteps  = 8       // a tail divides one step of a code into this many

	// The standard deviations of a score's rounding error.
	codeError = 0.2887 / codeScale
	tailError = codeError / tailSteps
)

// flips are the arbitrary sign changes of rotate's rounds, and part of the stored format.
var flips = func() (rounds [3]Vector) {
	for i, word := range [...]uint64{0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb} {
		for d := range rounds[i] {
			rounds[i][d] = float32(int(word>>d&1)*2-1) / 8
		}
	}
	return rounds
}()

// rotate applies a fixed pseudo-random rotation. It keeps inner products, and spreads any vector, however
// sparse, over all components, so that the error of its signs doesn't depend on the kind of data.
func rotate(v *Vector) Vector {
	x := *v
	for i := range flips {
		x = hadamard(&x, &flips[i])
	}
	return x
}

// hadamard returns the Walsh-Hadamard transform of x times scale, as two transposing passes of eight points.
func hadamard(x, scale *Vector) (out Vector) {
	var half Vector
	for d := range x {
		out[d] = x[d] * scale[d]
	}
	butterflies(&half, &out)
	butterflies(&out, &half)
	return out
}

func butterflies(out, x *Vector) {
	for i := range 8 {
		v := (*[8]float32)(x[8*i:])
		a, b, c, d := v[0]+v[1], v[0]-v[1], v[2]+v[3], v[2]-v[3]
		e, f, g, h := v[4]+v[5], v[4]-v[5], v[6]+v[7], v[6]-v[7]
		a, b, c, d = a+c, b+d, a-c, b-d
		e, f, g, h = e+g, f+h, e-g, f-h
		out[i], out[i+8], out[i+16], out[i+24] = a+e, b+f, c+g, d+h
		out[i+32], out[i+40], out[i+48], out[i+56] = a-e, b-f, c-g, d-h
	}
}

// tail holds what rounding to a code lost, in three bytes for every eight components.
type tail [dim / 8][3]uint8

const tailBytes = dim / 8 * 3

// encode rounds a rotated vector, and returns its signs: bit d is set if component d is positive.
func encode(x *Vector, code *kernel.Code, t *tail) (signs uint64) {
	const zero = (codeScale + 0.5) * tailSteps // keeps values positive, so that conversion rounds down
	for g := range t {
		var word uint32
		for i := range 8 {
			steps := max(0, min(2*zero-1, int32(x[8*g+i]*(codeScale*tailSteps)+zero)))
			code[8*g+i] = int8(steps/tailSteps - codeScale)
			signs |= uint64(uint32(zero-1-steps)>>31) << (8*g + i)
			word |= uint32(steps%tailSteps) << (3 * i)
		}
		t[g] = [3]uint8{uint8(word), uint8(word >> 8), uint8(word >> 16)}
	}
	return signs
}

func (t *tail) word(g int) uint32 { return uint32(t[g][0]) | uint32(t[g][1])<<8 | uint32(t[g][2])<<16 }

// halfSteps is how many of the units in which a tail is spread out make one step of a code.
const halfSteps = 2 * tailSteps

// spread gives each component of a tail a byte, for the kernels: an odd number of half steps, from -7 to 7.
func (t *tail) spread(to *kernel.Code) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	bytes := segfile.Bytes(to[:])
	for g := range t {
		w := uint64(t.word(g))
		w = (w | w<<20) & 0x00000fff00000fff
		w = (w | w<<10) & 0x003f003f003f003f
		w = (w | w<<5) & (7 * ones)
		binary.LittleEndian.PutUint64(bytes[8*g:], ((2*w|tops)-7*ones)^tops) // the top bits stop a borrow
	}
}

// decode returns the rotated vector that a code and its tail stand for.
func decode(code *kernel.Code, t *tail) (x Vector) {
	var rest kernel.Code
	t.spread(&rest)
	for d := range x {
		x[d] = (float32(code[d]) + float32(rest[d])/halfSteps) / codeScale
	}
	return x
}

// query is a search's vector, rotated, in the forms that the kernels take.
type query struct {
	rotated Vector
	words   kernel.Query
	table   kernel.Table

	// These are refine's scratch. row has a spread tail and its code.
	row         [2]kernel.Code
	product     [1]int32
	projections [2]kernel.Projection
}

func (q *query) set(rotated *Vector) {
	var w kernel.Weights
	q.rotated = *rotated
	for d, x := range rotated {
		q.words[d] = int16(round(x * queryScale))
		w[d] = int32(x * kernel.WeightScale)
	}
	q.table.Fill(&w)
}

func round(x float32) int32 { return int32(x+(1<<16+0.5)) - 1<<16 }

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func dot(a, b *Vector) float32 {
	var s0, s1, s2, s3 float32
	for d := 0; d < dim; d += 4 {
		s0, s1, s2, s3 = s0+a[d]*b[d], s1+a[d+1]*b[d+1], s2+a[d+2]*b[d+2], s3+a[d+3]*b[d+3]
	}
	return s0 + s1 + (s2 + s3)
}
