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
	saved, err := svc.copyRestrictions(ctx, cmp.Or(req.GetLoad().GetSource(), keys.DefaultSource), plan.Copies())
	if saved == "" || err != nil {
		return err
	}
	// No snapshot may have the text without its restrictions, so the put's stamp must not be older than they are.
	copied, err := (&write{Service: svc, store: put.store.Other()}).basedOn(saved)
	put.command.Stamp = copied.Wire()
	return err
}

// noteStays follows a put, and tells the permission store of the ids that it keeps in service after their moves.
func (svc *Service) noteStays(ctx context.Context, req *picketv1.PutDocumentsRequest, plan *loading.Plan) error {
	writes, err := svc.Loading().Stays(ctx, plan)
	if err == nil {
		_, err = svc.copyRestrictions(ctx, cmp.Or(req.GetLoad().GetSource(), keys.DefaultSource), writes)
	}
	if err == nil || len(plan.Copies()) == 0 { // a line that is only repeated doesn't depend on that store
		return nil
	}
	return refusal.Unavailable(refusal.CatchingUp, "the documents are stored, but the permission store has yet to learn "+
		"which ids stay in service: send the request again (%s)", refusal.Message(err))
}

// copyRestrictions returns the token of the last of some writes, if there is one.
func (svc *Service) copyRestrictions(ctx context.Context, source string, writes [][]*picketv1.PermissionChange) (last string, _ error) {
	send := func(changes []*picketv1.PermissionChange) error {
		resp, err := svc.WritePermissions(ctx, &picketv1.WritePermissionsRequest{
			Changes: changes, Source: source, AllowUnknown: true, KeepPins: true,
			BasedOn: last, // the write before would otherwise make this one seem late
		})
		if err == nil {
			last = resp.Token
		}
		return err
	}
	for _, changes := range writes {
		if err := refusal.InHalves(changes, send); err != nil {
			return "", err
		}
	}
	return last, nil
}
