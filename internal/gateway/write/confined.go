package write

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/confine"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// WasApplied reports whether this very request of the caller's has been applied, so that its repeat would change nothing.
func (svc *Service) WasApplied(ctx context.Context, request any) (bool, error) {
	req, ok := request.(writeRequest)
	if !ok || req.GetRequestId() == "" {
		return false, nil
	}
	cmd := &wire.Command{RequestId: req.GetRequestId(), Author: credential.Of(ctx).Name, Stamp: &wire.Point{}}
	w := &write{Service: svc, store: token.Versions, command: cmd}
	// A store refuses a record without a key, so only a receipt with the same fingerprint answers this with success.
	refused := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{}}}
	var body transport.Message = &wire.VersionCommand{Raw: refused}
	if _, ok := request.(*picketv1.WritePermissionsRequest); ok {
		w.store, body = token.Permissions, &wire.PermissionCommand{Raw: refused}
	}
	ctx, cancel := context.WithTimeout(ctx, lanes.WriteTimeout)
	defer cancel()
	used, err := w.hasReceipt(ctx)
	if !used {
		return false, err
	}
	if cmd.Fingerprint, err = fingerprint(req); err != nil {
		return false, err
	}
	if cmd.Body, err = body.MarshalVT(); err != nil {
		return false, err
	}
	if _, err = svc.Stores[w.store].Write(ctx, cmd); err != nil && (refusal.MayPass(err) || ctx.Err() != nil) {
		return false, err
	}
	return err == nil, nil
}

// bindToPremises keeps a write from changing what has left its key's folders since the request was checked.
func (w *write) bindToPremises(ctx context.Context, body transport.Message) error {
	premises := confine.PremisesOf(ctx)
	if len(premises) == 0 {
		return nil
	}
	if cmd, ok := body.(*wire.PermissionCommand); ok {
		found, err := w.Stores[w.store].Get(ctx, &wire.GetRequest{})
		if err != nil || found.GetPosition().ProtocolInForce() >= permissions.ConfinedProtocol {
			cmd.Premises = premises
			return err
		}
	}
	return premises.Confirm(ctx, w.View)
}
