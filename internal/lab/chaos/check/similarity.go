package check

import (
	"context"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/vector/long"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

// A hybrid score has an engine's rounding in it, so the checker asks each engine for the similarity of a row that is alone in
// its segment. A score that any other chunk had moved would agree with none of those. An engine that is wrong would agree with
// itself, though, so its word counts only as far from the cosine as rounding can take it.
var roundings = []struct {
	// alone takes unit vectors, and returns NaN if the engine can't.
	alone func(stored, query []float32) float64
	// deviation is about the standard deviation of the rounding, where that is greatest.
	deviation func(dimensions int) float64
}{
	{shortAlone, func(int) float64 { return 0.0003 }},
	{longAlone, func(dimensions int) float64 { return 0.008 / math.Sqrt(float64(max(dimensions, 100))) }},
}

// mostDeviations is passed by chance less than once in a hundred million scores.
const mostDeviations = 6

// roundedCosines returns what each engine may make of the cosine between two vectors.
func roundedCosines(cosine float64, stored, query []float32) (similarities []float64) {
	stored, query = slices.Clone(stored), slices.Clone(query)
	if len(stored) != len(query) || content.Normalize(stored, stored) != nil || content.Normalize(query, query) != nil {
		return nil
	}
	for _, r := range roundings {
		if similarity := r.alone(stored, query); math.Abs(similarity-cosine) <= mostDeviations*r.deviation(len(query)) {
			similarities = append(similarities, similarity)
		}
	}
	return similarities
}

func shortAlone(stored, query []float32) float64 {
	var row, padded nearest.Vector
	if copy(row[:], stored); copy(padded[:], query) < len(query) {
		return math.NaN()
	}
	builder := nearest.NewBuilder(1)
	builder.Add(&row)
	seg, err := builder.Finish(context.Background())
	if err != nil {
		return math.NaN()
	}
	defer seg.Close()
	s := nearest.NewSearcher()
	s.Start(&padded, 1, 0)
	return float64(s.Similarity(seg, 0))
}

func longAlone(stored, query []float32) float64 {
	engine := long.New(len(query))
	builder := engine.NewBuilder()
	builder.Add(stored)
	seg, err := builder.Finish(context.Background(), "")
	if err != nil {
		return math.NaN()
	}
	defer seg.Close()
	s := engine.NewSearcher()
	s.Start(query, 1, 0)
	return float64(s.Similarity(seg, 0))
}
