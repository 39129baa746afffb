package write

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// These methods make loadBackend a loading.Describer.

func (b loadBackend) Follow(ctx context.Context, req *wire.FollowRequest) (*wire.Batch, error) {
	return b.Stores[token.Versions].Follow(ctx, req)
}

func (b loadBackend) ReadPermissions(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	fence, err := b.Follower.Fence(ctx, token.Permissions)
	if err != nil {
		return nil, err
	}
	req.AtLeast = fence.Revision
	return b.Stores[token.Permissions].Get(ctx, req)
}

func (loadBackend) HasScope(ctx context.Context, scope string) bool {
	return credential.Of(ctx).Has(scope)
}
