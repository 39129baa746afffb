package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

// batchBlocks is how many blocks are scanned before any of their rows is scored.
const batchBlocks = 256

// batch is some blocks of signs, their sums, and which of their rows may still be picked.
type batch struct {
	n       int
	sums    [batchBlocks]kernel.Sums
	blocks  [batchBlocks]uint32
	pending [batchBlocks]uint64
	cuts    [batchBlocks]int8
	masks   [batchBlocks]uint64
	kept    [batchBlocks]uint32
	picked  [batchBlocks*blockRows + kernel.ExpandSlack]uint32
}

// pick returns the positions of the pending rows whose sums exceed their block's cut. They stop being pending.
func (b *batch) pick() []uint32 {
	masks := b.masks[:b.n]
	kernel.Above(b.sums[:b.n], b.cuts[:], masks)
	for i := range masks {
		masks[i] &= b.pending[i]
		b.pending[i] &^= masks[i]
	}
	return kernel.Expand(b.blocks[:], masks, b.kept[:], b.picked[:])
}

// Under a random rotation, the signs of a unit vector at cosine c to the query give a sum that is nearly
// normal, with mean signGain*c and deviation signNoise*sqrt(1-c²), whatever the data.
const (
	signGain  = 0.801 * 8 * kernel.SumScale
	signNoise = 0.61 * kernel.SumScale
)

// A row that just reaches the bar is missed if its sum falls this many deviations short.
var (
	margin      float32 = 2.0
	floorMargin float32 = 2.8 // while the bar is the caller's floor, and the result is short
)

// cutFor returns the sum that a row at the given cosine very probably exceeds.
func (s *Searcher) cutFor(cosine float32) int8 {
	if cosine <= -1 {
		return math.MinInt8
	}
	m := margin
	if !s.top.full() {
		m = floorMargin
	}
	// Near 1 the deviation vanishes, but the spread of the gain and the table's rounding remain.
	cosine = min(cosine, 1)
	sum := signGain*cosine - m*signNoise*sqrt(1.08-cosine*cosine)
	return int8(max(math.MinInt8, round(sum-0.5)))
}
