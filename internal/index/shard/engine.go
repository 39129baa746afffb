package shard

import (
	"context"
	"iter"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/embed"
	"larkmoor.example/picket/internal/index/long"
	"larkmoor.example/picket/internal/index/nearest"
)

// An engine keeps and searches the vectors of one space. The methods here and below mean what those of the package
// nearest do, and are given only what came from the same engine.
type engine interface {
	newBuilder(rows int, parallel bool) vectorBuilder
	// merge makes a set of rows of others. Unless path is empty, it may save the set there as it goes.
	merge(ctx context.Context, origins iter.Seq2[vectorSet, run], path string, idle func() bool) (vectorSet, error)
	load(path string) (vectorSet, error)
	// readsFiles reports whether a set goes on reading from the file that it was saved to.
	readsFiles() bool
	newSearcher(from originals) vectorSearcher
}

// originals reads the vectors that rows were made from.
type originals interface {
	prefetchOriginals(rows []nearest.Hit)
	readOriginal(tag, row uint32, into []float32) bool
}

// A vectorSet is the vectors of one segment.
type vectorSet interface {
	Rows() int
	IsErased(row uint32) bool
	Erase(runs []run, path string) error
	Save(path string) error
	Warm() error
	Damage() error
	Close()
}

type vectorBuilder interface {
	// add appends a row for each of a blob's chunks. It may keep the blob until finish.
	add(blob content.Blob)
	finish(ctx context.Context) (vectorSet, error)
}

type vectorSearcher interface {
	start(query []float32, k int, minScore float32)
	search(in vectorSet, filter nearest.Filter, tag uint32) (complete bool)
	Hits() []nearest.Hit
	// Estimates is Hits, with scores that are only within engineError of the exact ones.
	Estimates() []nearest.Hit
	// appendEstimates appends such a score for each of some rows, by the query of the last start.
	appendEstimates(to []float32, in vectorSet, rows []uint32) []float32
}

// engineFor chooses the engine of a shard.
func engineFor(space embed.Space) engine {
	if space.IsHashed() {
		return hashedEngine{}
	}
	return longEngine{long.New(space.Dimensions), space.Dimensions}
}

// hashedEngine is the package nearest, which is made for the default space.
type hashedEngine struct{}

func (hashedEngine) newBuilder(rows int, parallel bool) vectorBuilder {
	if parallel {
		return &parallelBuilder{builder: nearest.NewBuilder(rows)}
	}
	return hashedBuilder{nearest.NewBuilder(rows)}
}

func (hashedEngine) merge(
	ctx context.Context, origins iter.Seq2[vectorSet, run], path string, idle func() bool,
) (vectorSet, error) {
	each := func(yield func(nearest.Origin) bool) {
		origins(func(from vectorSet, rows run) bool {
			return yield(nearest.Origin{Segment: from.(*nearest.Segment), Rows: rows})
		})
	}
	return nearest.Merge{Origins: each, Path: path, Idle: idle}.Run(ctx)
}

func (hashedEngine) load(path string) (vectorSet, error) { return nearest.Load(path) }

func (hashedEngine) readsFiles() bool { return false }

func (hashedEngine) newSearcher(from originals) vectorSearcher {
	s := nearest.NewSearcher()
	s.Exact = func(tag, row uint32, into *nearest.Vector) bool { return from.readOriginal(tag, row, into[:]) }
	s.BeforeExact = from.prefetchOriginals
	return hashedSearcher{s}
}

type hashedBuilder struct{ *nearest.Builder }

func (b hashedBuilder) add(blob content.Blob) {
	var v nearest.Vector
	for i := range blob.Chunks() {
		blob.Vector(i, v[:])
		b.Add(&v)
	}
}

func (b hashedBuilder) finish(ctx context.Context) (vectorSet, error) { return b.Finish(ctx) }

type hashedSearcher struct{ *nearest.Searcher }

func (s hashedSearcher) start(query []float32, k int, minScore float32) {
	s.Start((*nearest.Vector)(query), k, minScore)
}

func (s hashedSearcher) search(in vectorSet, filter nearest.Filter, tag uint32) bool {
	return s.Search(in.(*nearest.Segment), filter, tag)
}

func (s hashedSearcher) appendEstimates(to []float32, in vectorSet, rows []uint32) []float32 {
	return s.AppendEstimates(to, in.(*nearest.Segment), rows)
}
