package write

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/store"
)

type idCheckKey struct{}

// AskOtherStore sends a write's two questions to the other store, for its stamp and about its request id.
// They then travel beside the fence of the write's own store, and not after it. The caller learns nothing of
// their answers until its credential has been confirmed. ctx must be from shareStamps.
func (svc *Service) AskOtherStore(ctx context.Context, call calls.Call, req any) context.Context {
	var other token.Store
	switch {
	case call.Is(calls.WritesPermissions):
		other = token.Versions
	case call.Is(calls.WritesVersions):
		other = token.Permissions
	default:
		return ctx
	}
	if id := req.(writeRequest).GetRequestId(); id != "" && len(id) <= validate.MaxID {
		ctx = context.WithValue(ctx, idCheckKey{}, svc.Stores[other].CheckID(credential.Of(ctx).Name, id))
	}
	svc.BeginStamp(ctx, other)
	svc.BeginStamp(ctx, other.Other()) // for the credential, or for the records that the write is planned from
	return ctx
}

// idCheck returns the check that askOtherStore began, or begins one.
func (w *write) idCheck(ctx context.Context) *store.IDCheck {
	if check, ok := ctx.Value(idCheckKey{}).(*store.IDCheck); ok {
		return check
	}
	return w.Stores[w.store.Other()].CheckID(w.command.Author, w.command.RequestId)
}
