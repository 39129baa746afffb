package read

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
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
	bound, err := svc.Presented(req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := lanes.TicketOf(ctx).Begin(ctx, 1+len(req.Citations)/citationsPerCost); err != nil {
		return nil, err
	}
	if bound, err = svc.BeginFence().Bound(ctx, bound); err != nil {
		return nil, err
	}
	allowed := make([]bool, len(req.Citations))
	var labelsWithheld []uint32
	err = svc.AtSnapshot(ctx, bound, req.User, func(snap *mirror.Snapshot) {
		bound, labelsWithheld = snap.Token, nil
		snap.Warm(len(allowed), func(i int) string { return req.Citations[i].DocumentId })
		for i, c := range req.Citations {
			if latest, ok := snap.Latest(c.DocumentId); ok && latest.Number == c.Version {
				_, allowed[i] = snap.Recheck(c.DocumentId, access.Chunk{Content: latest.Content, Position: c.Chunk})
				if allowed[i] && latest.WithholdsAny() {
					labelsWithheld = append(labelsWithheld, uint32(i))
				}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return &picketv1.CheckResponse{Allowed: allowed, LabelsWithheld: labelsWithheld, Snapshot: svc.Tokens.Encode(bound)}, nil
}
