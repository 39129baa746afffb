package export

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/validate"
)

// ListPermissions returns one page of the permission store.
func (s *Service) ListPermissions(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	p, err := s.readPage(ctx, token.Permissions, record.Principals, req.GetPageToken())
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListPermissionsResponse{NextPageToken: p.next, Token: p.token}
	for _, op := range p.ops {
		fact, err := record.ParseFact(op.GetKey(), op.GetValue())
		if err != nil {
			return nil, err
		}
		resp.Permissions = append(resp.Permissions, changeOf(fact))
	}
	return resp, nil
}

// changeOf returns the change that stores a fact.
func changeOf(f record.Fact) *picketv1.PermissionChange {
	owner, target := string(f.Owner), string(f.Target)
	switch {
	case f.Bucket == record.Folders:
		owner = "folder:" + owner
	case f.Bucket != record.Principals:
		owner = "doc:" + owner
	}
	add := func(object, relation, subject string) *picketv1.PermissionChange {
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}}}
	}
	switch f.Relation {
	case record.MemberOf:
		return add(target, "member", owner)
	case record.Viewer:
		return add(owner, "viewer", target)
	case record.Blocked:
		return add(owner, "blocked", target)
	case record.Parent:
		return add(owner, "parent", "folder:"+target)
	case record.Level:
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: owner, Level: new(uint32(f.Level()))}}}
	}
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: owner}}
}
