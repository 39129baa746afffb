package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A listedEngine has each row's ceiling and estimate, and notes whose codes are read.
type listedEngine struct {
	vector.Searcher
	ceilings, estimates []float32
	read                []uint32
}

func (e *listedEngine) AppendCeilings(to []float32, _ vector.Set, _ []uint32) []float32 {
	return append(to, e.ceilings...)
}

func (e *listedEngine) AppendEstimates(to []float32, _ vector.Set, rows []uint32) []float32 {
	for _, row := range rows {
		to, e.read = append(to, e.estimates[row]), append(e.read, row)
	}
	return to
}

func TestNoCodeIsReadOfARowWhoseCeilingIsTooLow(t *testing.T) {
	const points = keyword.Points(1000)
	query, rows := keyword.Parse("flood"), []uint32{0, 1, 2, 3, 4}
	scorer := query.Scorer(query.Weigh(nil))
	for _, each := range []struct {
		ceilings []float32
		read     []uint32
	}{{[]float32{0.3, 0.9, 0.4, 0.6, 0.8}, []uint32{1, 3, 4}}, {nil, rows}} {
		engine := &listedEngine{ceilings: each.ceilings, estimates: []float32{0.2, 0.8, 0.3, 0.4, 0.7}}
		q := &searcher{engine: engine, part: &part{segment: &segment{}}, floor: scorer.Fuse(points, 0.5), req: &wire.ShardSearchRequest{}}
		f := fusion{wordSearch: wordSearch{searcher: q, scorer: scorer, effort: &inverted.Effort{Yield: func() bool { return true }}}, limit: 1}
		f.kept.start(false, 0)
		atMost := []keyword.Points{points, points, points, points, points}
		f.sift(rows, atMost)
		require.Equal(t, []keyword.Points{-1, points, -1, -1, points}, atMost)
		require.Equal(t, each.read, engine.read)
	}
}
