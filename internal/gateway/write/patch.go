package write

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// PatchDocuments implements picketv1connect.DocumentServiceHandler. Content is sealed with its metadata, so it is stored anew.
func (svc *Service) PatchDocuments(ctx context.Context, req *picketv1.PatchDocumentsRequest) (*picketv1.PatchDocumentsResponse, error) {
	if err := validate.PatchDocuments(req); err != nil {
		return nil, err
	}
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	w.command.Bulk = len(req.Patches) >= bulkItems
	return restage(ctx, svc, func(replanned bool) (*picketv1.PatchDocumentsResponse, error) {
		return svc.tryPatch(ctx, w, req, replanned)
	})
}

func (svc *Service) tryPatch(
	ctx context.Context, w *write, req *picketv1.PatchDocumentsRequest, replanned bool,
) (*picketv1.PatchDocumentsResponse, error) {
	cmd, docs, err := svc.planPatch(ctx, w, req, replanned)
	if err != nil && req.RequestId != "" {
		// What the documents are like now is no reason to refuse a repeat. The store answers that from its receipt.
		if isRepeat, unknown := w.hasReceipt(ctx); isRepeat || unknown != nil {
			cmd, docs, err = repeatOf(req, err), make([]*picketv1.Document, len(req.Patches)), unknown
		}
	}
	if err != nil {
		return nil, err
	}
	saved, result, err := svc.stageAndCommit(ctx, w, cmd, docs)
	switch {
	case err != nil:
		return nil, err
	case result.Refusal != "":
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s; nothing was done", result.Refusal)
	}
	return &picketv1.PatchDocumentsResponse{Token: saved, Versions: result.Versions[:len(req.Patches)]}, nil
}

func (svc *Service) planPatch(
	ctx context.Context, w *write, req *picketv1.PatchDocumentsRequest, replanned bool,
) (*wire.VersionCommand, []*picketv1.Document, error) {
	cmd, docs, err := svc.Loading().PlanPatch(ctx, req, lanes.Charge)
	if err != nil {
		return nil, nil, err
	}
	if err := svc.refuseOverUnchecked(ctx, docs); err != nil {
		return nil, nil, err
	}
	docs, err = svc.addCopies(ctx, w, cmd, docs, replanned)
	return cmd, docs, err
}

// repeatOf returns a command that changes nothing, and is refused if the receipt has gone by the time that it arrives.
func repeatOf(req *picketv1.PatchDocumentsRequest, refused error) *wire.VersionCommand {
	cmd := &wire.VersionCommand{Refusal: refusal.Message(refused)}
	for _, patch := range req.Patches {
		cmd.Puts = append(cmd.Puts, &wire.VersionCommand_Put{Id: patch.DocumentId, Patch: true})
	}
	return cmd
}

func isPatch(cmd *wire.VersionCommand) bool {
	return slices.ContainsFunc(cmd.GetPuts(), (*wire.VersionCommand_Put).GetPatch)
}
