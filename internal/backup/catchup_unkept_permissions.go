package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// unkeptPermissionsPrefix and a name hold an unkeptPermission, in the version store.
var unkeptPermissionsPrefix = keys.Under(unkeptPrefix, "permission/")

// An unkeptPermission is a write to the permission store that a catch-up couldn't keep.
type unkeptPermission struct {
	Kind unkeptKind `json:"kind"`
	Name string     `json:"name"`
	// Key is that of the record which tells whether it is still lacking.
	Key []byte `json:"key"`
	// Modified is when SCIM had last written that record.
	Modified time.Time `json:"modified,omitzero"`
	// History is that of the store whose write was left out. It had given the record Value, or Removed it.
	History uint64 `json:"history,omitempty"`
	Value   []byte `json:"value,omitempty"`
	Removed bool   `json:"removed,omitempty"`
	// WasRevoked says that the record's pin here is older than the listing, and so is no answer to it.
	WasRevoked bool `json:"was_revoked,omitempty"`
}

type unkeptKind string

const (
	// madeThere and madeHere are for a membership or placement that is now walls-only.
	madeThere, madeHere unkeptKind = "there", "here"
	renamedInBoth       unkeptKind = "renamed"
	// leftOut is for any other write that opens access.
	leftOut unkeptKind = "left out"
)

func (c *catchUp) listUnkept(ctx context.Context, items []unkeptPermission) error {
	out := c.writer(ctx, token.Versions)
	for _, item := range items {
		value, _ := json.Marshal(item) // strings and a parsed time always encode
		if err := out.add(&wire.RawWrite_Entry{Key: keys.Under(unkeptPermissionsPrefix, item.Name), Value: value}); err != nil {
			return err
		}
	}
	return out.flush()
}

// isLacking is given the record as it is now. A link that has been repeated or removed is no longer lacking.
func (u unkeptPermission) isLacking(value []byte, exists, isRevoked bool) bool {
	if u.Kind == leftOut {
		return u.isStillLeftOut(value, exists, isRevoked)
	}
	if u.Kind == renamedInBoth {
		r := parseResource(u.Key, &wire.Op{Value: value})
		return r != nil && r.Modified.Equal(u.Modified)
	}
	f, err := keys.ParseFact(u.Key, value)
	return err == nil && f.WallsOnly
}

// sayUnkeptPermissions names what is still lacking, and takes the rest off the list.
func (c *catchUp) sayUnkeptPermissions(ctx context.Context) error {
	listed, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{unkeptPermissionsPrefix}})
	if err != nil {
		return err
	}
	out, lacking := c.writer(ctx, token.Versions), map[unkeptKind][]string{}
	var openings []unkeptPermission
	for names := range slices.Chunk(slices.Sorted(maps.Keys(listed.Values)), unkeptBatch) {
		items, req := make([]unkeptPermission, len(names)), &wire.GetRequest{}
		for i, name := range names {
			err = cmp.Or(err, json.Unmarshal(listed.Values[name], &items[i]))
			req.Keys = append(req.Keys, items[i].Key)
		}
		if err != nil {
			return err
		}
		now, err := c.Read(ctx, token.Permissions, req)
		if err != nil {
			return err
		}
		revoked, err := c.readRevoked(ctx, items)
		if err != nil {
			return err
		}
		for i, item := range items {
			if value, exists := now.Values[string(item.Key)]; item.isLacking(value, exists, revoked[string(item.Key)]) {
				if item.Kind == leftOut {
					openings = append(openings, item)
				} else {
					lacking[item.Kind] = append(lacking[item.Kind], item.Name)
				}
			} else if err := out.add(&wire.RawWrite_Entry{Key: []byte(names[i]), Delete: true}); err != nil {
				return err
			}
		}
	}
	if links := lacking[madeThere]; !c.allowUnrecovered {
		c.report("these memberships and placements, which were made by hand or by a directory, bring their walls and levels, "+
			"and grant nothing until you repeat them: %s; repeat or revoke them, or pass --allow-unrecovered", links)
	} else if len(links) > 0 {
		c.Say("%d memberships and placements that were made by hand or by a directory bring their walls and levels, "+
			"and grant nothing until you repeat them: %s.", len(links), wholeList(links))
	}
	if openings, err = c.withoutClosedAgain(ctx, openings); err != nil {
		return err
	}
	writes, err := c.withoutUnserved(ctx, openings)
	if err != nil {
		return err
	}
	if !c.allowUnrecovered {
		c.report("these later writes would open access, and are left out: %s; repeat them or load their feeds again, "+
			"or pass --allow-unrecovered", writes)
	} else if len(writes) > 0 {
		c.Say("%d later writes would open access, and are left out until you or their feeds repeat them: %s.", len(writes), wholeList(writes))
	}
	c.report("the old cluster has changed these memberships and placements too, which were made by hand in this one, so "+
		"they grant nothing: %s; repeat or revoke them", lacking[madeHere])
	c.report("SCIM has changed these in both clusters, and this one doesn't know them by these names: %s; have the "+
		"directory provision them again, and check their access, which may be closed under every name", lacking[renamedInBoth])
	return out.flush()
}
