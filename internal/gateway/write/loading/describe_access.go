package loading

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// provisionalSource is the source of the restrictions that open questions have added.
const provisionalSource = "review"

// DescribeAccess tells of permissions only a caller that may list them. It tells of holds only one that may place or
// list them, and never a hold's name. It leaves the hidden store unread, so that not even its time tells anything.
func (s Service) DescribeAccess(ctx context.Context, req *picketv1.DescribeAccessRequest) (*picketv1.DescribeAccessResponse, error) {
	if err := validate.DescribeAccess(req); err != nil {
		return nil, err
	}
	isAuditor := s.Backend.HasScope(ctx, credential.Audit)
	resp := &picketv1.DescribeAccessResponse{
		PermissionsHidden: !isAuditor && !s.Backend.HasScope(ctx, credential.Permissions),
		HoldsHidden:       req.GetPermissionsOnly() || !isAuditor && !s.Backend.HasScope(ctx, credential.Documents),
	}
	objects := map[string]*picketv1.ObjectAccess{}
	for unread := req.GetObjects(); len(unread) > 0; {
		first := len(resp.Objects)
		for _, name := range unread {
			if objects[name] == nil && name != "" {
				objects[name] = &picketv1.ObjectAccess{Object: name}
				resp.Objects = append(resp.Objects, objects[name])
			}
		}
		level := resp.Objects[first:]
		if resp.PermissionsHidden || len(level) == 0 {
			break
		}
		if err := s.readRules(ctx, level, objects); err != nil {
			return nil, err
		}
		unread = nil
		for _, object := range level {
			unread = append(unread, object.GetParent())
		}
	}
	if resp.HoldsHidden {
		return resp, nil
	}
	return resp, s.readHolds(ctx, req.GetObjects(), objects)
}

// readRules fills in the facts and pins of some of the objects.
func (s Service) readRules(ctx context.Context, some []*picketv1.ObjectAccess, objects map[string]*picketv1.ObjectAccess) error {
	req := &wire.GetRequest{}
	for _, object := range some {
		prefix := keys.FactPrefix(object.GetObject())
		req.Prefixes = append(req.Prefixes, prefix, keys.PinKey(prefix))
	}
	slices.SortFunc(req.Prefixes, bytes.Compare) // which also puts every fact before the pins
	found, err := s.Backend.ReadPermissions(ctx, req)
	if err != nil {
		return err
	}
	for _, op := range found.GetOps() {
		if keys.BucketOf(op.GetKey()) == keys.Pinned {
			err = addPin(objects, op)
		} else {
			err = addFact(objects, op)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func addFact(objects map[string]*picketv1.ObjectAccess, op *wire.Op) error {
	fact, err := keys.ParseFact(op.GetKey(), op.GetValue())
	if err != nil {
		return err
	}
	object := objects[fact.Name()]
	if fact.Restricts() && slices.Contains(strings.Split(fact.Sources(), ","), provisionalSource) {
		object.Provisional = true
	}
	switch fact.Relation {
	case keys.Viewer:
		object.Viewers = append(object.Viewers, string(fact.Target))
	case keys.Blocked:
		object.Blocked = append(object.Blocked, string(fact.Target))
	case keys.Level:
		object.Level = uint32(fact.Level())
	case keys.Parent:
		object.Parent, object.WallsOnlyParent = "folder:"+string(fact.Target), fact.WallsOnly
		object.ParentChosen = fact.Sources() != keys.FolderSource
	case keys.Requires, keys.NoInherit, keys.ViewerEnd:
		object.Limits = append(object.Limits, fact.DescribeLimit())
	case keys.MemberOf, keys.MemberEnd, keys.Suspended: // only principals have these
	}
	return nil
}

// addPin notes a revocation that still stands. It must come after the object's facts.
func addPin(objects map[string]*picketv1.ObjectAccess, op *wire.Op) error {
	fact, err := keys.ParseFact(keys.Name(op.GetKey()), nil)
	if err != nil {
		return err
	}
	var pin wire.PermissionPin
	if err := pin.UnmarshalVT(op.GetValue()); err != nil {
		return fmt.Errorf("a pin of %q: %w", fact.Name(), err)
	}
	switch object := objects[fact.Name()]; {
	case !pin.GetClosed():
	case fact.Relation == keys.Parent:
		object.CutOff = object.GetParent() == "" || object.GetWallsOnlyParent()
	case fact.Relation == keys.Viewer:
		if _, isBack := slices.BinarySearch(object.GetViewers(), string(fact.Target)); !isBack {
			object.RevokedViewers = append(object.RevokedViewers, string(fact.Target))
		}
	}
	return nil
}

func (s Service) readHolds(ctx context.Context, names []string, objects map[string]*picketv1.ObjectAccess) error {
	var ids []string
	for _, name := range names {
		if id, isDocument := strings.CutPrefix(name, "doc:"); isDocument && !keys.IsCopy(id) {
			ids = append(ids, id)
		}
	}
	found, err := s.readDocuments(ctx, ids)
	for id, v := range found.of {
		objects["doc:"+id].OnHold = v.GetHeld()
	}
	return err
}
