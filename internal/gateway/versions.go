package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/gateway/admission"
	"larkmoor.example/picket/internal/gateway/loading"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/validate"
	"larkmoor.example/picket/internal/wire"
)

const (
	// stagings is how often a put is planned and staged, when epochs close under it or other writes get in first.
	stagings = 5
	// markPatience is how long a retraction waits for the text that it must mark. See markRetracted.
	markPatience = 100 * time.Millisecond
)

// PutDocuments implements picketv1connect.DocumentServiceHandler. The content
// is durable before the record that names it is proposed, and is confirmed afterwards.
func (g *gateway) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	err := admission.Compute(ctx, 0, func(context.Context) error { return validate.PutDocuments(req, g.Space.Dimensions) })
	if err != nil {
		return nil, err
	}
	embedder, err := g.newPutEmbedder(req)
	if err != nil {
		return nil, err
	}
	w, err := g.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	w.command.Bulk = len(req.Documents) >= bulkItems
	embedder.resume(ctx, req)
	resp, err := restage(ctx, g, func(replanned bool) (*picketv1.PutDocumentsResponse, error) {
		return g.tryPut(ctx, w, embedder, req, replanned)
	})
	embedder.leave(ctx, req, err)
	return resp, err
}

// restage repeats a write that stages content, if its records changed or its epoch closed before it could commit.
func restage[Resp any](ctx context.Context, g *gateway, try func(replanned bool) (Resp, error)) (Resp, error) {
	replanned := false
	for attempt := 1; ; attempt++ {
		resp, err := try(replanned)
		switch reason := refusal.ReasonOf(err); {
		case attempt == stagings:
			return resp, err
		case reason == versions.Replan:
			replanned = true
		case reason == refusal.EpochClosed:
			_, _ = g.follower.Fence(ctx, token.Versions) // brings the new epoch, or the next attempt fails too
		default:
			return resp, err
		}
	}
}

func (g *gateway) tryPut(
	ctx context.Context, w *write, embedder *putEmbedder, req *picketv1.PutDocumentsRequest, replanned bool,
) (*picketv1.PutDocumentsResponse, error) {
	if err := g.refuseOverUnchecked(ctx, req.Documents); err != nil {
		return nil, err
	}
	planner := g.loadingSinceArrival()
	if replanned {
		planner = g.loading()
	}
	var plan *loading.Plan
	err := admission.Compute(ctx, 0, func(ctx context.Context) (err error) {
		plan, err = planner.Plan(ctx, req, replanned)
		return err
	})
	if err != nil {
		return nil, err
	}
	docs, err := embedder.withVectors(ctx, plan.Command, req.Documents)
	if err != nil {
		return nil, err
	}
	if docs, err = g.addCopies(ctx, plan.Command, docs, replanned); err != nil {
		return nil, err
	}
	saved, result, err := g.stageAndCommit(ctx, w, plan.Command, docs)
	if err != nil {
		return nil, err
	}
	if err := g.storeLostAgain(ctx, req.Documents, result.Versions); err != nil {
		return nil, err
	}
	return plan.Response(saved, result)
}

// stageAndCommit returns a command's token and result, which has a number for each of its puts.
func (g *gateway) stageAndCommit(
	ctx context.Context, w *write, cmd *wire.VersionCommand, docs []*picketv1.Document,
) (saved string, result *wire.VersionResult, _ error) {
	result = &wire.VersionResult{}
	if len(cmd.Puts) == 0 {
		saved, err := w.commit(ctx, cmd, result)
		return saved, result, err
	}
	staged, err := g.stage(ctx, cmd, docs)
	if err != nil {
		return "", nil, err
	}
	if saved, err = w.commit(ctx, cmd, result); err != nil {
		return "", nil, err
	}
	// A repeat may have planned more copies than the first request, whose result it gets.
	result.Versions = append(result.Versions, make([]uint64, max(0, len(cmd.Puts)-len(result.Versions)))...)
	return saved, result, g.confirmCopies(ctx, staged, result)
}

