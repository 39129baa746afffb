package vector

import (
	"context"
	"iter"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/long"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

// longEngine is the package long, which takes any space. A chunk that has no vector has a row that it never finds.
type longEngine struct {
	*long.Engine
	dimensions int
}

func (e longEngine) NewBuilder(int, bool) Builder {
	return longBuilder{e.Engine.NewBuilder(), make([]float32, e.dimensions)}
}

func (e longEngine) Merge(
	ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, _ func() bool,
) (Set, error) {
	b := e.Engine.NewBuilder()
	for from, rows := range origins {
		b.AddFrom(from.(longSet).Segment, rows)
	}
	seg, err := b.Finish(ctx, path)
	return longSet{seg}, err
}

func (e longEngine) Load(path string) (Set, error) {
	seg, err := e.Engine.Load(path)
	return longSet{seg}, err
}

func (longEngine) ReadsFiles() bool { return true }

func (longEngine) IsOutdated(Set) bool { return false }

func (e longEngine) NewSearcher(host Host) Searcher {
	s := e.Engine.NewSearcher()
	s.Exact, s.BeforeExact, s.Wait, s.Borrow = host.ReadOriginal, host.PrefetchOriginals, host.Wait, host.Borrow
	return longSearcher{s}
}

type longSet struct{ *long.Segment }

func isLong(set Set) bool {
	_, ok := set.(longSet)
	return ok
}

// FileOf returns the file that searches of a set go on reading, or nil. It is valid until the set is closed.
func FileOf(set Set) *segfile.File {
	if s, ok := set.(longSet); ok {
		return s.File()
	}
	return nil
}

// Warm does nothing, since the codes may not fit the memory. The shard copies as much of their file as does.
func (longSet) Warm() error { return nil }

type longBuilder struct {
	*long.Builder
	vector []float32
}

func (b longBuilder) Add(blob content.Blob) {
	for i := range blob.Chunks() {
		blob.StoredVector(i, b.vector)
		b.Builder.Add(b.vector)
	}
}

func (b longBuilder) Finish(ctx context.Context) (Set, error) {
	seg, err := b.Builder.Finish(ctx, "")
	return longSet{seg}, err
}

type longSearcher struct{ *long.Searcher }

func (s longSearcher) Search(in Set, filter nearest.Filter, tag uint32) bool {
	return s.Searcher.Search(in.(longSet).Segment, filter, tag)
}

func (s longSearcher) AppendEstimates(to []float32, in Set, rows []uint32) []float32 {
	return s.Searcher.AppendEstimates(to, in.(longSet).Segment, rows)
}

func (s longSearcher) AppendCeilings(to []float32, in Set, rows []uint32) []float32 {
	return s.Searcher.AppendCeilings(to, in.(longSet).Segment, rows)
}

func (longSearcher) Glance(Set) *nearest.Glance { return nil }

func (s longSearcher) Similarity(in Set, row uint32) float32 {
	return s.Searcher.Similarity(in.(longSet).Segment, row)
}
