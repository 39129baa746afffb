package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// directory brings in SCIM's users and groups, which grant nothing by themselves. A directory that is told that
// an id is unknown takes its user for gone, so it could never suspend one that was provisioned after the backup.
func (c *catchUp) directory(ctx context.Context, old *survivor, edited *edits) error {
	out, deletedHere := c.writer(ctx, token.Permissions), map[string]bool{}
	var closed []string
	var renamed []unkeptPermission
	lost := batcher[restriction]{send: func(batch []restriction) error { return c.restrict(ctx, batch) }}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Directory), func(p pair) error {
		if id, ok := bytes.CutPrefix(p.key, keys.DirectoryLeaverKey("")); ok && p.ours != nil { // these come before the records
			deletedHere[string(keys.DirectoryRecordKey(string(id)))] = true
		}
		_, isEdited := edited.before[string(p.key)]
		ours, theirs := parseResource(p.key, p.ours), parseResource(p.key, p.theirs)
		was := cmp.Or(parseResource(p.key, edited.before[string(p.key)]), ours)
		if ours != nil && edited.mayHaveChanged(p.key) && !edited.areOursAlone(p) {
			if changes := ours.lostUnderOtherName(was, theirs); len(changes) > 0 {
				closed = append(closed, strconv.Quote(ours.Names[0]))
				if err := cmp.Or(lost.add(changes...), lost.flush()); err != nil { // before the record is replaced
					return err
				}
			}
		}
		switch {
		case !p.differs() || edited.areOursAlone(p) || deletedHere[string(p.key)] && p.ours == nil:
		case c.followsOurs(old) && !edited.mayHaveChanged(p.key), p.ours == nil && !isEdited,
			ours != nil && theirs != nil && ours.Modified.Before(theirs.Modified):
			entry := p.set(p.theirs.GetValue())
			entry.Delete = p.theirs == nil
			return out.add(entry)
		case ours != nil && theirs != nil && theirs.Modified.After(c.origin.Backup.Taken) &&
			len(except(theirs.Names, slices.Concat(ours.Names, was.Names))) > 0:
			renamed = append(renamed, unkeptPermission{
				Kind: renamedInBoth, Name: strconv.Quote(theirs.Names[len(theirs.Names)-1]), Key: bytes.Clone(p.key), Modified: ours.Modified,
			})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(closed) > 0 {
		c.Say("These were renamed here, and the old cluster's directory has deactivated them or taken them out of groups. "+
			"That is repeated, as if by hand: %s.", wholeList(closed))
	}
	return cmp.Or(c.listUnkept(ctx, renamed), out.flush())
}

// A resource is part of SCIM's record of a user or group.
type resource struct {
	Names    []string  `json:"names"`
	Former   []string  `json:"former"`
	Modified time.Time `json:"modified"`
	// Groups has the names of those that it is directly in, by their ids.
	Groups     map[string]string `json:"groups"`
	Attributes struct {
		Active *bool `json:"active"`
	} `json:"attributes"`
}

// isInactive is true of one that has been deleted.
func (r *resource) isInactive() bool {
	return r == nil || r.Attributes.Active != nil && !*r.Attributes.Active
}

// lostUnderOtherName returns what a user who has been renamed here has lost in the old cluster, since their record was
// as it is given. The facts don't show it: the rename has closed the old name here just as far.
func (r *resource) lostUnderOtherName(was, theirs *resource) (lost []restriction) {
	if !r.isRenamedSince(was) && !r.isRenamedSince(theirs) {
		return nil
	}
	if theirs.isInactive() && !was.isInactive() && !r.isInactive() {
		lost = append(lost, restriction{change: &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: r.Names[0]}}})
	}
	for _, id := range slices.Sorted(maps.Keys(was.Groups)) {
		if r.Groups[id] != "" && (theirs == nil || theirs.Groups[id] == "") {
			row := &picketv1.Relationship{Object: r.Groups[id], Relation: "member", Subject: r.Names[0]}
			lost = append(lost, restriction{change: &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row}}})
		}
	}
	return lost
}

// parseResource returns nil for any other record.
func parseResource(key []byte, op *wire.Op) *resource {
	r := &resource{}
	if !bytes.HasPrefix(key, keys.DirectoryRecordKey("")) || json.Unmarshal(op.GetValue(), r) != nil {
		return nil
	}
	return r
}
