package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// SCIM renames a user by suspending the old name and taking it out of its groups. That says nothing about the user, so it
// must not be repeated by hand, which would follow them to their present name. Their records show what they have really lost.

// renamedUsers has every name of the users whom both clusters have renamed, with the name that they keep here.
type renamedUsers map[string]string

// readRenamedUsers leaves out a name that either cluster has given to somebody else, and a user whose present name is one.
func (c *catchUp) readRenamedUsers(ctx context.Context, old *survivor, edited *edits) (renamedUsers, error) {
	renamed := renamedUsers{}
	return renamed, compare(ctx, c.Session, old, keys.NewSet(keys.Directory), func(p pair) error {
		ours, theirs := parseResource(p.key, p.ours), parseResource(p.key, p.theirs)
		was := parseResource(p.key, edited.before[string(p.key)])
		if !ours.isRenamedSince(was) || !theirs.isRenamedSince(was) || ours.Modified.Before(theirs.Modified) {
			return nil
		}
		id := string(bytes.TrimPrefix(p.key, keys.DirectoryRecordKey("")))
		for i, name := range slices.Concat(ours.Names, ours.Former, theirs.Names, theirs.Former) {
			key := keys.DirectoryHolderKey(name)
			here, ourErr := readRecord(ctx, c.Session, token.Permissions, key)
			there, theirErr := old.Get([][]byte{key}, nil)
			isAnothers := cmp.Or(here, id) != id || len(there) > 0 && string(there[0].Value) != id
			if err := cmp.Or(ourErr, theirErr); err != nil || isAnothers && i == 0 {
				return err
			}
			if !isAnothers {
				renamed[name] = ours.Names[0]
			}
		}
		return nil
	})
}

// isRenamedSince is false of a group, and if either record is missing.
func (r *resource) isRenamedSince(was *resource) bool {
	return r != nil && was != nil && len(r.Names) > 0 && strings.HasPrefix(r.Names[0], "user:") &&
		(!slices.Equal(r.Names, was.Names) || !slices.Equal(r.Former, was.Former))
}

// isDirectorys reports whether a record is a fact about one of the names, of which the directory is the only source.
func (r renamedUsers) isDirectorys(key []byte, op *wire.Op, relation keys.Relation) bool {
	f, err := keys.ParseFact(key, op.GetValue())
	return err == nil && op != nil && f.Relation == relation && r[f.Name()] != "" && f.Sources() == keys.DirectorySource
}

// hasLeftThere reports whether the survivor may lack one of our memberships only since the user has another name there.
func (r renamedUsers) hasLeftThere(p pair) bool {
	return p.theirs == nil && r.isDirectorys(p.key, p.ours, keys.MemberOf)
}

// suspensions closes all but the users' present names, as the directory does.
func (r renamedUsers) suspensions() (all []restriction) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if !bytes.Equal(keys.DirectoryHolderKey(name), keys.DirectoryHolderKey(r[name])) { // it is no mere spelling
			change := &picketv1.PermissionChange{Source: keys.DirectorySource, Change: &picketv1.PermissionChange_Suspend{Suspend: name}}
			all = append(all, restriction{change: change})
		}
	}
	return all
}
