package nearest

import "larkmoor.example/picket/internal/index/kernel"

// A centring spreads out rows that crowd round one direction, as those of most learned models do. Their signs would
// be nearly all the same, and a search would have to score every row.
//
// It is a Möbius transformation of the sphere, which slides every point away from the rows' mean. Unlike subtracting
// the mean, it leaves unit vectors, and takes caps to caps: the rows that reach some score with a query become exactly
// those that reach another score with another query. So cuts and reaches promise what they always did, for any row
// and any query. The mean decides only what a search costs.
type centring struct {
	mean  [1]kernel.Code
	scale float32 // makes the mean's code a unit vector
	// Rows whose cosine with the mean is shift end at right angles to it. stretch is 1/sqrt(1-shift²).
	shift, stretch float32
}

const (
	// minCentredRows is the size from which a segment may be centred, and how many rows give the mean.
	minCentredRows = 4096
	// leastInMean of those must have vectors, since the mean outlives their erasure.
	leastInMean = 256
	// A mean shorter than leastShift is not worth a second copy of the signs. Beyond mostShift, a centring would
	// magnify the rounding of codes too much.
	leastShift, mostShift = 0.35, 0.93
)

// centringFor returns nil for rows that need none.
func centringFor(codes []kernel.Code) *centring {
	if len(codes) < minCentredRows {
		return nil
	}
	var sum Vector
	rows := 0
	for i := range minCentredRows {
		if code := &codes[i*len(codes)/minCentredRows]; *code != erasedCode && *code != (kernel.Code{}) {
			addScaled(&sum, 1.0/codeScale, new(widen(code)))
			rows++
		}
	}
	shift := min(mostShift, sqrt(dot(&sum, &sum))/float32(max(rows, 1)))
	if rows < leastInMean || shift < leastShift {
		return nil
	}
	mean := directionCode(&sum, codeScale)
	return &centring{mean: [1]kernel.Code{mean}, scale: scaleOf(&mean), shift: shift, stretch: 1 / across(shift)}
}

// centredRows is the most that apply takes.
const centredRows = 1024

// theMean names it for each row, to kernels that take a direction for each.
var theMean [centredRows]uint16

// apply returns the codes of some rows once they are centred, which may be in the buffer. The centring may be nil.
func (c *centring) apply(codes []kernel.Code, buffer *[centredRows]kernel.Code) []kernel.Code {
	if c == nil {
		return codes
	}
	var projections [centredRows]kernel.Projection
	var blends [centredRows]kernel.Blend
	kernel.Project(codes, c.mean[:], theMean[:], projections[:])
	for i, p := range projections[:len(codes)] {
		if p.Square < codeScale*codeScale/2 {
			continue // it has no vector, and stays zeros
		}
		along, length := float32(p.Product)*c.scale, sqrt(float32(p.Square))
		// The row's part across the mean stays as it is, and all is then brought back to the length of a code.
		added := c.stretch*(along-c.shift*length) - along
		shrink := codeScale / (c.stretch * (length - c.shift*along))
		blends[i] = kernel.BlendOf(shrink, shrink*added*c.scale)
	}
	kernel.BlendWith(codes, &c.mean[0], blends[:], buffer[:])
	return buffer[:len(codes)]
}
