package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/loading"
	"larkmoor.example/picket/internal/wire"
)

func (g *gateway) loading() loading.Service { return loading.Service{Backend: loadBackend{g}} }

// loadBackend implements loading.Backend.
type loadBackend struct{ *gateway }

func (b loadBackend) Read(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	fence, err := b.follower.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	req.AtLeast, req.Author = fence.Revision, credential.Of(ctx).Name
	return b.Stores[token.Versions].Get(ctx, req)
}

func (b loadBackend) Content(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	layout, err := b.currentLayout(ctx)
	if err != nil {
		return nil, err
	}
	blob, err := b.index.FetchRemains(ctx, layout, content.Key{Doc: id, ID: v.Content}, int(v.Shard))
	if errors.Is(err, fanout.ErrAbsent) {
		return nil, fmt.Errorf("%w: %w", loading.ErrErased, err)
	} else if err != nil {
		return nil, err
	}
	return blob.Document(), nil
}

func (b loadBackend) Write(ctx context.Context, req loading.Request, cmd *wire.VersionCommand) (string, error) {
	if !slices.ContainsFunc(cmd.Withdrawals, func(file *wire.VersionCommand_Withdraw) bool { return file.MovedTo != "" }) {
		return b.writeVersions(ctx, req, cmd)
	}
	saved, _, err := b.writeWithCopies(ctx, req, cmd) // a hold follows its file
	return saved, err
}

func (b loadBackend) Token(at token.Point) string {
	return b.tokens.Encode(token.OfWrite(token.Versions, at))
}

func (b loadBackend) Point(text string) (token.Point, error) {
	return (&write{gateway: b.gateway, store: token.Versions}).basedOn(text)
}
