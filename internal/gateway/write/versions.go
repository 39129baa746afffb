package write

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/embed"
)

const (
	// stagings is how often a put is planned and staged, when epochs close under it or other writes get in first.
	stagings = 5
	// markTimeout is how long a retraction waits for the text that it must mark. See markRetracted.
	markTimeout = 100 * time.Millisecond
)

// PutDocuments implements picketv1connect.DocumentServiceHandler. The content
// is durable before the record that names it is proposed, and is confirmed afterwards.
func (svc *Service) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	err := admission.Compute(ctx, 0, func(context.Context) error {
		for _, doc := range req.GetDocuments() {
			embed.DropStaleVectors(doc)
		}
		return validate.PutDocuments(req, svc.Space.Dimensions)
	})
	if err != nil {
		return nil, err
	}
	embedder, err := svc.newPutEmbedder(req)
	if err != nil {
		return nil, err
	}
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	w.command.Bulk = len(req.Documents) >= bulkItems
	if svc.Endpoint != nil { // after newWrite, which knows a repeat by what was sent
		if err := svc.loadingSinceArrival().DropStaleVectors(ctx, req.Documents); err != nil {
			return nil, err
		}
	}
	embedder.resume(ctx, req)
	moves := &mover{put: w, req: req}
	resp, err := restage(ctx, svc, func(replanned bool) (*picketv1.PutDocumentsResponse, error) {
		return svc.tryPut(ctx, moves, embedder, replanned)
	})
	embedder.leave(ctx, req, err)
	if err == nil {
		return resp, svc.repeatAwaited(ctx, req.Documents, resp.Token)
	}
	return resp, moves.explain(err)
}

// restage repeats a write that stages content, if its records changed or its epoch closed before it could commit.
func restage[Resp any](ctx context.Context, svc *Service, try func(replanned bool) (Resp, error)) (Resp, error) {
	replanned := false
	for attempt := 1; ; attempt++ {
		resp, err := try(replanned)
		switch reason := refusal.ReasonOf(err); {
		case attempt == stagings:
			return resp, err
		case reason == versions.Replan:
			replanned = true
		case reason == refusal.EpochClosed:
			_, _ = svc.Follower.Fence(ctx, token.Versions) // brings the new epoch, or the next attempt fails too
		default:
			return resp, err
		}
	}
}

func (svc *Service) tryPut(ctx context.Context, moves *mover, embedder *putEmbedder, replanned bool) (*picketv1.PutDocumentsResponse, error) {
	w, req := moves.put, moves.req
	if err := svc.refuseOverUnchecked(ctx, req.Documents); err != nil {
		return nil, err
	}
	plan, err := moves.plan(ctx, replanned)
	if err != nil {
		return nil, err
	}
	docs, err := embedder.withVectors(ctx, plan.Command, req.Documents)
	if err == nil {
		err = embedder.nameUnembedded(plan.Command, req)
	}
	if err != nil {
		return nil, err
	}
	if docs, err = svc.addCopies(ctx, w, plan.Command, docs, replanned); err != nil {
		return nil, err
	}
	saved, result, err := svc.stageAndCommit(ctx, w, plan.Command, docs)
	if err != nil {
		return nil, err
	}
	if err := svc.storeLostAgain(ctx, req, result.Versions); err != nil {
		return nil, err
	}
	if err := moves.noteStays(ctx, plan); err != nil {
		return nil, err
	}
	return plan.Response(saved, result)
}

// stageAndCommit returns a command's token and result, which has a number for each of its puts.
func (svc *Service) stageAndCommit(
	ctx context.Context, w *write, cmd *wire.VersionCommand, docs []*picketv1.Document,
) (saved string, result *wire.VersionResult, _ error) {
	result = &wire.VersionResult{}
	if len(cmd.Puts) == 0 {
		saved, err := w.commit(ctx, cmd, result)
		return saved, result, err
	}
	staged, err := svc.stage(ctx, cmd, docs)
	if err == nil {
		err = w.confirmKeeping(ctx)
	}
	if err != nil {
		return "", nil, err
	}
	if saved, err = w.commit(ctx, cmd, result); err != nil {
		return "", nil, err
	}
	noteCommitted(ctx, staged, w.committed)
	// A repeat may have planned more copies than the first request, whose result it gets.
	result.Versions = append(result.Versions, make([]uint64, max(0, len(cmd.Puts)-len(result.Versions)))...)
	return saved, result, svc.confirmCopies(ctx, staged, result)
}

