package write

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/adapters/scim"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
)

// Directory serves SCIM to a caller whose credential has been confirmed.
func (svc *Service) Directory() http.Handler {
	serve := scim.Handler(directoryStore{svc}, svc.Node.URL)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serve.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), stepsKey{}, new([]uint64))))
	})
}

// stepsKey is for the revisions of a request's steps so far. Every step keeps the basis of the request's arrival.
type stepsKey struct{}

// directoryStore implements scim.Store.
type directoryStore struct{ svc *Service }

func (d directoryStore) Read(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, error) {
	return d.svc.GetLatest(ctx, token.Permissions, req)
}

func (d directoryStore) Spellings(ctx context.Context, name string, mayWait bool) ([]string, error) {
	m, err := d.svc.Follower.Mirror()
	if err != nil {
		return nil, err
	}
	if mayWait {
		err = d.svc.Gate.Serving(gate.ForSelecting(ctx)) // so that the mirror has the names of the latest writes, also on hold
	}
	return m.Spellings(ctx, name), cmp.Or(err, ctx.Err())
}

// BeginListing takes a turn among the API's listings, so that a flood of them holds up no revocation.
func (d directoryStore) BeginListing(ctx context.Context) error {
	return lanes.TicketOf(ctx).BeginIn(ctx, d.svc.Lanes.Reports, lanes.ReportCost)
}

func (d directoryStore) Write(
	ctx context.Context, changes []*picketv1.PermissionChange, records []*wire.RawWrite_Entry,
) error {
	req := &picketv1.WritePermissionsRequest{Changes: changes, Source: scim.Source, AllowUnknown: true}
	steps, arrived := ctx.Value(stepsKey{}).(*[]uint64), ctx.Value(arrivalKey{}).(arrival)
	arrived.steps = *steps
	arrived.onlyRecords = !slices.ContainsFunc(changes, func(c *picketv1.PermissionChange) bool { return c.GetSuspend() == "" })
	resp, err := d.svc.writePermissions(context.WithValue(ctx, arrivalKey{}, arrived), req, &wire.RawWrite{Entries: records})
	// A later step opens nothing that a removal has closed, and there may be a removal for each member.
	if err != nil || !slices.ContainsFunc(records, func(e *wire.RawWrite_Entry) bool { return !e.OpensNothing }) {
		return err
	}
	saved, err := d.svc.Tokens.Decode(resp.Token)
	if err == nil {
		*steps = append(*steps, saved.Pair[token.Permissions].Revision)
	}
	return nil
}
