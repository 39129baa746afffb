package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An import copies a file's restrictions in the permission store, and then records its move in the version store. A later
// one takes that record for proof of the copy. So where only the record survives, a catch-up makes the copy again.

// lostCopiesPrefix and two ids hold a lostCopy, in the version store, until the permission store is known that far.
var lostCopiesPrefix = keys.Under(unkeptPrefix, "copy/")

type lostCopy struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Vacated bool   `json:"vacated"`
	// Named says that a feed has declared the move. Its repeats do nothing, so no import takes away the readers that the old id lacks.
	Named bool `json:"named,omitempty"`
	// Before is a point of the old permission store that has the copy.
	Before token.Point `json:"before"`
}

// knowsPermissions reports whether a point of the old permission store is in the backup, or in a survivor of any run.
func (c *catchUp) knowsPermissions(at token.Point) bool {
	known := max(c.origin.has(token.Permissions, at.History), c.origin.CaughtUp[at.History].End.Index)
	return at.Revision <= known || slices.ContainsFunc(c.best[token.Permissions], func(s *survivor) bool {
		return s.history() == at.History && at.Revision <= s.end.Index
	})
}

// listTheirMoves comes before the survivor's links are brought in, after which nothing tells which of them are new.
func (c *catchUp) listTheirMoves(ctx context.Context, old *survivor) error {
	before := token.PointOf(old.Position.HighestStamp)
	if c.knowsPermissions(before) {
		return nil
	}
	out := c.writer(ctx, token.Versions)
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Retention), func(p pair) (err error) {
		var from, to string
		switch {
		case p.ours != nil:
			return nil
		case bytes.HasPrefix(p.key, keys.AllLinksPrefix):
			from, to, _ = keys.ParseLinkKey(p.key)
		case bytes.HasPrefix(p.key, keys.AllMovesPrefix):
			from, to = keys.ParseMoveKey(p.key)
		default:
			return nil
		}
		for _, l := range old.files.Links(from) {
			if l.To != to {
				continue
			}
			giver := old.files.Record(from)
			for _, heir := range old.files.HeirsOver(l, old.files.HasLeft) {
				isVacated := l.IsMove() && l.Last == giver.Number
				lost := lostCopy{From: from, To: heir.ID, Vacated: isVacated, Named: l.Kind == wire.MoveRecord_KIND_NAMED, Before: before}
				value, _ := json.Marshal(lost) // these always encode
				err = cmp.Or(err, out.add(&wire.RawWrite_Entry{Key: keys.Under(lostCopiesPrefix, from+"\x00"+heir.ID), Value: value}))
			}
		}
		return err
	})
	return cmp.Or(err, old.files.Err(), out.flush())
}

// repeatLostCopies comes after the permissions, so that the copies have whatever those have brought.
func (c *catchUp) repeatLostCopies(ctx context.Context) error {
	listed, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{lostCopiesPrefix}})
	if err != nil {
		return err
	}
	copies, found, takers := c.copier(ctx), c.writer(ctx, token.Versions), map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(listed.Values)) {
		var lost lostCopy
		if err := json.Unmarshal(listed.Values[key], &lost); err != nil {
			return err
		}
		if c.knowsPermissions(lost.Before) {
			err = found.add(&wire.RawWrite_Entry{Key: []byte(key), Delete: true})
		} else {
			takers[strconv.Quote("doc:"+lost.To)] = true
			err = c.repeatCopy(ctx, lost, copies)
		}
		if err != nil {
			return err
		}
	}
	if len(takers) > 0 {
		c.Say("The permission store's record of these moves is lost, so they get the present walls and levels of the files "+
			"that their text came from: %s. See picket lift.", wholeList(slices.Collect(maps.Keys(takers))))
	}
	return cmp.Or(copies.flush(), found.flush())
}

// repeatCopy follows a taker that has moved on, since a copy to its old id would end its forwards.
func (c *catchUp) repeatCopy(ctx context.Context, lost lostCopy, copies *batcher[*picketv1.PermissionChange]) error {
	giver, giverErr := c.readVersion(ctx, lost.From)
	taker, takerErr := c.readVersion(ctx, lost.To)
	from, to := "doc:"+lost.From, "doc:"+cmp.Or(taker.MovedTo, lost.To)
	parent, err := readRecord(ctx, c.Session, token.Permissions, keys.FactKey(to, keys.Parent, ""))
	if err = cmp.Or(giverErr, takerErr, err); err != nil {
		return err
	}
	// An id that has been loaded again here is in use, and may start no link.
	vacated := lost.Vacated && giver.Number <= c.origin.VersionsUsed
	if parent == "" { // as an import does for a new id, which then gets no default folder if the old one was filed elsewhere
		unplaced := copyOf(from, to, vacated)
		unplaced.GetCopyRestrictions().Placed = false
		err = copies.add(unplaced)
	}
	placed := copyOf(from, to, vacated)
	placed.GetCopyRestrictions().Named, placed.GetCopyRestrictions().Anew = lost.Named, lost.Named
	return cmp.Or(err, copies.add(placed))
}
