package gateway

import (
	"context"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// reloadMirror returns the handler of wire.MethodReloadMirror. A gateway that has stopped serving needs no mirror.
func (g *gateway) reloadMirror(serving context.Context) func(context.Context, *wire.Empty) (*wire.Empty, error) {
	return func(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
		if transport.Caller(ctx).Role != cluster.Admin {
			return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight, "only the operator has a gateway load again")
		}
		if _, err := g.Follower.Mirror(); err != nil && serving.Err() != nil {
			return &wire.Empty{}, nil
		} else if err != nil {
			return nil, err
		}
		withdraw := g.giveNotice(ctx)
		defer withdraw()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return &wire.Empty{}, g.Follower.Reload(ctx)
	}
}
