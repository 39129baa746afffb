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
	"larkmoor.example/picket/internal/gateway/admission"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/loading"
	"larkmoor.example/picket/internal/wire"
)

func (g *gateway) loading() loading.Service { return g.loadingWith(loadBackend{g}) }

func (g *gateway) loadingWith(backend loading.Backend) loading.Service {
	return loading.Service{Backend: backend, Space: g.Space.String(), ReadsFirst: g.readsFirst}
}

// readsFirst says whose text must go nowhere if its put is refused: what the endpoint would get, and what may be purged.
func (g *gateway) readsFirst(doc *picketv1.Document) bool {
	if g.Endpoint != nil && slices.ContainsFunc(doc.GetChunks(), needsVector) {
		return true
	}
	m, err := g.follower.Mirror()
	return err == nil && m.IsRetracted(doc.GetId())
}

// loadingSinceArrival is loading for a write's first plan, which need only see what was acknowledged before the
// request arrived. Its reads share the request's fence. ctx must be that request's.
func (g *gateway) loadingSinceArrival() loading.Service {
	return g.loadingWith(&arrivalBackend{loadBackend: loadBackend{g}})
}

// An arrivalBackend's reads never go back: each is at least as new as those that have ended.
type arrivalBackend struct {
	loadBackend
	newest floor
}

func (b *arrivalBackend) Read(ctx context.Context, req *wire.GetRequest) (resp *wire.GetResponse, _ error) {
	resume := admission.Pause(ctx)
	defer func() { resume(resp.SizeVT() / decodedPerPlanned) }()
	fence, err := b.stamp(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	b.newest.raise(fence)
	resp, err = b.readAt(ctx, req, *b.newest.point.Load())
	if err == nil {
		b.newest.raise(token.PointOf(resp.Position.GetPoint()))
	}
	return resp, err
}

// loadBackend implements loading.Backend. Its caller holds no processor while it waits for another node.
type loadBackend struct{ *gateway }

func (b loadBackend) Read(ctx context.Context, req *wire.GetRequest) (resp *wire.GetResponse, _ error) {
	resume := admission.Pause(ctx)
	defer func() { resume(resp.SizeVT() / decodedPerPlanned) }()
	fence, err := b.follower.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	return b.readAt(ctx, req, fence)
}

func (b loadBackend) readAt(ctx context.Context, req *wire.GetRequest, atLeast token.Point) (*wire.GetResponse, error) {
	req.AtLeast, req.Author = atLeast.Revision, credential.Of(ctx).Name
	return b.Stores[token.Versions].Get(ctx, req)
}

func (b loadBackend) Content(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	blob, err := b.remains(ctx, id, v)
	if errors.Is(err, fanout.ErrAbsent) {
		return nil, fmt.Errorf("%w: %w", loading.ErrErased, err)
	} else if err != nil {
		return nil, err
	}
	return blob.Document(), nil
}

func (b loadBackend) remains(ctx context.Context, id string, v *wire.Version) (blob content.Blob, _ error) {
	resume := admission.Pause(ctx)
	defer func() { resume(len(blob)) }()
	layout, err := b.currentLayout(ctx)
	if err != nil {
		return nil, err
	}
	return b.index.FetchRemains(ctx, layout, content.Key{Doc: id, ID: v.Content}, int(v.Shard))
}

func (b loadBackend) Write(ctx context.Context, req loading.Request, cmd *wire.VersionCommand) (string, error) {
	moves := slices.ContainsFunc(cmd.Withdrawals, func(file *wire.VersionCommand_Withdraw) bool { return file.MovedTo != "" })
	transfers := slices.ContainsFunc(cmd.Notes, func(note *wire.VersionCommand_Note) bool { return note.Transfer != nil })
	if !moves && !transfers {
		return b.writeVersions(ctx, req, cmd)
	}
	saved, _, err := b.writeWithCopies(ctx, req, cmd) // a hold follows its text
	return saved, err
}

func (b loadBackend) Token(at token.Point) string {
	return b.tokens.Encode(token.OfWrite(token.Versions, at))
}

func (b loadBackend) Point(text string) (token.Point, error) {
	return (&write{gateway: b.gateway, store: token.Versions}).basedOn(text)
}
