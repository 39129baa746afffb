package gateway

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/confine"
	"larkmoor.example/picket/internal/gateway/credential"
)

// serveConfined serves a confined key's request, unless that would change something outside.
func (g *gateway) serveConfined(ctx context.Context, req connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	who := credential.Of(ctx)
	premises, err := confine.Check(ctx, who, req.Any(), g.View)
	if connect.CodeOf(err) == connect.CodePermissionDenied && len(who.Confinement.Folders) > 0 {
		// What the request names may have left the folders since it was applied, even by the request itself.
		if applied, unknown := g.writes.WasApplied(ctx, req.Any()); !applied {
			return nil, cmp.Or(unknown, err)
		}
	} else if err != nil {
		return nil, err
	}
	resp, err := next(premises.Into(ctx), req)
	if err != nil {
		return nil, err
	}
	switch told := resp.Any().(type) {
	case *picketv1.DescribeAccessResponse:
		err = confine.MarkOutside(ctx, who.Confinement, told.Objects, !isPermissionsOnly(req), g.View)
	case *picketv1.DescribeDocumentsResponse:
		err = confine.WithholdFingerprints(ctx, who.Confinement, told.Documents, g.View)
	}
	return resp, err
}
