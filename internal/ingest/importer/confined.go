package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A gateway refuses the whole of a confined key's call if it names anything outside. So a load leaves out what somebody
// has taken out of the key's folders, and what only the import's own guesses lead to. It loads the rest, and then says so.

// An identifier is a Cluster that can say whether the key is confined.
type identifier interface {
	WhoAmI(context.Context, *picketv1.WhoAmIRequest) (*picketv1.WhoAmIResponse, error)
}

// confinement is the part of a session that concerns a confined key.
type confinement struct {
	// confinedTo is nil for any other key.
	confinedTo *picketv1.Confinement
	// unwritable has the documents that are not put.
	unwritable map[string]bool
	// unloaded has the documents, and leftOut the rows and deletions, whose changes are not loaded.
	unloaded, leftOut []string
	// foreign has the ids of a feed's lines that the key could never have written. They may be misspelt.
	foreign []string
	// misplaced has the objects that stay where somebody has put them.
	misplaced []string
}

func (s *session) learnConfinement(ctx context.Context) error {
	cluster, ok := s.cluster.(identifier)
	if !ok {
		return nil
	}
	me, err := patiently(ctx, cluster.WhoAmI, &picketv1.WhoAmIRequest{})
	s.confinedTo = me.GetConfinement()
	return err
}

func (c *confinement) isInFolders() bool { return len(c.confinedTo.GetFolders()) > 0 }

// findOutside returns those of some objects that the key may not change. One that is yet to be filed is among them if the
// folder that parentOf gives it is.
func (s *session) findOutside(ctx context.Context, objects []string, parentOf func(string) string) (map[string]bool, error) {
	outside, unfiled, asked := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, object := range objects {
		if !s.isInFolders() {
			outside[object] = !keys.IsNamedAsOwn(s.confinedTo, object)
			continue
		}
		for ; !asked[object] && isFileable(object); object = parentOf(object) {
			asked[object] = true
		}
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(asked)), validate.MaxItems) {
		told, err := patiently(ctx, s.cluster.DescribeAccess, &picketv1.DescribeAccessRequest{Objects: names, PermissionsOnly: s.onlyFiled})
		if s.onlyFiled && connect.CodeOf(err) == connect.CodeInvalidArgument { // release 0.3.0 lacks the field, and calls nothing outside
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, o := range told.GetObjects() {
			outside[o.GetObject()], unfiled[o.GetObject()] = o.GetOutside(), o.GetParent() == "" && !told.GetPermissionsHidden()
		}
	}
	var settle func(string) bool
	settle = func(object string) bool {
		if unfiled[object] && !outside[object] {
			unfiled[object] = false // the rows may have a cycle
			outside[object] = keys.IsNamedAsOwn(s.confinedTo, parentOf(object)) && settle(parentOf(object))
		}
		return outside[object]
	}
	for _, object := range objects {
		settle(object)
	}
	return outside, nil
}

// withoutTakenOut drops the steps about what has left the key's folders. A row that names another's id is still refused.
func (s *session) withoutTakenOut(ctx context.Context, steps []rules.Step) ([]rules.Step, error) {
	objects, parents := make([]string, len(steps)), map[string]string{}
	for i, step := range steps {
		if objects[i] = step.Object; step.Relation == rules.Parent && !step.Remove {
			parents[step.Object] = step.Subject
		}
	}
	outside, err := s.findOutside(ctx, objects, func(object string) string { return parents[object] })
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(steps), func(step rules.Step) bool {
		switch {
		case !outside[step.Object] || !keys.IsNamedAsOwn(s.confinedTo, step.Object):
			return false
		case s.onlyFiled: // it may be new, which a later pass will find out
		case step.Relation == rules.Parent && !step.Remove:
			s.misplaced = append(s.misplaced, step.Object)
		case !step.IsHold():
			s.leftOut = append(s.leftOut, step.String())
		}
		return true
	}), err
}

// isBeyondKey reports whether a write was refused for naming something that a confined key may not change.
func (c *confinement) isBeyondKey(err error) bool {
	return c.confinedTo != nil && connect.CodeOf(err) == connect.CodePermissionDenied
}

// closePlanned follows the refusal of a part of the plan. A row that the key may not write is a bad row, so the load only restricts.
func (s *session) closePlanned(ctx context.Context, denial error) error {
	current, err := s.readPermissions(ctx, withSources) // earlier writes of the plan may have been applied
	if err != nil {
		return errors.Join(denial, err)
	}
	diff, err := s.planned.Against(current)
	if err != nil {
		return errors.Join(denial, err)
	}
	return s.closeOwn(ctx, diff, slices.Concat(diff.Restrictions(), slices.Concat(diff.FolderVisits()...)), denial)
}

// closeOwn applies as many of a diff's closing steps as the key may, and returns the denial.
func (s *session) closeOwn(ctx context.Context, diff *rules.Diff, closings []rules.Step, denial error) error {
	s.endsPins, s.authoritative = false, false // the refused row may be a pinned one, misspelt
	objects := make([]string, len(closings))
	for i, step := range closings {
		objects[i] = step.Object
	}
	outside, err := s.findOutside(ctx, objects, func(string) string { return "" })
	if err != nil {
		return errors.Join(denial, err)
	}
	own := slices.DeleteFunc(rules.Units(closings), func(unit []rules.Step) bool {
		return outside[unit[0].Object] || !isFileable(unit[0].Object)
	})
	for units := range slices.Chunk(own, validate.MaxItems/2) {
		if err := s.writeAllowed(ctx, diff, units); err != nil {
			return errors.Join(denial, err)
		}
	}
	return fmt.Errorf("%w; of the rest, only what closes access was applied", denial)
}

