package write

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/validate"
)

// patchProtocol is the first in which the version store and the gateways know a patch from a put.
const patchProtocol = 6

// PatchDocuments implements picketv1connect.DocumentServiceHandler. Content is sealed with its metadata, so it is stored anew.
func (svc *Service) PatchDocuments(ctx context.Context, req *picketv1.PatchDocumentsRequest) (*picketv1.PatchDocumentsResponse, error) {
	if err := cmp.Or(validate.PatchDocuments(req), protocol.Require(patchProtocol, "patches")); err != nil {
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
	cmd, docs, err := svc.Loading().PlanPatch(ctx, req, lanes.Charge)
	if err != nil {
		return nil, err
	}
	if err := svc.refuseOverUnchecked(ctx, docs); err != nil {
		return nil, err
	}
	if docs, err = svc.addCopies(ctx, cmd, docs, replanned); err != nil {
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
