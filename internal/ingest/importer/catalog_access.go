package importer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// chains is the rules of some objects, and of all that is above them in the cluster or on disk.
type chains struct {
	rules    map[string]*picketv1.ObjectAccess
	parentOf func(id string) string
	isHidden bool
}

func (c catalog) Access(ctx context.Context, objects []string, parentOf func(id string) string) (map[string]tree.Access, error) {
	all := chains{rules: map[string]*picketv1.ObjectAccess{}, parentOf: parentOf}
	for unread := objects; len(unread) > 0 && !all.isHidden; {
		found, err := c.readRules(ctx, &all, unread)
		if err != nil {
			return nil, err
		}
		unread = nil
		for _, object := range found {
			if above := all.above(object); above != "" && all.rules[above] == nil {
				unread = append(unread, above)
			}
		}
	}
	access := make(map[string]tree.Access, len(objects))
	for _, object := range objects {
		access[object] = all.accessOf(object)
	}
	return access, nil
}

// readRules adds some objects and their folders to the chains, and returns them.
func (c catalog) readRules(ctx context.Context, all *chains, objects []string) (found []*picketv1.ObjectAccess, _ error) {
	var valid []string
	for _, object := range slices.Compact(slices.Sorted(slices.Values(objects))) {
		if _, id, _ := strings.Cut(object, ":"); validate.ID("id", id) == nil {
			valid = append(valid, object)
		} else { // it can have no rule of its own
			found = append(found, &picketv1.ObjectAccess{Object: object})
		}
	}
	for some := range slices.Chunk(valid, batchItems) {
		resp, err := patiently(ctx, c.cluster.DescribeAccess, &picketv1.DescribeAccessRequest{Objects: some})
		if err != nil {
			return nil, err
		}
		found, all.isHidden = append(found, resp.GetObjects()...), all.isHidden || resp.GetPermissionsHidden()
	}
	for _, object := range found {
		all.rules[object.GetObject()] = object
	}
	return found, nil
}

// above returns an object's parent, or else the folder that its path would give it.
func (c chains) above(object *picketv1.ObjectAccess) string {
	if object.GetParent() != "" || c.parentOf == nil {
		return object.GetParent()
	}
	_, id, _ := strings.Cut(object.GetObject(), ":")
	if folder := c.parentOf(id); folder != "" {
		return "folder:" + folder
	}
	return ""
}

func (c chains) accessOf(name string) tree.Access {
	a := tree.Access{Held: c.rules[name].GetOnHold(), Hidden: c.isHidden}
	if c.isHidden {
		return a
	}
	// Parents and paths together may form a cycle, though neither can alone.
	for seen, grants := map[string]bool{}, true; name != "" && !seen[name]; {
		object := c.rules[name]
		seen[name], name = true, c.above(object)
		share := keys.ShareOf(object.GetObject())
		restrict := func(relation keys.Relation, group, wall string) {
			if !keys.IsGate(share, relation, group) {
				a.Walls = append(a.Walls, wall)
			} else if meaning := keys.GateMeaning(relation, group); meaning != "" {
				a.Gates = append(a.Gates, meaning)
			}
		}
		a.Level = max(a.Level, object.GetLevel())
		for _, subject := range object.GetBlocked() {
			restrict(keys.Blocked, subject, subject)
		}
		for _, limit := range object.GetLimits() {
			restrict(keys.Requires, strings.TrimPrefix(limit, "requires "), asWall(limit, object.GetObject()))
		}
		if grants {
			viewers, anyEnds := viewersWithEnds(object)
			if i := slices.Index(viewers, keys.ConnectGroupPrefix+share); i >= 0 {
				viewers[i] = keys.ConnectGroupPrefix
			}
			a.Viewers, a.Excludes = append(a.Viewers, viewers...), a.Excludes || anyEnds || len(object.GetRevokedViewers()) > 0
		}
		a.Unplaced = a.Unplaced || object.GetParent() == "" && name != "" && !object.GetCutOff()
		if object.GetCutOff() || object.GetParentChosen() || len(object.GetRevokedViewers()) > 0 {
			a.Pinned = append(a.Pinned, object.GetObject())
		}
		a.Provisional = a.Provisional || object.GetProvisional()
		grants = grants && !object.GetWallsOnlyParent() && !object.GetCutOff() && !slices.Contains(object.GetLimits(), keys.NoInheritance)
	}
	slices.Sort(a.Walls)
	slices.Sort(a.Viewers)
	a.Gates = slices.Compact(slices.Sorted(slices.Values(a.Gates)))
	a.Walls, a.Viewers = slices.Compact(a.Walls), slices.Compact(a.Viewers)
	return a
}

// viewersWithEnds returns an object's own viewers as tree.Access has them, and whether it has any end.
func viewersWithEnds(object *picketv1.ObjectAccess) (viewers []string, anyEnds bool) {
	ends := map[string]string{}
	for _, limit := range object.GetLimits() {
		if at := strings.LastIndex(limit, " until "); at >= 0 {
			ends[limit[:at]] = limit
		}
	}
	for _, viewer := range object.GetViewers() {
		viewers = append(viewers, cmp.Or(ends[viewer], viewer))
	}
	return viewers, len(ends) > 0
}

// asWall returns what stands for a limit among a file's walls. Two objects that don't inherit keep out different viewers.
func asWall(limit, object string) string {
	if limit == keys.NoInheritance {
		return limit + " at " + object
	}
	return limit
}
