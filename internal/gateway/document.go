package gateway

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/validate"
)

// GetDocument implements picketv1connect.SearchServiceHandler.
func (g *gateway) GetDocument(
	ctx context.Context, req *picketv1.GetDocumentRequest,
) (*picketv1.GetDocumentResponse, error) {
	if err := validate.GetDocument(req); err != nil {
		return nil, err
	}
	bound, err := g.presented(req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := ticketOf(ctx).Begin(ctx, 1); err != nil {
		return nil, err
	}
	var unfetched mirror.Version // the version whose content could not be had
	for {
		if bound, err = g.beginFence().bound(ctx, bound); err != nil {
			return nil, err
		}
		var latest mirror.Version
		var visible []bool
		var found bool
		if err := g.atSnapshot(ctx, bound, req.User, func(snap *mirror.Snapshot) {
			bound = snap.Token
			latest, visible, found = snap.Document(req.DocumentId)
		}); err != nil {
			return nil, err
		}
		if !found {
			return nil, refusal.New(connect.CodeNotFound, refusal.Unknown,
				"no document %q that %q may see", req.DocumentId, req.User)
		}
		resp, err := g.fetchDocument(ctx, req.DocumentId, latest, visible)
		if err == nil {
			resp.Version, resp.Snapshot = latest.Number, g.tokens.Encode(bound)
			return resp, nil
		}
		same := unfetched.Number == latest.Number && len(unfetched.RetractedChunks) == len(latest.RetractedChunks)
		if same || refusal.ReasonOf(err) == refusal.Overload {
			return nil, err
		}
		unfetched = latest // it may have been superseded or retracted, and erased, meanwhile
	}
}

func (g *gateway) fetchContent(
	ctx context.Context, key content.Key, shard int, retracted []uint32,
) (content.Blob, error) {
	return g.fetchInTurn(ctx, key, shard, retracted, func(context.Context, int) error { return nil })
}

// fetchInTurn calls awaitTurn with the size of content that turns out to be large, before it is fetched.
func (g *gateway) fetchInTurn(
	ctx context.Context, key content.Key, shard int, retracted []uint32, awaitTurn func(context.Context, int) error,
) (content.Blob, error) {
	layout, err := g.currentLayout(ctx)
	if err != nil {
		return nil, err
	}
	caller, reserved := indexCaller(ctx), 0
	caller.Reserve = func(bytes int) error {
		if reserved += bytes; bytes == 0 {
			return nil
		}
		if err := awaitTurn(ctx, reserved); err != nil {
			return err
		}
		return charge(ctx, bytes)
	}
	blob, err := g.index.Fetch(fanout.WithCaller(ctx, caller), layout, key, shard, retracted)
	if err != nil {
		return nil, err
	}
	return blob, charge(ctx, max(0, blob.PlainSize()-reserved))
}

func (g *gateway) fetchDocument(
	ctx context.Context, id string, latest mirror.Version, visible []bool,
) (*picketv1.GetDocumentResponse, error) {
	key := content.Key{Doc: id, ID: latest.Content}
	blob, err := g.fetchInTurn(ctx, key, latest.Shard, latest.RetractedChunks, g.lanes.beginFetch)
	if err != nil {
		return nil, err
	}
	if latest.TitleWithheld {
		blob = blob.Untitled()
	}
	doc := blob.Document()
	withheld, current := g.checkValues(ctx, id, latest.Number, len(latest.RetractedChunks), latest.WithheldValues)
	if !current {
		return nil, refusal.Unavailable(refusal.Unreachable, "%q changed while it was being read", id)
	}
	resp := &picketv1.GetDocumentResponse{Document: doc, TitleWithheld: latest.TitleWithheld, MetadataWithheld: withheld.Withholds(doc)}
	withheld.RemoveFrom(doc)
	doc.Title = cmp.Or(doc.Title, latest.TitleInstead)
	for i := range doc.Chunks {
		if i >= len(visible) || !visible[i] {
			doc.Chunks[i] = &picketv1.Chunk{}
		}
	}
	if latest.Expires != access.Never {
		doc.ExpiresAt = timestamp(latest.Expires)
	}
	return resp, nil
}

func timestamp(micros int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMicro(micros)) }
