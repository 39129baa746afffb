package nearest

import (
	"math"

	"larkmoor.example/picket/internal/index/kernel"
)

// batchTiles is how many tiles' sums are kept for a second look.
const batchTiles = 16 * windowTiles

// A batch is the survivors of some windows.
//
// Scoring a row costs a cache miss, and the higher the kth score, the fewer rows need it. So at first only the
// likeliest rows of each window are scored. They bring the kth score close to where it will end, and the doubtful
// rows are then picked against that.
type batch struct {
	tileList
	first  bool     // no rows of this sheet have been scored yet
	picked []uint32 // positions waiting to be scored
}

// edgeStep is the width of a band of sums: about 0.6 of their deviation over unrelated rows.
const edgeStep = 9

// firstLook scores the likeliest rows of some parts, which are what is left of a window of so many tiles.
func (s *Searcher) firstLook(start int32, parts []part, tiles int) {
	// While the kth score is low, take the sums in bands from the top: most of the rest then fall short.
	edge := math.MinInt8
	if s.batch.first || !s.hasKthScore() {
		edge = s.firstEdge(tiles)
	}
	for all := false; !all && !s.stopped; {
		all = s.pick(start, parts, likelyCuts, edge)
		if s.scorePicked(); !s.window.walking {
			s.followInRowOrder()
		}
		if edge -= edgeStep; edge < -3*edgeStep {
			edge = math.MinInt8
		}
	}
	s.batch.first = false
	if len(s.batch.tiles) >= batchTiles {
		s.secondLook()
	}
}

// secondLook scores every row of the batch that may yet reach the kth score, and empties it.
func (s *Searcher) secondLook() {
	b, start := &s.batch, int32(0)
	for parts := b.parts; len(parts) > 0 && !s.stopped; {
		// Take as many parts as one call can. Every window ended with a whole group.
		n := 0
		for i := 0; i < len(parts) && parts[i].end-start <= windowTiles; i++ {
			if parts[i].end%kernel.GroupTiles == 0 {
				n = i + 1
			}
		}
		s.pick(start, parts[:n], s.signCuts(), math.MinInt8)
		// Once there is a kth score, picked rows gather, so that more of their cache misses overlap.
		if len(b.picked) >= scoreRows || !s.hasKthScore() {
			s.scorePicked()
		}
		start, parts = parts[n-1].end, parts[n:]
	}
	s.scorePicked()
	b.reset()
}

// firstEdge returns a sum that about 2k visible rows in so many tiles would exceed, were they unrelated to the query.
func (s *Searcher) firstEdge(tiles int) int {
	ratio := float64(tiles*tileRows) / float64(2*s.top.k)
	if s.window.walking {
		ratio *= float64(s.share)
	}
	return int(kernel.SumScale * (math.Sqrt(2*math.Log(max(ratio, 1))) - 0.8))
}

// pick picks the pending rows of some parts whose sums exceed both their cut and edge.
// It reports whether edge made no difference.
func (s *Searcher) pick(start int32, parts []part, cuts *cutTable, edge int) (all bool) {
	b, end := &s.batch, parts[len(parts)-1].end
	all = s.cuts.set(parts, start, cuts, s.need(), edge)
	b.picked = append(b.picked, s.picker.Pick(b.tiles[start:end], b.sums[start:end], s.cuts[:], b.pending[start:end])...)
	return all
}

// scorePicked scores the rows picked so far.
func (s *Searcher) scorePicked() {
	s.score(s.rowsAt(s.batch.picked))
	s.batch.picked = s.batch.picked[:0]
}

// rowsAt turns positions into rows, in place. During a walk, it drops most that are not visible.
func (s *Searcher) rowsAt(positions []uint32) []uint32 {
	rows := s.window.sheet.rows
	if rows == nil {
		return positions
	}
	for i, at := range positions {
		positions[i] = rows[at]
	}
	s.spent += len(positions) * pickCost
	if !s.window.walking {
		return positions
	}
	return s.sketch.keep(positions)
}
