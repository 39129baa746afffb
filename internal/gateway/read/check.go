package read

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/validate"
)

// citationsPerCost is how many rechecks cost about as much as a plain search.
const citationsPerCost = 250

// Check implements picketv1connect.SearchServiceHandler. It is a search's fence and recheck, with no index.
func (svc *Service) Check(ctx context.Context, req *picketv1.CheckRequest) (*picketv1.CheckResponse, error) {
	if err := validate.Check(req); err != nil {
		return nil, err
	}
	read, err := svc.Gate.Begin(ctx, req.User, req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := lanes.TicketOf(ctx).Begin(ctx, 1+len(req.Citations)/citationsPerCost); err != nil {
		return nil, err
	}
	return read.Check(ctx, req.Citations)
}
