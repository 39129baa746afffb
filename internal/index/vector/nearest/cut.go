package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

// Under a random rotation, the bits of a unit vector at cosine c to the query give a sum that is nearly
// normal, with mean gain*c and deviation noise*sqrt(1-c²), whatever the data.
type precision struct{ gain, noise float32 }

var signsAlone = precision{0.801 * 8 * kernel.SumScale, 0.61 * kernel.SumScale}

// A row that just reaches the kth score is passed over if a sum falls more than so many deviations short.
var (
	likelyCuts   = signsAlone.cuts(0.5) // at the first look
	rowCuts      = signsAlone.cuts(2.1)
	minScoreCuts = signsAlone.cuts(2.8) // while the kth score is the caller's minimum, and the result is short
)

// cutTable holds, for cosines from -1 to 1, the sum that is some margin below what such a row expects.
type cutTable [2*cutSteps + 1]int8

const (
	cutSteps = 256
	// A kth score under lowCosine means that few rows are allowed. A last look would pass most rows, so it passes all.
	lowCosine = 0.15
)

func (p precision) cuts(margin float32) *cutTable {
	t := &cutTable{math.MinInt8} // any row at all may be needed
	for i := 1; i < len(t); i++ {
		// Near 1 the deviation vanishes, but the gain varies from row to row, and alike for near-duplicates,
		// which would then be lost together. Few rows sum that high, so room there costs nothing.
		cosine := float32(i)/cutSteps - 1
		room := 20 * float32(math.Pow(float64(cosine), 8))
		sum := p.gain*cosine - margin*p.noise*sqrt(1.08-cosine*cosine) - room
		t[i] = int8(max(math.MinInt8, round(sum-0.5)))
		if margin > 1 && cosine < lowCosine {
			t[i] = math.MinInt8
		}
	}
	return t
}

func (t *cutTable) at(cosine float32) int {
	return int(t[max(0, min(len(t)-1, int(cosine*cutSteps+(cutSteps+0.5))))])
}

// passes returns about the share of unrelated rows that pass the cut for a cosine.
func (t *cutTable) passes(cosine float32) float64 {
	return math.Erfc(float64(t.at(cosine))/kernel.SumScale/math.Sqrt2) / 2
}