// stage gives each of the command's live versions its content. The text that a load holds back is never stored.
func (svc *Service) stage(ctx context.Context, cmd *wire.VersionCommand, docs []*picketv1.Document) (*stagedPut, error) {
	// The epoch is read first: once it closes, no put can still be using an older placement.
	epoch, history, err := svc.Control(ctx, token.Versions, keys.EpochKey)
	if err != nil {
		return nil, err
	}
	layout, err := svc.CurrentLayout(ctx)
	if err != nil {
		return nil, err
	}
	cmd.Epoch = new(keys.ParseEpoch(epoch))
	staged := &stagedPut{command: cmd, documents: docs, blobs: make([]content.Blob, len(docs)), layout: layout, history: history}
	var live []*wire.Version
	var blobs []content.Blob
	err = admission.Compute(ctx, lanes.RequestBytes(ctx)/lanes.DecodedPerPlanned, func(context.Context) error {
		for i, put := range cmd.Puts {
			if v := put.Version; v != nil && !v.Retracted {
				v.Content = rand.Uint64()
				staged.firstContent = cmp.Or(staged.firstContent, v.Content)
				staged.blobs[i] = svc.seal(v, docs[i])
				live, blobs = append(live, v), append(blobs, staged.blobs[i])
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	shards, err := svc.Index.Stage(ctx, layout, history, *cmd.Epoch, blobs)
	if err != nil {
		return nil, err
	}
	for i, shard := range shards {
		live[i].Shard = uint32(shard)
	}
	return staged, nil
}

// RetractDocuments implements picketv1connect.DocumentServiceHandler.
func (svc *Service) RetractDocuments(ctx context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	if err := validate.RetractDocuments(req); err != nil {
		return nil, err
	}
	resp, err := restage(ctx, svc, func(replanned bool) (*picketv1.RetractDocumentsResponse, error) {
		if replanned { // a document that has a part of a retracted file has changed
			return svc.tryRetract(ctx, svc.Loading(), req)
		}
		return svc.tryRetract(ctx, svc.loadingSinceArrival(), req)
	})
	return resp, svc.noteIfAwaited(ctx, req, err)
}

func (svc *Service) tryRetract(
	ctx context.Context, service loading.Service, req *picketv1.RetractDocumentsRequest,
) (*picketv1.RetractDocumentsResponse, error) {
	cmd, retractions, err := service.PlanRetraction(ctx, req)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, r := range retractions {
		ids = append(ids, r.DocumentId)
	}
	brief, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	judged := make(chan verdicts, 1)
	go func() {
		notes, reindexed := service.Judge(brief, ids, retractions)
		judged <- verdicts{notes, reindexed}
	}()
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	var ready verdicts
	select {
	case ready = <-judged:
	case <-time.After(2 * markTimeout): // it is busy with a long document
	}
	cancel()
	cmd.Notes, _ = ready.split()
	leave, isAdmitted := svc.pacing.admitVerdicts(brief, credential.Of(ctx).Name, ready.costly, svc.homeOf(ctx))
	if isAdmitted { // or else the costly ones are left to markRetracted
		cmd.Notes = ready.notes
		defer func() { leave(w.committed) }()
	}
	w.command.Bulk = isBulkRestriction(cmd)
	var result wire.VersionResult
	saved, err := w.commit(ctx, cmd, &result)
	return &picketv1.RetractDocumentsResponse{Token: saved, OtherDocuments: result.OtherDocuments}, err
}

// SetExpiry implements picketv1connect.DocumentServiceHandler.
func (svc *Service) SetExpiry(ctx context.Context, req *picketv1.SetExpiryRequest) (*picketv1.SetExpiryResponse, error) {
	if err := validate.SetExpiry(req); err != nil {
		return nil, err
	}
	saved, err := svc.writeVersions(ctx, req, &wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: req.DocumentIds, Expires: loading.Micros(req.ExpiresAt)}})
	return &picketv1.SetExpiryResponse{Token: saved}, svc.noteIfAwaited(ctx, req, err)
}

func (svc *Service) writeVersions(ctx context.Context, req writeRequest, cmd *wire.VersionCommand) (string, error) {
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return "", err
	}
	w.command.Bulk = isBulkRestriction(cmd)
	return w.commit(ctx, cmd, &wire.VersionResult{})
}

// isBulkRestriction reports whether retractions, expiries or withdrawals are so many that they give way to others.
func isBulkRestriction(cmd *wire.VersionCommand) bool {
	return len(cmd.Retracts)+len(cmd.Expire.GetIds())+len(cmd.Withdrawals)+len(cmd.Rows) >= bulkRestrictions
}