// writeAllowed halves a write until it has found the units that are denied, such as a move into somebody else's folder.
func (s *session) writeAllowed(ctx context.Context, diff *rules.Diff, units [][]rules.Step) error {
	err := s.write(ctx, slices.Concat(units...), false)
	switch {
	case len(units) > 1 && (s.isBeyondKey(err) || refusal.ReasonOf(err) == refusal.TooManyWalls):
		if err := s.writeAllowed(ctx, diff, units[:len(units)/2]); err != nil {
			return err
		}
		return s.writeAllowed(ctx, diff, units[len(units)/2:])
	case !s.isBeyondKey(err):
		return err
	}
	// Nothing can enter a new folder of the key's own before that is filed, but it can leave its old one.
	if leave, isMove := diff.Leaving(units[0][0]); isMove && keys.IsNamedAsOwn(s.confinedTo, units[0][0].Subject) {
		return s.writeAllowed(ctx, diff, [][]rules.Step{{leave}})
	}
	return nil
}

func isFileable(object string) bool {
	return strings.HasPrefix(object, "doc:") || strings.HasPrefix(object, "folder:")
}

// skipDeletionsOutside drops a feed's deletions of what the key may not change.
func (l *loader) skipDeletionsOutside(ctx context.Context) error {
	if l.confinedTo == nil {
		return nil
	}
	var objects []string
	for id := range l.input.deleted.byID {
		objects = append(objects, "doc:"+id)
	}
	outside, err := l.findOutside(ctx, objects, func(string) string { return "" })
	for id := range l.input.deleted.byID {
		if outside["doc:"+id] {
			if delete(l.input.deleted.byID, id); keys.IsNamedAsOwn(l.confinedTo, "doc:"+id) {
				l.leftOut = append(l.leftOut, id)
			} else {
				l.foreign = append(l.foreign, "doc:"+id)
			}
		}
	}
	return err
}

// planMoves returns as much of the tree's plan as the key may carry out.
func (l *loader) planMoves(ctx context.Context, c tree.Circumstances) (*tree.Plan, error) {
	plan, err := l.input.tree.Plan(ctx, c)
	if err != nil || l.confinedTo == nil {
		return plan, err
	}
	objects := plan.Objects()
	for _, id := range l.input.ids {
		if id != "" && (keys.IsNamedAsOwn(l.confinedTo, "doc:"+id) || !l.input.tree.Has(id)) {
			objects = append(objects, "doc:"+id)
		}
	}
	outside, err := l.findOutside(ctx, objects, func(object string) string {
		row, _ := l.input.rules.Get(rules.Rule{Object: object, Relation: rules.Parent})
		return row.Subject
	})
	if err != nil {
		return nil, err
	}
	plan.Confine(func(object string) bool { return outside[object] })
	l.unwritable, l.unloaded = setOf(plan.Stranded), slices.Clone(plan.Stranded)
	lines := map[string]bool{}
	for _, id := range l.input.ids {
		if !outside["doc:"+id] {
			continue
		}
		switch l.unwritable[id] = true; {
		case l.input.tree.Has(id):
		case keys.IsNamedAsOwn(l.confinedTo, "doc:"+id):
			lines[id] = true
		default:
			l.foreign = append(l.foreign, "doc:"+id)
		}
	}
	changed, err := l.findChangedLines(ctx, lines)
	l.unloaded = append(l.unloaded, changed...)
	return plan, err
}

// findChangedLines returns those of some ids whose lines may bring anything new.
func (l *loader) findChangedLines(ctx context.Context, ids map[string]bool) (changed []string, _ error) {
	docs, err := catalog{l.session}.Describe(ctx, slices.Collect(maps.Keys(ids)), false)
	if err != nil {
		return nil, err
	}
	stored := map[string]*picketv1.StoredDocument{}
	for _, doc := range docs {
		stored[doc.GetId()] = doc
	}
	err = l.rereadLines(ctx, ids, func(line *picketv1.Document, digest []byte) {
		record := stored[line.GetId()]
		isRedated := line.GetExpiresAt() != nil && !proto.Equal(line.GetExpiresAt(), record.GetExpiresAt())
		if feedmoves.Changes(record, digest) || isRedated || l.input.digests[line.GetId()] != nil { // the last is a line with a move
			changed = append(changed, line.GetId())
		}
	})
	return changed, err
}

func someOf(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return some(names, len(names))
}

func (c *confinement) warningsOfMisplaced() []string {
	if len(c.misplaced) == 0 {
		return nil
	}
	return []string{"these lie outside the key's folders, and stay where they are: " + someOf(c.misplaced)}
}

// leftOutError is nil if the key could load everything.
func (c *confinement) leftOutError() (err error) {
	if len(c.foreign) > 0 {
		err = fmt.Errorf("the key is confined, and may not change these documents, so their lines are not loaded: %s. "+
			"The other lines are. Correct the ids, or leave those lines out", someOf(c.foreign))
	}
	names := slices.Concat(c.unloaded, c.leftOut)
	if len(names) == 0 {
		return err
	}
	return errors.Join(err, fmt.Errorf("these files or rows are not loaded, and what is stored of them is still served: %s. They lie outside "+
		"what the key is confined to, or text has moved between them and a file that does. All else is loaded. "+
		"To finish, run this once with a key that isn't confined", someOf(names)))
}
