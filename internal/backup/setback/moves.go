package setback

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A move is written to both stores: first a copy of restrictions, and then a link. Once the link is there, no import
// makes the copy again. Folders and files without text get no link, so an import also records all of its copies.

// copiesAWrite keeps the walls that one write's copies must keep within the store's bound.
const copiesAWrite = 100

// A step is what one write to the version store tells of moves: some links, or an import's record.
type step struct {
	links    []versions.Link
	recorded []*picketv1.PermissionChange
}

// repeatMoves copies the restrictions again for each move that may have outlived its copy, oldest first. The copies
// count as guessed, so they grant nothing, and picket lift lists what they close.
func repeatMoves(ctx context.Context, s *operator.Session, l loss) error {
	h, err := openHistory(ctx, s, token.Versions)
	if err != nil {
		return err
	}
	steps, err := stepsSince(ctx, h, l)
	if err != nil {
		return err
	}
	if h.beginsAfter(l.From) {
		s.Say("The version store no longer keeps its history %s. Files that were moved, split or merged then may have "+
			"lost their walls and levels: give them those again.", keys.Gap{From: l.From, To: h.at.KeptSince})
	}
	r := repeater{Session: s, after: h.at.Point, recorded: map[[2]string]bool{}}
	r.files = versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		return get(ctx, s, &wire.GetRequest{Keys: keys, Prefixes: prefixes, AtLeast: h.at.Point.Revision})
	})
	for _, step := range steps {
		for _, change := range step.recorded {
			if c := change.GetCopyRestrictions(); c.GetPlaced() {
				r.recorded[[2]string{c.From, c.To}] = true
			}
		}
	}
	for _, step := range steps {
		if err := r.repeat(ctx, step); err != nil {
			return fmt.Errorf("giving what has moved its restrictions again: %w", err)
		}
	}
	sayAll(s, "Files, folders or text have moved since the last write that the permission store kept. Their walls, levels and "+
		"revocations have followed them again, and picket lift lists those that rest on a guess", r.moves)
	return nil
}

// A repeater writes steps to the permission store.
type repeater struct {
	*operator.Session
	after *wire.Point
	files *versions.Tracer
	// recorded has the old and new ids of the moves that imports have recorded, whose links add nothing.
	recorded map[[2]string]bool
	// moves describes what has been repeated.
	moves []string
}

// repeat takes nothing from a record that could grant, since a key for documents alone may write one.
func (r *repeater) repeat(ctx context.Context, s step) error {
	changes, err := r.lostParents(ctx, s.recorded)
	if err != nil {
		return err
	}
	for _, c := range r.copiesOf(s) {
		if c.From != c.To {
			c.Guessed = true
			r.moves = append(r.moves, fmt.Sprintf("%q to %q", strings.TrimPrefix(c.From, "doc:"), strings.TrimPrefix(c.To, "doc:")))
		}
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
	}
	if err := r.files.Err(); err != nil {
		return err
	}
	send := func(batch []*picketv1.PermissionChange) error {
		request, err := (&picketv1.WritePermissionsRequest{Changes: batch, AllowUnknown: true}).MarshalVT()
		if err != nil {
			return err
		}
		_, err = r.Send(ctx, token.Permissions, operator.Write{After: r.after}, &wire.PermissionCommand{Request: request})
		return err
	}
	for batch := range slices.Chunk(changes, copiesAWrite) {
		if err := refusal.InHalves(batch, send); err != nil {
			return err
		}
	}
	return nil
}

func (r *repeater) copiesOf(s step) (copies []*picketv1.CopyRestrictions) {
	for _, change := range s.recorded {
		if c := change.GetCopyRestrictions(); strings.HasPrefix(c.GetFrom(), "doc:") || strings.HasPrefix(c.GetFrom(), "folder:") {
			copies = append(copies, c)
		}
	}
	for _, link := range s.links {
		from, to := "doc:"+link.From, "doc:"+link.To
		if !r.recorded[[2]string{from, to}] && (link.IsMove() || r.files.HasLeft(link)) { // a copy has restrictions of its own
			copies = append(copies, &picketv1.CopyRestrictions{
				From: from, To: to, Placed: true, Vacated: link.IsMove() && r.files.Record(link.From).Number == link.Last,
			})
		}
	}
	return copies
}

