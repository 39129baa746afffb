package write

import (
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

const (
	// lookUpTimeout is how long a restriction waits for the version store to say which of its documents exist.
	lookUpTimeout = time.Second
	// bulkRestrictions is the size from which even a request that only restricts gives way to others.
	bulkRestrictions = 1000
)

// WritePermissions implements picketv1connect.PermissionServiceHandler.
func (svc *Service) WritePermissions(
	ctx context.Context, req *picketv1.WritePermissionsRequest,
) (*picketv1.WritePermissionsResponse, error) {
	if err := validate.WritePermissions(req); err != nil {
		return nil, err
	}
	return svc.writePermissions(ctx, req, nil)
}

// writePermissions applies a valid request, and any records, as one step.
func (svc *Service) writePermissions(
	ctx context.Context, req *picketv1.WritePermissionsRequest, records *wire.RawWrite,
) (*picketv1.WritePermissionsResponse, error) {
	w, err := svc.newWrite(ctx, token.Permissions, req)
	if err != nil {
		return nil, err
	}
	w.command.Bulk, w.restricts = isBulk(req.Changes), slices.ContainsFunc(req.Changes, isRestriction)
	w.opensNothing = onlyCloses(req, credential.Of(ctx).Has(credential.Lift))
	cmd := &wire.PermissionCommand{MayLift: credential.Of(ctx).Has(credential.Lift), Raw: records}
	if protocol.InForce(wire.RulesProtocol) { // a replica of release 0.3.1 stops at this field
		cmd.PastTime = svc.Follower.Fencer.PastTime()
	}
	cmd.LacksConnect = protocol.InForce(wire.MendsProtocol) && keys.IsConnectorsSource(req.Source) && !credential.Of(ctx).Has(credential.Connect)
	if own := credential.Of(ctx).Confinement; own != nil {
		cmd.Confined, cmd.OwnPrefixes = true, own.Prefixes
	}
	cmd.KnownDocuments, cmd.DocumentsUnchecked = svc.knownDocuments(ctx, req, w.command.Stamp)
	if cmd.Request, err = req.MarshalVT(); err != nil {
		return nil, err
	}
	var result wire.PermissionResult
	saved, err := w.commit(ctx, cmd, &result)
	if refusal.ReasonOf(err) == refusal.Unknown {
		return nil, svc.suggestNames(ctx, req.Changes, err)
	} else if err != nil {
		return nil, err
	}
	resp := &picketv1.WritePermissionsResponse{Token: saved, Changed: result.Changed}
	return resp, resp.UnmarshalVT(result.Details)
}

// isBulk reports whether a request gives way to others. Restrictions get more room than grants.
func isBulk(changes []*picketv1.PermissionChange) bool {
	grants := 0
	for _, change := range changes {
		if !isRestriction(change) {
			grants++
		}
	}
	return grants >= bulkItems || len(changes) >= bulkRestrictions
}

// onlyCloses reports whether a request can open nothing, whatever the store holds. A level can, since it may be the laxer one.
func onlyCloses(req *picketv1.WritePermissionsRequest, mayLift bool) bool {
	keepsWalls := req.KeepWalls || !mayLift
	return !req.Lift && !req.Complete && !slices.ContainsFunc(req.Changes, func(c *picketv1.PermissionChange) bool {
		removed := c.GetRemove().GetRelation()
		return c.GetSuspend() == "" && c.GetAdd().GetRelation() != "blocked" && removed != "viewer" && (removed != "member" || !keepsWalls)
	})
}

func isRestriction(change *picketv1.PermissionChange) bool {
	return permissions.Restricted(change) != nil
}

// knownDocuments returns those that the request restricts and that have content.
// The permission store may never have heard of them, yet they are no misspellings.
func (svc *Service) knownDocuments(
	ctx context.Context, req *picketv1.WritePermissionsRequest, stamp *wire.Point,
) (known []string, unchecked bool) {
	if req.AllowUnknown {
		return nil, false
	}
	m, _ := svc.Follower.Mirror() // a revocation doesn't wait for one
	unsure := &wire.GetRequest{AtLeast: stamp.GetRevision()}
	for _, change := range req.Changes {
		for _, name := range permissions.Restricted(change) {
			if doc, ok := strings.CutPrefix(name, "doc:"); ok && m != nil && m.HasVersion(doc) {
				known = append(known, doc)
			} else if ok {
				unsure.Keys = append(unsure.Keys, keys.VersionKey(doc))
			}
		}
	}
	if len(unsure.Keys) == 0 || stamp == nil {
		return known, len(unsure.Keys) > 0
	}
	brief, cancel := context.WithTimeout(ctx, lookUpTimeout) // nor for the other store
	defer cancel()
	found, err := svc.Stores[token.Versions].Get(brief, unsure)
	for _, op := range found.GetOps() {
		known = append(known, string(keys.Name(op.Key)))
	}
	return known, err != nil
}

func (svc *Service) WriteCredential(ctx context.Context, req *picketv1.CreateKeyRequest, entry *wire.RawWrite_Entry) (string, error) {
	if req == nil {
		req = standInFor(ctx, 1)
	}
	w, err := svc.newWrite(ctx, token.Permissions, req)
	if err != nil {
		return "", err
	}
	w.restricts = true // it may revoke a key, and no flood may keep the operator from making one
	call, _ := connect.CallInfoForHandlerContext(ctx)
	w.opensNothing = call != nil && call.Spec().Procedure == picketv1connect.CredentialServiceRevokeKeyProcedure
	return w.commit(ctx, &wire.PermissionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{entry}}}, &wire.PermissionResult{})
}
