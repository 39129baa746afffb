package long

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
)

// A row x is sketched by the signs s of its residual r = x - m, where m is the segment's mean. The vector f*s stands
// for r, with a scale f for each row. A query q then scores
//
//	q.x = q.m + m.r + (q-m).r  ≈  q.m + offset + f * (q-m).s
//
// with one table look-up for every four components of q-m. This follows RaBitQ (Gao and Long, 2024). The estimate has
// no bias, and its error is in proportion to |r| |q-m|. Since the rotation makes all components alike, the leading
// slices alone give an estimate too, with a larger error.

const (
	// factorUnit is the value of a factor that stands for 1.
	factorUnit = 1 << 14
	// signLoss is the square root of π/2: a normal variable's standard deviation over its mean size.
	signLoss = 1.2533141
)

// sketchError returns the standard deviation of the error in a cosine that so many leading slices give.
func (e *Engine) sketchError(slices int) float32 {
	return sqrt(signLoss*signLoss/float32(slices*kernel.Dim) - 1/float32(e.width))
}

// A sketch holds the signs and factors of some places, in groups of 64.
type sketch struct {
	blocks []kernel.LongBlock
	stride int // blocks in a group
}

func groupsFor(rows int) int { return (rows + blockRows - 1) / blockRows }

func (e *Engine) newSketch(arena *pages.Arena, groups int) sketch {
	return sketch{blocks: pages.Allocate[kernel.LongBlock](arena, groups*(1+e.slices)), stride: 1 + e.slices}
}

func (s sketch) groups() int { return len(s.blocks) / s.stride }

func (s sketch) group(i int) []kernel.LongBlock { return s.blocks[i*s.stride:][:s.stride] }

// factor returns a place's factor.
func (s sketch) factor(place int) kernel.LongFactor {
	return kernel.HeadOf(s.group(place / blockRows))[place%blockRows]
}

// blank makes a place say nothing, and score below any row.
func (s sketch) blank(place int) {
	group := s.group(place / blockRows)
	kernel.SetLongSigns(group, place%blockRows, noSigns[:])
	kernel.HeadOf(group)[place%blockRows] = lowestFactor
}

var (
	noSigns      [2048 / 8]byte
	lowestFactor = kernel.LongFactor{Offset: math.MinInt16}
)

// A sketcher sketches rows around one mean.
type sketcher struct {
	mean, residual []float32
	signs          []byte // of the latest row
}

func (e *Engine) newSketcher(mean []float32) *sketcher {
	return &sketcher{mean: mean, residual: e.newVector(), signs: make([]byte, e.width/8)}
}

// set sketches x, and returns the square of its distance from the mean.
func (k *sketcher) set(in sketch, place int, x []float32) (squared float32) {
	r, group := k.residual, in.group(place/blockRows)
	kernel.AddScaled(r, x, k.mean, -1)
	kernel.SignBits(k.signs, r)
	kernel.SetLongSigns(group, place%blockRows, k.signs)

	// Scales are stored as the length that they imply for r, which is near the true one.
	squared = kernel.FloatDot(r, r)
	perLength := signLoss / sqrt(float32(len(r)))
	scale := toFactor(squared / max(kernel.SignedSum(r, r), 1e-20) / perLength)
	kernel.HeadOf(group)[place%blockRows] = kernel.LongFactor{Scale: scale, Offset: toFactor(kernel.FloatDot(k.mean, r))}
	return squared
}

func toFactor(x float32) int16 {
	return int16(max(-math.MaxInt16, min(math.MaxInt16, math.Round(float64(x*factorUnit)))))
}
