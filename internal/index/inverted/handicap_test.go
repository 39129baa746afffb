package inverted

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// A scatteredHandicap has rows need from once to twice so many points.
type scatteredHandicap keyword.Points

func levelOf(row uint32) int { return int(row * 0x9e3779b9 >> 16 % nearest.Levels) }

func (h scatteredHandicap) Least(level int) keyword.Points {
	return keyword.Points(h) + keyword.Points(int(h)*level/nearest.Levels)
}

func (scatteredHandicap) SetLevels(levels []uint64, blocks []uint32) {
	clear(levels)
	for i, block := range blocks {
		for row := range uint32(blockRows) {
			levels[i] |= uint64(levelOf(block*blockRows+row)) << (8 * row)
		}
	}
}

func TestAHandicapLeavesOutOnlyRowsThatLackTheirOwnPoints(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 11))
	chunks := randomChunks(random, 40_000)
	x := build(chunks, pieceRecords)
	makeBounds(t, x)
	var s Searcher
	spared := 0
	for range 200 {
		text, scorer := randomScorer(random)
		runs := randomRuns(random, len(chunks))
		s.Handicap = nil
		all := bestOf(&s, x, scorer, runs, 0, 100)
		if len(all) == 0 {
			continue
		}
		least, offered := all[len(all)-1].points, map[uint32]bool{}
		s.Handicap = scatteredHandicap(least)
		s.Search(x, scorer, runs, least, &Effort{Yield: func() bool { return true }}, func(row uint32, _ keyword.Points) keyword.Points {
			offered[row] = true
			return least
		})
		for _, h := range all {
			if !offered[h.row] {
				spared++
				require.Less(t, h.points, s.Handicap.Least(levelOf(h.row)), text)
			}
		}
	}
	require.Positive(t, spared)
}
