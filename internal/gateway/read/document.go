package read

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/validate"
)

// GetDocument implements picketv1connect.SearchServiceHandler.
func (svc *Service) GetDocument(
	ctx context.Context, req *picketv1.GetDocumentRequest,
) (*picketv1.GetDocumentResponse, error) {
	if err := validate.GetDocument(req); err != nil {
		return nil, err
	}
	read, err := svc.Gate.Begin(ctx, req.User, req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := lanes.TicketOf(ctx).Begin(ctx, 1); err != nil {
		return nil, err
	}
	return read.Document(ctx, req.DocumentId, svc.fetchInLane)
}

// fetchInLane is a gate.Fetcher that waits for a turn before it fetches large content.
func (svc *Service) fetchInLane(ctx context.Context, key content.Key, shard int, retracted []uint32) (gate.Content, error) {
	return svc.FetchInTurn(ctx, key, shard, retracted, svc.Lanes.BeginFetch)
}
