package write

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
)

// WasApplied reports whether this very request of the caller's has been applied, so that its repeat would change nothing.
func (svc *Service) WasApplied(ctx context.Context, request any) (bool, error) {
	req, ok := request.(writeRequest)
	if !ok || req.GetRequestId() == "" {
		return false, nil
	}
	// No store can read this body, so only a receipt with the same fingerprint answers it with success.
	cmd := &wire.Command{RequestId: req.GetRequestId(), Author: credential.Of(ctx).Name, Stamp: &wire.Point{}, Body: []byte{0xff}}
	w := &write{Service: svc, store: token.Versions, command: cmd}
	if _, ok := request.(*picketv1.WritePermissionsRequest); ok {
		w.store = token.Permissions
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
	if _, err = svc.Stores[w.store].Write(ctx, cmd); err != nil && (refusal.MayPass(err) || ctx.Err() != nil) {
		return false, err
	}
	return err == nil, nil
}
