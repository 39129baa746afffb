package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/scim"
	"larkmoor.example/picket/internal/wire"
)

// directory serves SCIM, after the checks that the API's interceptors make of any write.
func (g *gateway) directory() http.Handler {
	serve := scim.Handler(directoryStore{g}, g.Node.URL)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := g.confirmCaller(r.Context(), credential.SCIMPath)
		if secrets := g.recentSecrets(r.Context()); err == nil && secrets.foreign {
			err = secrets.refusal()
		}
		if err != nil {
			scim.Refuse(w, r, err)
			return
		}
		serve.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), lastStepKey{}, &token.Point{})))
	})
}

// lastStepKey is for the point of a request's latest step that saved its user or group. The store would have refused
// that step if another request had changed the record since the basis, so the next step may take it as its basis.
// With the first one, a request would be late for its own steps.
type lastStepKey struct{}

// directoryStore implements scim.Store.
type directoryStore struct{ g *gateway }

func (d directoryStore) Read(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, error) {
	return d.g.getLatest(ctx, token.Permissions, req)
}

func (d directoryStore) Spellings(ctx context.Context, name string, mayWait bool) ([]string, error) {
	m, err := d.g.follower.Mirror()
	if err != nil {
		return nil, err
	}
	if mayWait {
		err = d.g.serving(ctx) // so that the mirror has the names of the latest writes
	}
	return m.Spellings(ctx, name), cmp.Or(err, ctx.Err())
}

// BeginListing takes a turn among the API's listings, so that a flood of them holds up no revocation.
func (d directoryStore) BeginListing(ctx context.Context) error {
	return ticketOf(ctx).BeginIn(ctx, d.g.lanes.reports, reportCost)
}

func (d directoryStore) Write(
	ctx context.Context, changes []*picketv1.PermissionChange, records []*wire.RawWrite_Entry,
) error {
	req := &picketv1.WritePermissionsRequest{Changes: changes, Source: scim.Source, AllowUnknown: true}
	lastStep, arrived := ctx.Value(lastStepKey{}).(*token.Point), ctx.Value(arrivalKey{}).(arrival)
	if *lastStep != (token.Point{}) {
		arrived.before.pair[token.Permissions] = *lastStep
	}
	resp, err := d.g.writePermissions(context.WithValue(ctx, arrivalKey{}, arrived), req, &wire.RawWrite{Entries: records})
	onlyRemoves := len(changes) > 0 && !slices.ContainsFunc(changes, func(c *picketv1.PermissionChange) bool { return c.GetRemove() == nil })
	if err != nil || onlyRemoves { // such a step leaves the group's record alone
		return err
	}
	if saved, err := d.g.tokens.Decode(resp.Token); err == nil {
		*lastStep = saved.Pair[token.Permissions]
	}
	return nil
}
