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

// findOutside returns those of e.changed that lie in none of the key's folders.
func findOutside(ctx context.Context, to *picketv1.Confinement, e effects, cluster *view.View) ([]string, Premises, error) {
	f, err := readFiling(ctx, to, e.changed, cluster)
	if err != nil {
		return nil, nil, err
	}
	parents := f.parents
	var unused map[string]bool
	if e.mayBeNew {
		unfiled := slices.DeleteFunc(slices.Clone(e.changed), func(object string) bool {
			return parents[object] != "" || f.takenOut[object] || !keys.IsNamedAsOwn(to, object) || isOneOf(object, to.Folders)
		})
		if unused, err = readUnused(ctx, unfiled, to.Source, cluster); err != nil {
			return nil, nil, err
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
			inside[object] = isOneOf(object, to.Folders) || f.takenOut[object] || !f.lent[object] && isInside(parents[object])
		}
		return inside[object]
	}
	mayChange := func(object string) bool { return isInside(object) || unused[object] && !e.filed[object] }
	return slices.DeleteFunc(slices.Clone(e.changed), mayChange), f.premises, nil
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

// A filing says where some objects lie, and every folder above them.
type filing struct {
	// parents has "" for an object without one.
	parents map[string]string
	// lent has the objects whose parent only lends them its walls, on somebody else's word.
	lent map[string]bool
	// takenOut has the objects that the key's own load has left without a parent.
	takenOut map[string]bool
	premises Premises
}

func readFiling(ctx context.Context, to *picketv1.Confinement, objects []string, cluster *view.View) (*filing, error) {
	f := &filing{parents: map[string]string{}, lent: map[string]bool{}, takenOut: map[string]bool{}}
	for len(objects) > 0 {
		var asked []string
		var wanted [][]byte
		for _, object := range objects {
			if _, known := f.parents[object]; !known && isFileable(object) {
				key := keys.FactKey(object, keys.Parent, "")
				f.parents[object], asked, wanted = "", append(asked, object), append(wanted, key, keys.PinKey(key))
			}
		}
		found, err := readPremises(ctx, wanted, cluster)
		if err != nil {
			return nil, err
		}
		objects = nil
		for i, object := range asked {
			if err := f.add(to, object, found[2*i], found[2*i+1]); err != nil {
				return nil, err
			}
			objects = append(objects, f.parents[object])
		}
	}
	return f, nil
}

func (f *filing) add(to *picketv1.Confinement, object string, parent, pinned *wire.RawWrite_Entry) error {
	if f.premises = append(f.premises, parent); len(parent.Expected) == 0 {
		var pin wire.PermissionPin
		err := pin.UnmarshalVT(pinned.Expected)
		if pin.UnfiledBy != "" && pin.UnfiledBy == to.Source {
			f.takenOut[object], f.premises = true, append(f.premises, pinned)
		}
		return err
	}
	fact, err := keys.ParseFact(parent.Key, parent.Expected)
	f.parents[object] = "folder:" + string(fact.Target)
	f.lent[object] = fact.WallsOnly && !keys.IsNamedAsOwn(to, object) && !slices.Contains(strings.Split(fact.Sources(), ","), to.Source)
	return err
}

// readUnused returns those of some unfiled objects that have no version, nothing in them and no viewer but the source's own.
// Restrictions don't count either, since a source may write the rows of a new document or folder before it files that.
func readUnused(ctx context.Context, objects []string, source string, cluster *view.View) (map[string]bool, error) {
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
		if fact.Sources() != source {
			delete(unused, fact.Name())
		}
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
