package gateway

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/validate"
)

// citationsPerCost is how many rechecks cost about as much as a plain search.
const citationsPerCost = 250

// Check implements picketv1connect.SearchServiceHandler. It is a search's fence and recheck, with no index.
func (g *gateway) Check(ctx context.Context, req *picketv1.CheckRequest) (*picketv1.CheckResponse, error) {
	if err := validate.Check(req); err != nil {
		return nil, err
	}
	bound, err := g.presented(req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := ticketOf(ctx).Begin(ctx, 1+len(req.Citations)/citationsPerCost); err != nil {
		return nil, err
	}
	if bound, err = g.beginFence().bound(ctx, bound); err != nil {
		return nil, err
	}
	allowed := make([]bool, len(req.Citations))
	var labelsWithheld []uint32
	err = g.atSnapshot(ctx, bound, req.User, func(snap *mirror.Snapshot) {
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
	return &picketv1.CheckResponse{Allowed: allowed, LabelsWithheld: labelsWithheld, Snapshot: g.tokens.Encode(bound)}, nil
}
