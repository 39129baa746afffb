package write

import (
	"context"
	"errors"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

func (svc *Service) Loading() loading.Service { return svc.loadingWith(loadBackend{svc}) }

func (svc *Service) loadingWith(backend loading.Backend) loading.Service {
	return loading.Service{Backend: backend, Space: svc.Space.String(), ReadsFirst: svc.readsFirst, LacksContent: svc.lacksContent,
		Now: svc.Stores[token.Versions].Clock}
}

func (svc *Service) lacksContent(ctx context.Context) bool {
	layout, err := svc.CurrentLayout(ctx)
	return err == nil && layout.LacksContent()
}

// readsFirst says whose text must go nowhere if its put is refused: what the endpoint would get, and what may be purged.
func (svc *Service) readsFirst(doc *picketv1.Document) bool {
	if svc.Endpoint != nil && slices.ContainsFunc(doc.GetChunks(), needsVector) {
		return true
	}
	m, err := svc.Follower.Mirror()
	return err == nil && m.IsRetracted(doc.GetId())
}

// loadingSinceArrival is loading for a write's first plan, which need only see what was acknowledged before the
// request arrived. Its reads share the request's fence. ctx must be that request's.
func (svc *Service) loadingSinceArrival() loading.Service {
	return svc.loadingWith(&arrivalBackend{loadBackend: loadBackend{svc}})
}

// An arrivalBackend's reads never go back: each is at least as new as those that have ended.
type arrivalBackend struct {
	loadBackend
	newest view.Floor
}

func (b *arrivalBackend) Read(ctx context.Context, req *wire.GetRequest) (resp *wire.GetResponse, _ error) {
	resume := admission.Pause(ctx)
	defer func() { resume(resp.SizeVT() / lanes.DecodedPerPlanned) }()
	fence, err := b.Stamp(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	b.newest.Raise(fence)
	resp, err = b.readAt(ctx, req, *b.newest.Point.Load())
	if err == nil {
		b.newest.Raise(token.PointOf(resp.Position.GetPoint()))
	}
	return resp, err
}

// loadBackend implements loading.Backend. Its caller holds no processor while it waits for another node.
type loadBackend struct{ *Service }

func (b loadBackend) Read(ctx context.Context, req *wire.GetRequest) (resp *wire.GetResponse, _ error) {
	resume := admission.Pause(ctx)
	defer func() { resume(resp.SizeVT() / lanes.DecodedPerPlanned) }()
	fence, err := b.Follower.Fence(ctx, token.Versions)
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
	layout, err := b.CurrentLayout(ctx)
	if err != nil {
		return nil, err
	}
	return b.Index.FetchRemains(ctx, layout, content.Key{Doc: id, ID: v.Content}, int(v.Shard))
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
	return b.Tokens.Encode(token.OfWrite(token.Versions, at))
}

func (b loadBackend) Point(text string) (token.Point, error) {
	return (&write{Service: b.Service, store: token.Versions}).basedOn(text)
}

func (b loadBackend) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return b.Reads.Search(ctx, req)
}
