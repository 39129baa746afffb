package write

import (
	"cmp"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/keys"
)

// carryRestrictions gives the new ids of a put's moves what closed their old ones, as an import without rows does.
// It comes before the put, which records the moves as applied, so that no later load makes up for it.
func (svc *Service) carryRestrictions(ctx context.Context, put *write, req *picketv1.PutDocumentsRequest, plan *loading.Plan) error {
	writes, err := svc.Loading().Copies(ctx, req, plan)
	if err != nil {
		return err
	}
	var last string // each write is based on the one before, which would otherwise make it seem late
	send := func(changes []*picketv1.PermissionChange) error {
		resp, err := svc.WritePermissions(ctx, &picketv1.WritePermissionsRequest{
			Changes: changes, Source: cmp.Or(req.Load.Source, keys.DefaultSource), AllowUnknown: true, KeepPins: true, BasedOn: last,
		})
		if err != nil {
			return err
		}
		last = resp.Token
		// No snapshot may have the text without its restrictions, so the put's stamp must not be older than they are.
		copied, err := (&write{Service: svc, store: put.store.Other()}).basedOn(resp.Token)
		put.command.Stamp = copied.Wire()
		return err
	}
	for _, changes := range writes {
		if err := refusal.InHalves(changes, send); err != nil {
			return err
		}
	}
	return nil
}
