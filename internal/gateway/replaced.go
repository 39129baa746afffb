package gateway

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/gateway/calls"
)

// withCurrentNodes repeats a call for content if the gateway has heard meanwhile that a node was replaced, since
// that node may have answered the call's fence. An index node sends the revocations that it knows of before any
// content, so a gateway beside replaced stores gets nothing from an index node that knows better.
func (g *gateway) withCurrentNodes(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if !calls.Of(req.Spec().Procedure).Is(calls.ForUser | calls.GivesText) {
			return next(ctx, req)
		}
		for {
			known := g.Revocations.Revoked()
			if resp, err := next(ctx, req); g.Revocations.Revoked() == known {
				return resp, err
			}
		}
	}
}
