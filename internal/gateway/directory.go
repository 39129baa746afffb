package gateway

import (
	"cmp"
	"context"
	"net/http"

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
		serve.ServeHTTP(w, r)
	})
}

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
	_, err := d.g.writePermissions(ctx, req, &wire.RawWrite{Entries: records})
	return err
}
