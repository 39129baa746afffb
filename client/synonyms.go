package client

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// WriteSynonyms adds and removes rules for synonyms, as one step. It needs the scope admin.
func (c *Client) WriteSynonyms(ctx context.Context, req *picketv1.WriteSynonymsRequest) (*picketv1.WriteSynonymsResponse, error) {
	return Service(c, picketv1connect.NewSynonymServiceClient).WriteSynonyms(ctx, req)
}

// ListSynonyms returns all the rules. It needs the scope audit.
func (c *Client) ListSynonyms(ctx context.Context, req *picketv1.ListSynonymsRequest) (*picketv1.SynonymList, error) {
	return Service(c, picketv1connect.NewSynonymServiceClient).ListSynonyms(ctx, req)
}