// stage gives each of the command's live versions its content. The text that a load holds back is never stored.
func (g *gateway) stage(ctx context.Context, cmd *wire.VersionCommand, docs []*picketv1.Document) (*stagedPut, error) {
	// The epoch is read first: once it closes, no put can still be using an older placement.
	epoch, history, err := g.control(ctx, token.Versions, keys.EpochKey)
	if err != nil {
		return nil, err
	}
	layout, err := g.currentLayout(ctx)
	if err != nil {
		return nil, err
	}
	cmd.Epoch = new(keys.ParseEpoch(epoch))
	staged := &stagedPut{command: cmd, documents: docs, blobs: make([]content.Blob, len(docs)), layout: layout, history: history}
	var live []*wire.Version
	var blobs []content.Blob
	err = admission.Compute(ctx, requestBytes(ctx)/decodedPerPlanned, func(context.Context) error {
		for i, put := range cmd.Puts {
			if v := put.Version; v != nil && !v.Retracted {
				v.Content = rand.Uint64()
				staged.firstContent = cmp.Or(staged.firstContent, v.Content)
				staged.blobs[i] = g.seal(v, docs[i])
				live, blobs = append(live, v), append(blobs, staged.blobs[i])
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	shards, err := g.index.Stage(ctx, layout, history, *cmd.Epoch, blobs)
	if err != nil {
		return nil, err
	}
	for i, shard := range shards {
		live[i].Shard = uint32(shard)
	}
	return staged, nil
}

// RetractDocuments implements picketv1connect.DocumentServiceHandler.
func (g *gateway) RetractDocuments(ctx context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	if err := validate.RetractDocuments(req); err != nil {
		return nil, err
	}
	return restage(ctx, g, func(replanned bool) (*picketv1.RetractDocumentsResponse, error) {
		if replanned { // a document that has a part of a retracted file has changed
			return g.tryRetract(ctx, g.loading(), req)
		}
		return g.tryRetract(ctx, g.loadingSinceArrival(), req)
	})
}

func (g *gateway) tryRetract(
	ctx context.Context, service loading.Service, req *picketv1.RetractDocumentsRequest,
) (*picketv1.RetractDocumentsResponse, error) {
	parts, err := service.RetractionsOfParts(ctx, req)
	if err != nil {
		return nil, err
	}
	cmd, retractions := &wire.VersionCommand{Spare: req.Spare}, slices.Concat(req.Retractions, parts)
	var ids []string
	for i, r := range retractions {
		ids = append(ids, r.DocumentId)
		cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{
			Id: r.DocumentId, Chunks: r.Chunks, ExpectedVersion: r.ExpectedVersion, Implied: i >= len(req.Retractions), Inherited: r.Inherited,
		})
	}
	brief, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	notes := make(chan []*wire.VersionCommand_Note, 1)
	go func() { notes <- service.MarkRetracted(brief, ids, retractions) }()
	w, err := g.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	select {
	case cmd.Notes = <-notes:
	case <-time.After(2 * markPatience): // it is busy with a long document
	}
	w.command.Bulk = isBulkRestriction(cmd)
	var result wire.VersionResult
	saved, err := w.commit(ctx, cmd, &result)
	return &picketv1.RetractDocumentsResponse{Token: saved, OtherDocuments: result.OtherDocuments}, err
}

// SetExpiry implements picketv1connect.DocumentServiceHandler.
func (g *gateway) SetExpiry(ctx context.Context, req *picketv1.SetExpiryRequest) (*picketv1.SetExpiryResponse, error) {
	if err := validate.SetExpiry(req); err != nil {
		return nil, err
	}
	saved, err := g.writeVersions(ctx, req, &wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: req.DocumentIds, Expires: loading.Micros(req.ExpiresAt)}})
	return &picketv1.SetExpiryResponse{Token: saved}, err
}

func (g *gateway) writeVersions(ctx context.Context, req writeRequest, cmd *wire.VersionCommand) (string, error) {
	w, err := g.newWrite(ctx, token.Versions, req)
	if err != nil {
		return "", err
	}
	w.command.Bulk = isBulkRestriction(cmd)
	return w.commit(ctx, cmd, &wire.VersionResult{})
}

// isBulkRestriction reports whether retractions, expiries or withdrawals are so many that they give way to others.
func isBulkRestriction(cmd *wire.VersionCommand) bool {
	return len(cmd.Retracts)+len(cmd.Expire.GetIds())+len(cmd.Withdrawals) >= bulkRestrictions
}
