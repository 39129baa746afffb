package inverted

import (
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// A Handicap tells a search that some rows need more points than the least that are wanted, as those of a hybrid search
// do whose vectors are unlike the query's. The search may then leave out the rows that lack those.
type Handicap interface {
	// SetLevels gives each of some blocks a byte for each row, which is under nearest.Levels.
	SetLevels(levels []uint64, blocks []uint32)
	// Least returns the points that a row of some level needs.
	Least(level int) keyword.Points
}

// applyHandicap takes from each row's slack what it needs beyond the cut, and drops the candidates with no row left.
func (s *Searcher) applyHandicap(cut uint8) {
	r := &s.refiner
	var extra [nearest.Levels]uint64
	for level := range extra {
		extra[level] = uint64(min(127, max(cut, s.blocks.cut(s.Handicap.Least(level)))-cut))
	}
	blocks, levels := r.blocks[:len(r.candidates)], r.present[:len(r.candidates)]
	for i := range blocks {
		blocks[i] = r.candidates[i].block
	}
	s.Handicap.SetLevels(levels, blocks)
	s.effort.Spend(len(blocks))
	for i, eight := range levels {
		var lost uint64
		for shift := 0; shift < 64; shift += 8 {
			lost |= extra[eight>>shift%nearest.Levels] << shift
		}
		r.candidates[i].lose(lost)
	}
	r.dropLost()
}
