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
	// IsOutdated reports whether a set is of a kind that the engine no longer makes. It can be searched, but not merged, so
	// its rows must be made again from content.
	IsOutdated(Set) bool
	NewSearcher(Host) Searcher
}

// A Host gives a searcher the vectors that rows were made from, and shares the node's cores with it.
type Host interface {
	PrefetchOriginals(rows []nearest.Hit)
	ReadOriginal(tag, row uint32, into []float32) bool
	// Wait and Borrow mean what those fields of long.Searcher do.
	Wait(read func())
	Borrow(step func() (more bool), done func()) bool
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
	// AppendCeilings is long.Searcher.AppendCeilings. It appends nothing for a set whose estimates cost as little.
	AppendCeilings(to []float32, in Set, rows []uint32) []float32
	// Glance is nearest.Searcher.Glance. It returns nil for a set of long vectors.
	Glance(in Set) *nearest.Glance
	// Similarity returns a row's score as precisely as the set has it, which is usually within 0.001. It follows from the
	// query and that row's vector alone.
	Similarity(in Set, row uint32) float32
}

// IsLong reports whether a space's vectors are too long for the package nearest.
func IsLong(space embed.Space) bool { return space.Dimensions > len(nearest.Vector{}) }

// EngineFor chooses the engine of a shard.
func EngineFor(space embed.Space) Engine {
	if space.IsHashed() {
		return nearestEngine{read: embed.ChunkVector, dimensions: embed.DefaultDimensions}
	}
	if IsLong(space) {
		return LongEngine(space)
	}
	return &changeover{short: nearestEngine{content.Blob.StoredVector, space.Dimensions}, old: LongEngine(space)}
}

// LongEngine is the package long, which takes a model's vectors of any length.
func LongEngine(space embed.Space) Engine {
	return longEngine{long.New(space.Dimensions), space.Dimensions}
}

// nearestEngine is the package nearest. Shorter vectors than it takes are padded with zeros.
type nearestEngine struct {
	// read gives a chunk's vector, or zeros if it has none.
	read       func(from content.Blob, chunk int, into []float32) bool
	dimensions int
}

func (e nearestEngine) NewBuilder(rows int, parallel bool) Builder {
	if parallel {
		return &parallelBuilder{engine: e, builder: nearest.NewBuilder(rows)}
	}
	return nearestBuilder{nearest.NewBuilder(rows), e}
}

func (nearestEngine) Merge(
	ctx context.Context, origins iter.Seq2[Set, sets.Run], path string, idle func() bool,
) (Set, error) {
	each := func(yield func(nearest.Origin) bool) {
		origins(func(from Set, rows sets.Run) bool {
			return yield(nearest.Origin{Segment: from.(*nearest.Segment), Rows: rows})
		})
	}
	return nearest.Merge{Origins: each, Path: path, Idle: idle}.Run(ctx)
}

func (nearestEngine) Load(path string) (Set, error) { return nearest.Load(path) }

func (nearestEngine) ReadsFiles() bool { return false }

func (nearestEngine) IsOutdated(Set) bool { return false }

func (e nearestEngine) NewSearcher(host Host) Searcher {
	s := nearest.NewSearcher()
	s.Exact = func(tag, row uint32, into *nearest.Vector) bool {
		return host.ReadOriginal(tag, row, into[:e.dimensions])
	}
	s.BeforeExact = host.PrefetchOriginals
	return nearestSearcher{s}
}

type nearestBuilder struct {
	*nearest.Builder
	engine nearestEngine
}

func (b nearestBuilder) Add(blob content.Blob) {
	var v nearest.Vector
	for i := range blob.Chunks() {
		b.engine.read(blob, i, v[:b.engine.dimensions])
		b.Builder.Add(&v)
	}
}

func (b nearestBuilder) Finish(ctx context.Context) (Set, error) { return b.Builder.Finish(ctx) }

type nearestSearcher struct{ *nearest.Searcher }

func (s nearestSearcher) Start(query []float32, k int, minScore float32) {
	var padded nearest.Vector
	copy(padded[:], query)
	s.Searcher.Start(&padded, k, minScore)
}

func (s nearestSearcher) Search(in Set, filter nearest.Filter, tag uint32) bool {
	return s.Searcher.Search(in.(*nearest.Segment), filter, tag)
}

func (s nearestSearcher) AppendEstimates(to []float32, in Set, rows []uint32) []float32 {
	return s.Searcher.AppendEstimates(to, in.(*nearest.Segment), rows)
}

func (nearestSearcher) AppendCeilings(to []float32, _ Set, _ []uint32) []float32 { return to }

func (s nearestSearcher) Glance(in Set) *nearest.Glance {
	return s.Searcher.Glance(in.(*nearest.Segment))
}

func (s nearestSearcher) Similarity(in Set, row uint32) float32 {
	return s.Searcher.Similarity(in.(*nearest.Segment), row)
}
