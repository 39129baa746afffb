package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/read/export"
)

// unlessFenced lets no answer out while the cluster's archive may have fenced it. It asks once the answer is
// ready, since the call may have waited for stores that were down.
func (g *gateway) unlessFenced(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		arrived := time.Now()
		resp, err := next(ctx, req)
		if connect.CodeOf(err) == connect.CodeUnavailable || calls.Of(req.Spec().Procedure).Is(calls.Diagnoses) {
			return resp, err
		}
		if fenced := g.CheckUnfencedSince(ctx, arrived); fenced != nil {
			return nil, fenced
		}
		return resp, err
	}
}

// isPermissionsOnly reports whether a request asks to be answered without the version store.
func isPermissionsOnly(req connect.AnyRequest) bool {
	describe, _ := req.Any().(*picketv1.DescribeAccessRequest)
	return describe.GetPermissionsOnly()
}

// unlessClosed describes nothing on a standby or a fenced cluster. Both of their stores are closed, so it asks the one
// that the caller loads: a key for permissions alone must not come to need the version store.
func (g *gateway) unlessClosed(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if !calls.Of(req.Spec().Procedure).Is(calls.Describes) {
			return next(ctx, req)
		}
		which := token.Permissions
		if credential.Of(ctx).Has(credential.Documents) && !isPermissionsOnly(req) {
			which = token.Versions
		}
		fence, err := g.Follower.Fence(ctx, which)
		if err == nil {
			err = export.RefuseIfClosed(ctx, g.Stores[which], fence.Revision)
		}
		if err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}
