package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
)

// An Intake is how far a majority of each shard's voters has made the version store's changes searchable, as of their
// last probes. A voter that is down or asks for no pace counts for nothing, so it neither slows puts nor speeds them.
// Nor does a shard without a majority of others, or one whose voters all allow more than MaxLag.
type Intake struct {
	// Lead is the least time by which a shard lets puts run ahead, or 0 if none asks.
	Lead    time.Duration
	reached map[int]token.Point
}

// Intake waits for nothing.
func (x *Index) Intake() Intake {
	intake, least := Intake{reached: map[int]token.Point{}}, uint32(math.MaxUint32)
	for _, number := range x.config().Shards() {
		s := x.shard(number)
		var points []token.Point
		lead := uint32(math.MaxUint32)
		for _, r := range s.voters {
			if p := r.progress.Load(); r.up() && p.GetPutLeadMs() > 0 {
				points, lead = append(points, pairOf(p)[token.Versions]), min(lead, p.PutLeadMs)
			}
		}
		if len(points) < s.majority() || int64(lead) > MaxLag.Milliseconds() {
			continue
		}
		slices.SortFunc(points, func(a, b token.Point) int { return cmp.Compare(b.Revision, a.Revision) })
		intake.reached[number], least = points[s.majority()-1], min(least, lead)
		intake.Lead = time.Duration(least) * time.Millisecond
	}
	return intake
}

// Lacks reports whether any of some shards is still on its way to a point of the version store.
func (in Intake) Lacks(shards []int, point token.Point) bool {
	return slices.ContainsFunc(shards, func(number int) bool {
		reached, isPaced := in.reached[number]
		return isPaced && reached.History == point.History && reached.Revision < point.Revision
	})
}
