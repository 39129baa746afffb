package loadingtest

import (
	"context"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/feed"
)

// batchBytes is small, so that tests meet histories of several batches.
const batchBytes = 4 << 10

func (b backend) Follow(_ context.Context, req *wire.FollowRequest) (*wire.Batch, error) {
	view, err := b.state.View()
	require.NoError(b.t, err)
	defer view.Close()
	batch, err := view.Changes(req.GetAfter(), batchBytes)
	for i, change := range batch.GetChanges() {
		batch.Changes[i] = feed.Within(change, req.GetBuckets())
	}
	return batch, err
}

func (b backend) ReadPermissions(_ context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	if b.Permissions == nil {
		return &wire.GetResponse{}, nil
	}
	return b.Permissions.Read(req), nil
}

func (b backend) HasScope(_ context.Context, scope string) bool {
	return b.Lacks == nil || !b.Lacks(scope)
}
