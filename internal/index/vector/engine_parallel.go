package vector

import (
	"context"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
)

// sharedRows is how many rows a parallelBuilder gathers: a few milliseconds of embedding.
const sharedRows = 512

// A parallelBuilder is a nearestBuilder that works out its vectors on two cores. Embedding
// text is most of what a load of chunks without vectors costs. It keeps blobs until finish.
type parallelBuilder struct {
	engine  nearestEngine
	builder *nearest.Builder
	waiting []chunkOf
	vectors []nearest.Vector
}

type chunkOf struct {
	blob     content.Blob
	position int
}

func (b *parallelBuilder) Add(blob content.Blob) {
	for i := range blob.Chunks() {
		if b.waiting = append(b.waiting, chunkOf{blob, i}); len(b.waiting) == sharedRows {
			b.addWaiting()
		}
	}
}

func (b *parallelBuilder) addWaiting() {
	rows := len(b.waiting)
	b.vectors = slices.Grow(b.vectors[:0], rows)[:rows]
	fill := func(from, to int) {
		for row := from; row < to; row++ {
			b.engine.read(b.waiting[row].blob, b.waiting[row].position, b.vectors[row][:b.engine.dimensions])
		}
	}
	var helper sync.WaitGroup
	helper.Go(func() { fill(rows/2, rows) })
	fill(0, rows/2)
	helper.Wait()
	for row := range b.vectors {
		b.builder.Add(&b.vectors[row])
	}
	b.waiting = b.waiting[:0]
}

func (b *parallelBuilder) Finish(ctx context.Context) (Set, error) {
	b.addWaiting()
	return b.builder.Finish(ctx)
}
