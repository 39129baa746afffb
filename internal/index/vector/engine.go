package vector

import (
	"context"
	"iter"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/long"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

// An Engine keeps and searches the vectors of one space. The methods here and below mean what those of the package
// nearest do, and are given only what came from the same engine.
type Engine interface {
	NewBuilder(rows int, parallel bool) Builder
	// Merge makes a set of rows of others. Unless path is empty, it may save the set there as it goes.
	Merge(ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, idle func() bool) (Set, error)
	Load(path string) (Set, error)
	// ReadsFiles reports whether a set goes on reading from the file that it was saved to.
	ReadsFiles() bool
	NewSearcher(from Originals) Searcher
}

// Originals reads the vectors that rows were made from.
type Originals interface {
	PrefetchOriginals(rows []nearest.Hit)
	ReadOriginal(tag, row uint32, into []float32) bool
}

// A Set is the vectors of one segment.
type Set interface {
	Rows() int
	IsErased(row uint32) bool
	Erase(runs []sets.Run, path string) error
	Save(path string) error
	Warm() error
	Damage() error
	Close()
}

// A Builder makes a Set from content.
type Builder interface {
	// Add appends a row for each of a blob's chunks. It may keep the blob until finish.
	Add(blob content.Blob)
	Finish(ctx context.Context) (Set, error)
}

// EstimateError bounds how far an estimate is from the exact score, for all but about one row in 100,000.
const EstimateError = 0.01

// A Searcher keeps the best rows of one query, over several sets.
type Searcher interface {
	Start(query []float32, k int, minScore float32)
	Search(in Set, filter nearest.Filter, tag uint32) (complete bool)
	Hits() []nearest.Hit
	// Estimates is Hits, with scores that are only within EstimateError of the exact ones.
	Estimates() []nearest.Hit
	// AppendEstimates appends such a score for each of some rows, by the query of the last start.
	AppendEstimates(to []float32, in Set, rows []uint32) []float32
	// Similarity returns a row's score as precisely as the set has it, which is usually within 0.001. It follows from the
	// query and that row's vector alone.
	Similarity(in Set, row uint32) float32
}

// EngineFor chooses the engine of a shard.
func EngineFor(space embed.Space) Engine {
	if space.IsHashed() {
		return hashedEngine{}
	}
	return longEngine{long.New(space.Dimensions), space.Dimensions}
}

// hashedEngine is the package nearest, which is made for the default space.
type hashedEngine struct{}

func (hashedEngine) NewBuilder(rows int, parallel bool) Builder {
	if parallel {
		return &parallelBuilder{builder: nearest.NewBuilder(rows)}
	}
	return hashedBuilder{nearest.NewBuilder(rows)}
}

func (hashedEngine) Merge(
	ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, idle func() bool,
) (Set, error) {
	each := func(yield func(nearest.Origin) bool) {
		origins(func(from Set, rows sets.Run) bool {
			return yield(nearest.Origin{Segment: from.(*nearest.Segment), Rows: rows})
		})
	}
	return nearest.Merge{Origins: each, Path: path, Idle: idle}.Run(ctx)
}

func (hashedEngine) Load(path string) (Set, error) { return nearest.Load(path) }

func (hashedEngine) ReadsFiles() bool { return false }

func (hashedEngine) NewSearcher(from Originals) Searcher {
	s := nearest.NewSearcher()
	s.Exact = func(tag, row uint32, into *nearest.Vector) bool { return from.ReadOriginal(tag, row, into[:]) }
	s.BeforeExact = from.PrefetchOriginals
	return hashedSearcher{s}
}

type hashedBuilder struct{ *nearest.Builder }

func (b hashedBuilder) Add(blob content.Blob) {
	var v nearest.Vector
	for i := range blob.Chunks() {
		embed.ChunkVector(blob, i, v[:])
		b.Builder.Add(&v)
	}
}

func (b hashedBuilder) Finish(ctx context.Context) (Set, error) { return b.Builder.Finish(ctx) }

type hashedSearcher struct{ *nearest.Searcher }

func (s hashedSearcher) Start(query []float32, k int, minScore float32) {
	s.Searcher.Start((*nearest.Vector)(query), k, minScore)
}

func (s hashedSearcher) Search(in Set, filter nearest.Filter, tag uint32) bool {
	return s.Searcher.Search(in.(*nearest.Segment), filter, tag)
}

func (s hashedSearcher) AppendEstimates(to []float32, in Set, rows []uint32) []float32 {
	return s.Searcher.AppendEstimates(to, in.(*nearest.Segment), rows)
}

func (s hashedSearcher) Similarity(in Set, row uint32) float32 {
	return s.Searcher.Similarity(in.(*nearest.Segment), row)
}
