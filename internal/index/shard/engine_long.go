package shard

import (
	"context"
	"iter"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/index/long"
	"larkmoor.example/picket/internal/index/nearest"
)

// longEngine is the package long, which takes any space. A chunk that has no vector has a row that it never finds.
type longEngine struct {
	*long.Engine
	dimensions int
}

// forLongVectors adapts the sizes that steer merges to rows that cost more to merge and to keep in memory.
func (t tuning) forLongVectors() tuning {
	t.rewriteRate, t.quietRatio = t.rewriteRate/4, t.quietRatio/3
	t.costlyRows = min(t.costlyRows, 2*t.minorRows) // so that every large merge leaves its codes on disk
	return t
}

func (e longEngine) newBuilder(int, bool) vectorBuilder {
	return longBuilder{e.NewBuilder(), make([]float32, e.dimensions)}
}

func (e longEngine) merge(
	ctx context.Context, origins iter.Seq2[vectorSet, run], path string, _ func() bool,
) (vectorSet, error) {
	b := e.NewBuilder()
	for from, rows := range origins {
		b.AddFrom(from.(longSet).Segment, rows)
	}
	seg, err := b.Finish(ctx, path)
	return longSet{seg}, err
}

func (e longEngine) load(path string) (vectorSet, error) {
	seg, err := e.Load(path)
	return longSet{seg}, err
}

func (longEngine) readsFiles() bool { return true }

func (e longEngine) newSearcher(from originals) vectorSearcher {
	s := e.NewSearcher()
	s.Exact, s.BeforeExact = from.readOriginal, from.prefetchOriginals
	return longSearcher{s}
}

type longSet struct{ *long.Segment }

// Warm does nothing: the codes are meant to stay in their file.
func (longSet) Warm() error { return nil }

type longBuilder struct {
	*long.Builder
	vector []float32
}

func (b longBuilder) add(blob content.Blob) {
	for i := range blob.Chunks() {
		blob.StoredVector(i, b.vector)
		b.Add(b.vector)
	}
}

func (b longBuilder) finish(ctx context.Context) (vectorSet, error) {
	seg, err := b.Finish(ctx, "")
	return longSet{seg}, err
}

type longSearcher struct{ *long.Searcher }

func (s longSearcher) start(query []float32, k int, minScore float32) { s.Start(query, k, minScore) }

func (s longSearcher) search(in vectorSet, filter nearest.Filter, tag uint32) bool {
	return s.Search(in.(longSet).Segment, filter, tag)
}

func (s longSearcher) appendEstimates(to []float32, in vectorSet, rows []uint32) []float32 {
	return s.AppendEstimates(to, in.(longSet).Segment, rows)
}
