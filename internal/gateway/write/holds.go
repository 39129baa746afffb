package write

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// Hold implements picketv1connect.RetentionServiceHandler.
func (svc *Service) Hold(ctx context.Context, req *picketv1.HoldRequest) (*picketv1.HoldResponse, error) {
	if err := validate.Hold(req); err != nil {
		return nil, err
	}
	record := &wire.HoldRecord{Reason: req.Reason, Author: credential.Of(ctx).Name, Time: svc.Clock.Now().UnixMicro()}
	hold := &wire.VersionCommand_Retention{Id: req.DocumentId, Hold: record}
	saved, result, err := svc.writeWithCopies(ctx, req, &wire.VersionCommand{Retention: hold})
	return &picketv1.HoldResponse{Token: saved, PartlyErased: result.GetPartlyErased()}, svc.noteIfAwaited(ctx, req, err)
}

// ReleaseHold implements picketv1connect.RetentionServiceHandler.
func (svc *Service) ReleaseHold(ctx context.Context, req *picketv1.ReleaseHoldRequest) (*picketv1.ReleaseHoldResponse, error) {
	if err := validate.AboutDocument(req); err != nil {
		return nil, err
	}
	minute, err := svc.vouchedMinute(ctx)
	if err != nil {
		return nil, err
	}
	release := &wire.VersionCommand_Retention{Id: req.DocumentId, Reason: req.Reason, Minute: minute}
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	var result wire.VersionResult
	saved, err := w.commit(ctx, &wire.VersionCommand{Retention: release}, &result)
	return &picketv1.ReleaseHoldResponse{Token: saved, HadNone: result.HadNoHold}, err
}

// readRetention returns records of the version store, and the token of their revision.
func (svc *Service) readRetention(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, string, error) {
	found, err := loadBackend{svc}.Read(ctx, req)
	if err != nil {
		return nil, "", err
	}
	return found.Ops, loadBackend{svc}.Token(token.PointOf(found.Position.GetPoint())), nil
}

// ListKept implements picketv1connect.RetentionServiceHandler.
func (svc *Service) ListKept(ctx context.Context, req *picketv1.ListKeptRequest) (*picketv1.ListKeptResponse, error) {
	read, err := &wire.GetRequest{Prefixes: [][]byte{keys.HoldsPrefix}}, validate.Known(req)
	if id := req.DocumentId; id != "" {
		read = &wire.GetRequest{Keys: [][]byte{keys.Under(keys.HoldsPrefix, id)}, Prefixes: [][]byte{keys.KeptPrefix(id)}}
		err = cmp.Or(err, validate.ID("document_id", id))
	}
	if err != nil {
		return nil, err
	}
	ops, at, err := svc.readRetention(ctx, read)
	resp := &picketv1.ListKeptResponse{Token: at}
	for _, op := range ops {
		if !slices.Equal(op.Key[:len(keys.HoldsPrefix)], keys.HoldsPrefix) {
			resp.Versions = append(resp.Versions, keys.KeptNumber(op.Key))
			continue
		}
		var records wire.HoldRecords
		err = cmp.Or(err, records.UnmarshalVT(op.Value))
		for _, hold := range records.Holds {
			resp.Holds = append(resp.Holds, &picketv1.LegalHold{
				DocumentId: string(op.Key[len(keys.HoldsPrefix):]),
				Reason:     hold.Reason, Author: hold.Author, Time: view.Timestamp(hold.Time),
			})
		}
	}
	return resp, err
}

// ReadKept implements picketv1connect.RetentionServiceHandler.
func (svc *Service) ReadKept(ctx context.Context, req *picketv1.ReadKeptRequest) (*picketv1.ReadKeptResponse, error) {
	if err := cmp.Or(validate.Known(req), validate.ID("document_id", req.DocumentId)); err != nil {
		return nil, err
	}
	ops, at, err := svc.readRetention(ctx, &wire.GetRequest{Keys: [][]byte{keys.KeptKey(req.DocumentId, req.Version)}})
	if err = cmp.Or(err, svc.Gate.Serving(ctx)); err != nil { // a store that is held may have lost a purge
		return nil, err
	}
	var kept wire.KeptVersion
	notKept := refusal.New(connect.CodeNotFound, refusal.Unknown, "version %d of %q is not kept", req.Version, req.DocumentId)
	if len(ops) == 0 || kept.UnmarshalVT(ops[0].Value) != nil {
		return nil, notKept
	}
	stored, err := svc.Gate.Export(ctx, svc.Stores[token.Versions], []string{kept.Copy}, true)
	if err != nil || stored.Record(kept.Copy) == nil {
		return nil, cmp.Or[error](err, notKept)
	}
	doc, err := stored.KeptCopy(ctx, kept.Copy, svc.FetchContent)
	if err != nil {
		return nil, err
	}
	if doc == nil {
		return nil, refusal.New(connect.CodeNotFound, refusal.Unknown,
			"version %d of %q should be kept, but is lost: only an earlier backup may have it", req.Version, req.DocumentId)
	}
	doc.Id = req.DocumentId
	return &picketv1.ReadKeptResponse{Document: doc, Version: req.Version, Token: at}, nil
}
