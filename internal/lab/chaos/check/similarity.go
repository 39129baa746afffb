package check

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/index/vector/long"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

// similaritiesAlone returns what each engine that takes such vectors makes of their cosine, in a segment that holds nothing
// else. A hybrid score has the engine's rounding in it. One that any other chunk had moved would agree with none of these.
func similaritiesAlone(stored, query []float32) (similarities []float64) {
	stored, query = slices.Clone(stored), slices.Clone(query)
	if len(stored) != len(query) || content.Normalize(stored, stored) != nil || content.Normalize(query, query) != nil {
		return nil
	}
	engine := long.New(len(query))
	builder := engine.NewBuilder()
	builder.Add(stored)
	if seg, err := builder.Finish(context.Background(), ""); err == nil {
		s := engine.NewSearcher()
		s.Start(query, 1, 0)
		similarities = append(similarities, float64(s.Similarity(seg, 0)))
	}

	var row, padded nearest.Vector
	if copy(row[:], stored); copy(padded[:], query) < len(query) {
		return similarities
	}
	short := nearest.NewBuilder(1)
	short.Add(&row)
	if seg, err := short.Finish(context.Background()); err == nil {
		s := nearest.NewSearcher()
		s.Start(&padded, 1, 0)
		similarities = append(similarities, float64(s.Similarity(seg, 0)))
	}
	return similarities
}