// lostParents gives the ids that the store has in no folder the walls of the recorded ones. Otherwise a file that came
// to a walled folder and left it, all in the lost time, would take no wall along. The next import adds the grants.
func (r *repeater) lostParents(ctx context.Context, recorded []*picketv1.PermissionChange) (lost []*picketv1.PermissionChange, _ error) {
	req := &wire.GetRequest{}
	var rows []*picketv1.Relationship
	for _, change := range recorded {
		if row := change.GetAdd(); row.GetRelation() == keys.ParentWalls {
			key := keys.FactKey(row.Object, keys.Parent, "")
			rows, req.Keys = append(rows, row), append(req.Keys, key, keys.PinKey(key))
		}
	}
	if len(rows) == 0 {
		return nil, nil
	}
	found, err := r.Read(ctx, token.Permissions, req)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if key := keys.FactKey(row.Object, keys.Parent, ""); found.Values[string(key)] == nil && found.Values[string(keys.PinKey(key))] == nil {
			lost = append(lost, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}, Source: keys.FolderSource})
		}
	}
	return lost, nil
}

// stepsSince returns what was written once the permission store had gone past what it has kept. The steps made
// during the hold are among them, since they lead on from the others.
func stepsSince(ctx context.Context, h history, l loss) (steps []step, _ error) {
	after, err := h.shortlyBefore(ctx, l.From)
	if err != nil {
		return nil, err
	}
	kept, err := h.lastStampedBy(ctx, l.survived)
	if err != nil {
		return nil, err
	}
	inGap := false
	err = h.each(ctx, min(after, kept), h.at.Point.Revision, keys.NewSet(keys.Retention, keys.Sources), func(change *wire.Change) (err error) {
		// Stamps may be a little out of order, and clocks wrong, so either may place a change after the loss began.
		if change.Stamp.GetHistory() != 0 && (change.Revision > kept || change.Time >= l.From-clockMargin) {
			inGap = inGap || change.Stamp.Revision > l.survived
		}
		if !inGap && (change.Stamp != nil || change.Time < l.From-fence.MaxUncertainty.Microseconds()) {
			return nil
		}
		var s step
		for _, op := range change.Ops {
			if bytes.Equal(op.Key, keys.Sources.Key(keys.CopiesSource)) {
				s.recorded = parseRecord(op.Value)
			}
			if bytes.HasPrefix(op.Key, keys.AllLinksPrefix) && !op.Deleted && !bytes.Equal(op.Old, op.Value) {
				link := versions.Link{MoveRecord: &wire.MoveRecord{}}
				link.From, link.To, _ = keys.ParseLinkKey(op.Key)
				s.links, err = append(s.links, link), cmp.Or(err, link.UnmarshalVT(op.Value))
			}
		}
		if len(s.links)+len(s.recorded) > 0 {
			steps = append(steps, s)
		}
		return err
	})
	return steps, err
}

// parseRecord passes over what no import can have written, so that it doesn't stop every release.
func parseRecord(value []byte) []*picketv1.PermissionChange {
	body, ok := bytes.CutPrefix(value, []byte(keys.CopiesFormat))
	record := &picketv1.WritePermissionsRequest{}
	if !ok || record.UnmarshalVT(body) != nil {
		return nil
	}
	return slices.DeleteFunc(record.Changes, func(change *picketv1.PermissionChange) bool {
		return validate.WritePermissions(&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}}) != nil
	})
}

// clockMargin is how far two stores' clocks may differ, in microseconds. Stamps before that may be of an earlier loss.
const clockMargin = 60_000_000

func get(ctx context.Context, s *operator.Session, req *wire.GetRequest) (found []*wire.Op, _ error) {
	err := operator.Retry(ctx, func() error {
		resp, err := s.Stores[token.Versions].Get(ctx, req)
		found = resp.GetOps()
		return err
	})
	return found, err
}
