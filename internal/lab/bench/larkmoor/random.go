package larkmoor

import (
	"math"
	"math/bits"
	"sort"
)

// A stream is a random sequence that is cheap to start anywhere, so that any
// part of the world can be made again without the parts before it.
type stream uint64

// What a stream is for. Streams of different purposes are unrelated.
const (
	forOrganisation = iota
	forLength
	forRules
	forTopic
	forVector
	forText
	forCentres
	forQuery
	forToggles
	forClaims
	forLanguage
)

func (w *World) stream(purpose, a, b, c uint64) stream {
	s := stream(w.Seed)
	for _, part := range [...]uint64{purpose, a, b, c} {
		s = stream(s.next() ^ part)
	}
	return stream(s.next())
}

func (s *stream) next() uint64 {
	*s += 0xa0761d6478bd642f
	hi, lo := bits.Mul64(uint64(*s), uint64(*s)^0xe7037ed1a0b428db)
	return hi ^ lo
}

func (s *stream) below(n int) int {
	hi, _ := bits.Mul64(s.next(), uint64(n))
	return int(hi)
}

func (s *stream) float() float64        { return float64(s.next()>>11) / (1 << 53) }
func (s *stream) chance(p float64) bool { return s.float() < p }

// normals holds evenly spaced quantiles of the normal distribution.
var normals = func() (table [1 << 12]float32) {
	for i := range table {
		table[i] = float32(math.Sqrt2 * math.Erfinv((2*float64(i)+1)/float64(len(table))-1))
	}
	return table
}()

func (s *stream) normal() float64 { return float64(normals[s.below(len(normals))]) }

// around sets v to centre plus a random direction of the given length, scaled to unit length.
func (s *stream) around(centre *Vector, spread float32, v *Vector) {
	const mask = uint64(len(normals) - 1)
	for i := 0; i < len(v); i += 4 {
		r := s.next()
		v[i], v[i+1], v[i+2], v[i+3] = normals[r&mask], normals[r>>16&mask], normals[r>>32&mask], normals[r>>48&mask]
	}
	scale := spread / length(v)
	for i := range v {
		v[i] = centre[i] + scale*v[i]
	}
	scale = 1 / length(v)
	for i := range v {
		v[i] *= scale
	}
}

func length(v *Vector) float32 {
	var a, b, c, d float32
	for i := 0; i < len(v); i += 4 {
		a, b, c, d = a+v[i]*v[i], b+v[i+1]*v[i+1], c+v[i+2]*v[i+2], d+v[i+3]*v[i+3]
	}
	return float32(math.Sqrt(float64(a + b + c + d)))
}

// Weighted draws indexes in proportion to their weights. It holds their running sums.
type Weighted []float64

func weighted(n int, weight func(i int) float64) Weighted {
	sums, sum := make(Weighted, n), 0.0
	for i := range sums {
		sum += weight(i)
		sums[i] = sum
	}
	return sums
}

// Zipf weighs index i, of n, by (i+1) to the power of -0.8.
func Zipf(n int) Weighted {
	return weighted(n, func(i int) float64 { return math.Pow(float64(i+1), -0.8) })
}

// Draw turns a uniform number in [0, 1) into an index.
func (w Weighted) Draw(uniform float64) int {
	return sort.SearchFloat64s(w, uniform*w[len(w)-1])
}
