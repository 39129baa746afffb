package gateway

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/gateway/calls"
)

// unlessFenced lets no answer out while the cluster's archive may have fenced it. It asks once the answer is
// ready, since the call may have waited for stores that were down.
func (g *gateway) unlessFenced(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if connect.CodeOf(err) == connect.CodeUnavailable || calls.Of(req.Spec().Procedure).Is(calls.Diagnoses) {
			return resp, err
		}
		if fenced := g.CheckUnfenced(ctx); fenced != nil {
			return nil, fenced
		}
		return resp, err
	}
}
