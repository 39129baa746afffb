package gate

import (
	"context"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

// FetchContent gets the whole version that a passage is part of, for Similarity.
func (p *Passage) FetchContent(ctx context.Context, fetch Fetcher) (Content, error) {
	return fetch(ctx, p.key, p.version.Shard, p.version.RetractedChunks)
}

// Similarity returns the cosine between a unit vector and the passage's own, which only its whole content has. It reports
// false if the chunk has no vector, or the content is another.
func (p *Passage) Similarity(whole Content, space embed.Space, query []float32) (cosine float32, ok bool) {
	read, vector := content.Blob.StoredVector, make([]float32, len(query))
	if space.IsHashed() {
		read = embed.ChunkVector
	}
	if !whole.blob.Is(p.key) || !read(whole.blob, int(p.chunk), vector) {
		return 0, false
	}
	for i, x := range vector {
		cosine += x * query[i]
	}
	return cosine, true
}
