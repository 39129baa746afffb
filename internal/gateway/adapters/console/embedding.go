package console

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// GetEmbedding leaves out the endpoint's URL, which is the operator's business.
func (c *Cluster) GetEmbedding(context.Context, *picketv1.GetEmbeddingRequest) (*picketv1.GetEmbeddingResponse, error) {
	e := c.live.Config().Settings.Embedding
	resp := &picketv1.GetEmbeddingResponse{Dimensions: uint32(e.Dimensions), Model: e.Model, QueryPrefix: e.QueryPrefix, PassagePrefix: e.PassagePrefix}
	switch {
	case e.IsHashed():
		resp.Embedder = picketv1.Embedder_EMBEDDER_HASHED
	case e.URL != "":
		resp.Embedder = picketv1.Embedder_EMBEDDER_ENDPOINT
	default:
		resp.Embedder = picketv1.Embedder_EMBEDDER_NONE
	}
	return resp, nil
}
