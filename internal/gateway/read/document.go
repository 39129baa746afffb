package read

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/validate"
)

// GetDocument implements picketv1connect.SearchServiceHandler.
func (svc *Service) GetDocument(
	ctx context.Context, req *picketv1.GetDocumentRequest,
) (*picketv1.GetDocumentResponse, error) {
	if err := validate.GetDocument(req); err != nil {
		return nil, err
	}
	bound, err := svc.Presented(req.AtLeast)
	if err != nil {
		return nil, err
	}
	if err := lanes.TicketOf(ctx).Begin(ctx, 1); err != nil {
		return nil, err
	}
	var unfetched mirror.Version // the version whose content could not be had
	for {
		if bound, err = svc.BeginFence().Bound(ctx, bound); err != nil {
			return nil, err
		}
		var latest mirror.Version
		var visible []bool
		var found bool
		if err := svc.AtSnapshot(ctx, bound, req.User, func(snap *mirror.Snapshot) {
			bound = snap.Token
			latest, visible, found = snap.Document(req.DocumentId)
		}); err != nil {
			return nil, err
		}
		if !found {
			return nil, refusal.New(connect.CodeNotFound, refusal.Unknown,
				"no document %q that %q may see", req.DocumentId, req.User)
		}
		resp, err := svc.fetchDocument(ctx, req.DocumentId, latest, visible)
		if err == nil {
			resp.Version, resp.Snapshot = latest.Number, svc.Tokens.Encode(bound)
			return resp, nil
		}
		same := unfetched.Number == latest.Number && len(unfetched.RetractedChunks) == len(latest.RetractedChunks)
		if same || refusal.ReasonOf(err) == refusal.Overload {
			return nil, err
		}
		unfetched = latest // it may have been superseded or retracted, and erased, meanwhile
	}
}

func (svc *Service) fetchDocument(
	ctx context.Context, id string, latest mirror.Version, visible []bool,
) (*picketv1.GetDocumentResponse, error) {
	key := content.Key{Doc: id, ID: latest.Content}
	blob, err := svc.FetchInTurn(ctx, key, latest.Shard, latest.RetractedChunks, svc.Lanes.BeginFetch)
	if err != nil {
		return nil, err
	}
	if latest.TitleWithheld {
		blob = blob.Untitled()
	}
	doc := blob.Document()
	withheld, current := svc.CheckValues(ctx, id, latest.Number, len(latest.RetractedChunks), latest.WithheldValues)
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
		doc.ExpiresAt = view.Timestamp(latest.Expires)
	}
	return resp, nil
}
