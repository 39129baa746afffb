package confine

import (
	"bytes"
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// firstOutside returns the position in e.changed of something that lies in none of the key's folders, or -1.
func firstOutside(ctx context.Context, to *picketv1.Confinement, e effects, cluster *view.View) (int, error) {
	parents, err := readParents(ctx, e.changed, cluster)
	if err != nil {
		return 0, err
	}
	var unused map[string]bool
	if e.mayBeNew {
		mayTake := prefixesOfNewIDs(to)
		unfiled := slices.DeleteFunc(slices.Clone(e.changed), func(object string) bool {
			return parents[object] != "" || !hasPrefix(object, mayTake) || isOneOf(object, to.Folders)
		})
		if unused, err = readUnused(ctx, unfiled, cluster); err != nil {
			return 0, err
		}
	}
	for object := range unused {
		parents[object] = e.parents[object]
	}
	inside := map[string]bool{"": false}
	var isInside func(string) bool
	isInside = func(object string) bool {
		if _, known := inside[object]; !known {
			inside[object] = false // the request may have a cycle
			inside[object] = isOneOf(object, to.Folders) || isInside(parents[object])
		}
		return inside[object]
	}
	return slices.IndexFunc(e.changed, func(object string) bool { return !isInside(object) && (!unused[object] || e.filed[object]) }), nil
}

// prefixesOfNewIDs bounds the unused ids that a key of folders may name. If it could grant or file any, the document
// that another feed later puts under that id would be served to this key's readers.
func prefixesOfNewIDs(to *picketv1.Confinement) []string {
	prefixes := slices.Clone(to.Prefixes)
	for _, folder := range to.Folders {
		prefixes = append(prefixes, folder+"/")
	}
	return prefixes
}

func isOneOf(object string, folders []string) bool {
	id, isFolder := strings.CutPrefix(object, "folder:")
	return isFolder && slices.Contains(folders, id)
}

// readParents returns the parent, or "", of each object and of every folder above it. One that brings only walls counts too.
func readParents(ctx context.Context, objects []string, cluster *view.View) (map[string]string, error) {
	parents := map[string]string{}
	for len(objects) > 0 {
		req := &wire.GetRequest{}
		for _, object := range objects {
			if _, asked := parents[object]; !asked && isFileable(object) {
				parents[object], req.Keys = "", append(req.Keys, keys.FactKey(object, keys.Parent, ""))
			}
		}
		found, err := cluster.GetLatest(ctx, token.Permissions, req)
		if err != nil {
			return nil, err
		}
		objects = nil
		for _, op := range found {
			fact, err := keys.ParseFact(op.Key, op.Value)
			if err != nil {
				return nil, err
			}
			parent := "folder:" + string(fact.Target)
			parents[fact.Name()], objects = parent, append(objects, parent)
		}
	}
	return parents, nil
}

// readUnused returns those of some unfiled objects that have no version, nothing in them and no viewer.
// Restrictions don't count, since a load writes those of a new document or folder before it files that.
func readUnused(ctx context.Context, objects []string, cluster *view.View) (map[string]bool, error) {
	unused, rules, versions := map[string]bool{}, &wire.GetRequest{}, &wire.GetRequest{}
	var folders []string
	for _, object := range slices.Compact(slices.Sorted(slices.Values(objects))) {
		unused[object], rules.Prefixes = true, append(rules.Prefixes, keys.FactKey(object, keys.Viewer, ""))
		if kind, id, _ := strings.Cut(object, ":"); kind == "doc" {
			versions.Keys = append(versions.Keys, keys.VersionKey(id))
		} else {
			folders = append(folders, id)
		}
	}
	slices.SortFunc(rules.Prefixes, bytes.Compare)
	found, err := cluster.GetLatest(ctx, token.Permissions, rules)
	if err != nil {
		return nil, err
	}
	for _, op := range found {
		fact, err := keys.ParseFact(op.Key, op.Value)
		if err != nil {
			return nil, err
		}
		delete(unused, fact.Name())
	}
	found, err = cluster.GetLatest(ctx, token.Versions, versions)
	for _, op := range found {
		delete(unused, "doc:"+string(keys.Name(op.Key)))
	}
	if err != nil || len(folders) == 0 {
		return unused, err
	}
	return unused, cluster.Gate.BeginProbe().At(ctx, func(snap *gate.Snapshot) {
		for _, id := range folders {
			if snap.IsOccupied(id) {
				delete(unused, "folder:"+id)
			}
		}
	})
}
