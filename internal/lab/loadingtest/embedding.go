package loadingtest

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/embed"
)

// GetEmbedding answers as a cluster with the default embedding does.
func (*Store) GetEmbedding(context.Context, *picketv1.GetEmbeddingRequest) (*picketv1.GetEmbeddingResponse, error) {
	return &picketv1.GetEmbeddingResponse{
		Dimensions: embed.DefaultDimensions, Embedder: picketv1.Embedder_EMBEDDER_HASHED,
	}, nil
}
