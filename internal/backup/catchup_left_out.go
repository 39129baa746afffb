package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A catch-up that only restricts leaves out the survivor's writes that open access. They are listed.

// opensMore reports whether the survivor's record grants what ours doesn't, or restricts less.
func opensMore(p pair) bool {
	ours, _ := keys.ParseFact(p.key, p.ours.GetValue()) // the restrictor reports a malformed key
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	switch {
	case strings.HasPrefix(string(ours.Target), keys.HoldPrefix):
		return false
	case ours.Restricts():
		return p.ours != nil && (p.theirs == nil || ours.Relation == keys.Level && theirs.Level() < ours.Level())
	case ours.Relation == keys.Level:
		return theirs.Level() > ours.Level()
	}
	return p.theirs != nil && !theirs.WallsOnly && (ours.WallsOnly || !haveOneTarget(p, ours, theirs))
}

// describeOpening names the write that would make our record the survivor's.
func describeOpening(p pair) string {
	f, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	switch {
	case f.Relation == keys.Level:
		return strconv.Quote(fmt.Sprint(f.Name(), " level ", f.Level()))
	case f.Relation == keys.Suspended:
		return strconv.Quote(f.Name() + " suspended false")
	case p.theirs == nil:
		return "the removal of " + quoteRow(f)
	}
	return quoteRow(f)
}

func quoteRow(f keys.Fact) string {
	row := f.Relationship()
	return strconv.Quote(row.Object + " " + row.Relation + " " + row.Subject)
}

// isLeftOut reports whether the survivor has opened something since the backup, of which a client has said nothing here.
// The restrictor lists the memberships and placements of persons and directories itself.
func (r *restrictor) isLeftOut(p pair) bool {
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue())
	_, isEdited := r.edited.before[string(p.key)]
	if isEdited || r.edited.pinned[string(p.key)] || !opensMore(p) || isLink(theirs) && needsRepeating(theirs) && !r.wasWallsOnly(p) {
		return false
	}
	if restored, isWritten := r.edited.restored[string(p.key)]; isWritten {
		p.ours = restored
	}
	return opensMore(p) && (r.edited.restored != nil || !theirs.Restricts()) // or the restriction may have been made here
}

// wasWallsOnly reports whether our link is walls-only, and no catch-up's.
func (r *restrictor) wasWallsOnly(p pair) bool {
	ours, _ := keys.ParseFact(p.key, p.ours.GetValue())
	_, isWritten := r.edited.restored[string(p.key)]
	return ours.WallsOnly && !isWritten
}

// listLeftOut comes before the plan is run.
func (c *catchUp) listLeftOut(ctx context.Context, old *survivor, plan *restrictor) error {
	if err := c.forgetLeftOut(ctx, old); err != nil {
		return err
	}
	var items []unkeptPermission
	err := plan.eachFact(func(p pair) error {
		if p.differs() && plan.isLeftOut(p) {
			items = append(items, unkeptPermission{
				Kind: leftOut, Name: describeOpening(p), Key: bytes.Clone(p.key),
				History: old.history(), Value: bytes.Clone(p.theirs.GetValue()), Removed: p.theirs == nil,
			})
		}
		return nil
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(items, unkeptBatch) {
		revoked, err := c.readRevoked(ctx, batch)
		if err != nil {
			return err
		}
		for i := range batch {
			batch[i].WasRevoked = revoked[string(batch[i].Key)]
		}
	}
	return c.listUnkept(ctx, items)
}

// readRevoked returns the keys of the items whose pins are closed.
func (c *catchUp) readRevoked(ctx context.Context, items []unkeptPermission) (map[string]bool, error) {
	req, revoked := &wire.GetRequest{}, map[string]bool{}
	for _, item := range items {
		req.Keys = append(req.Keys, keys.PinKey(item.Key))
	}
	pins, err := c.Read(ctx, token.Permissions, req)
	for key, value := range pins.Values {
		var pin wire.PermissionPin
		revoked[string(keys.Name([]byte(key)))] = pin.UnmarshalVT(value) == nil && pin.Closed
	}
	return revoked, err
}

// forgetLeftOut takes off the list what an earlier state of the survivor's store had opened, which it may have closed since.
func (c *catchUp) forgetLeftOut(ctx context.Context, old *survivor) error {
	listed, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{unkeptPermissionsPrefix}})
	if err != nil {
		return err
	}
	out := c.writer(ctx, token.Versions)
	for key, value := range listed.Values {
		var item unkeptPermission
		if json.Unmarshal(value, &item) == nil && item.Kind == leftOut && item.History == old.history() {
			if err := out.add(&wire.RawWrite_Entry{Key: []byte(key), Delete: true}); err != nil {
				return err
			}
		}
	}
	return out.flush()
}

// isStillLeftOut is false once a write has been repeated, or overruled by a revocation or another placement.
func (u unkeptPermission) isStillLeftOut(value []byte, exists, isRevoked bool) bool {
	p := pair{key: u.Key}
	if exists {
		p.ours = &wire.Op{Value: value}
	}
	if !u.Removed {
		p.theirs = &wire.Op{Value: u.Value}
	}
	if ours, _ := keys.ParseFact(u.Key, value); isLink(ours) {
		return ours.WallsOnly
	}
	return opensMore(p) && (!isRevoked || u.WasRevoked)
}

// withoutClosedAgain leaves out the items that a person has answered here, by repeating the restriction or revocation.
func (c *catchUp) withoutClosedAgain(ctx context.Context, items []unkeptPermission) ([]unkeptPermission, error) {
	if len(items) == 0 {
		return nil, nil
	}
	edited, err := c.readEdits(ctx, token.Permissions)
	if err != nil {
		return nil, err
	}
	closed, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.ClosedHerePrefix}})
	return slices.DeleteFunc(items, func(item unkeptPermission) bool {
		key := keys.Under(keys.ClosedHerePrefix, string(item.Key))
		_, isClosed := closed.Values[string(key)]
		return isClosed && edited.mayHaveChanged(key) // and not by a catch-up
	}), err
}

// withoutUnserved names the items, except the parents that mirror the place of a file which isn't served, or of a folder
// with no other item beneath it. They lose nobody anything, and no import may ever repeat them.
func (c *catchUp) withoutUnserved(ctx context.Context, items []unkeptPermission) (names []string, _ error) {
	folders, needed := map[string]string{}, map[string]bool{}
	for batch := range slices.Chunk(items, unkeptBatch) {
		req, files := &wire.GetRequest{}, map[string]string{}
		for _, item := range batch {
			switch f, _ := keys.ParseFact(item.Key, item.Value); {
			case f.Relation != keys.Parent || f.Sources() != keys.FolderSource:
				names = append(names, item.Name)
			case f.Bucket == keys.Folders:
				folders[string(f.Owner)] = item.Name
			default:
				req.Keys, files[string(f.Owner)] = append(req.Keys, keys.VersionKey(string(f.Owner))), item.Name
			}
		}
		now, err := c.Read(ctx, token.Versions, req)
		if err != nil {
			return nil, err
		}
		for id, name := range files {
			var v wire.Version
			if v.UnmarshalVT(now.Values[string(keys.VersionKey(id))]) == nil && (v.Number == 0 || v.Retracted) {
				continue
			}
			for names = append(names, name); !needed[path.Dir(id)]; id = path.Dir(id) {
				needed[path.Dir(id)] = true
			}
		}
	}
	for id, name := range folders {
		if needed[id] {
			names = append(names, name)
		}
	}
	return names, nil
}
