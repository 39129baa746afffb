package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A gateway refuses the whole of a confined key's write if it names anything outside. So a load leaves out the lines with
// others' ids, and applies what its other rows close.

// An identifier is a Cluster that can say whether the key is confined.
type identifier interface {
	WhoAmI(context.Context, *picketv1.WhoAmIRequest) (*picketv1.WhoAmIResponse, error)
}

// confinement is the part of a session that concerns a confined key.
type confinement struct {
	// confinedTo is nil for any other key.
	confinedTo *picketv1.Confinement
	// foreign has the ids of a feed's lines that the key may not write. They may be misspelt.
	foreign map[string]bool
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

// isOutside reports whether the key may not name an object, written "type:id".
func (c *confinement) isOutside(object string) bool {
	return c.confinedTo != nil && !keys.IsNamedAsOwn(c.confinedTo, object)
}

// anyDocument returns an id for which the gateway asks the version store.
func (c *confinement) anyDocument() string {
	if prefixes := c.confinedTo.GetPrefixes(); len(prefixes) > 0 {
		return "doc:" + prefixes[0]
	}
	return "doc:any"
}

// readViewersAbove returns the viewers of others' folders that have something of the key's in them. No listing shows those.
func (s *session) readViewersAbove(ctx context.Context, diff *rules.Diff) (viewers []string, _ error) {
	if s.confinedTo == nil {
		return nil, nil
	}
	for objects := range slices.Chunk(diff.FiledIn(s.isOutside), validate.MaxItems) {
		told, err := patiently(ctx, s.cluster.DescribeAccess, &picketv1.DescribeAccessRequest{Objects: objects, PermissionsOnly: true})
		if err != nil {
			return nil, err
		}
		for _, o := range told.GetObjects() {
			if o.GetOutside() {
				viewers = append(viewers, o.GetViewers()...)
			}
		}
	}
	return viewers, nil
}

var errConfinedFiles = errors.New("the key is confined, and to import files is to compare them with all others: " +
	"use a key that isn't confined, or send the documents as JSON Lines")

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
	own := slices.DeleteFunc(rules.Units(closings), func(unit []rules.Step) bool { return s.isOutside(unit[0].Object) })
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

// foreignDepartures returns a problem for each departure of the files that the key may not write. Those count as bad rows.
func (c *confinement) foreignDepartures(files *rules.Set) (problems []string) {
	note := func(object string) {
		if c.isOutside(object) {
			problems = append(problems, fmt.Sprintf("the key is confined, and may not write the departure of %.200q", object))
		}
	}
	for _, batch := range files.Departures() {
		for _, taken := range batch.Taken {
			note(taken.Object)
		}
		for _, leaver := range batch.Leavers {
			note(leaver.Group)
		}
	}
	return problems
}

// ownDepartures returns the batches of the files' departures, without foreignDepartures.
func (c *confinement) ownDepartures(files *rules.Set) []*picketv1.Departures {
	batches := files.Departures()
	if c.confinedTo == nil {
		return batches
	}
	for _, batch := range batches {
		batch.Taken = slices.DeleteFunc(batch.Taken, func(taken *picketv1.Departures_Taken) bool { return c.isOutside(taken.Object) })
	}
	return slices.DeleteFunc(batches, func(batch *picketv1.Departures) bool { return len(batch.Taken) == 0 })
}

// skipForeignLines leaves out a feed's documents and deletions with ids that the key may not name.
func (l *loader) skipForeignLines() {
	l.foreign = map[string]bool{}
	for _, id := range slices.Concat(l.input.ids, slices.Collect(maps.Keys(l.input.deleted.byID))) {
		if id != "" && l.isOutside("doc:"+id) {
			l.foreign[id] = true
			delete(l.input.deleted.byID, id)
		}
	}
}

// leftOutError is nil if the key could load every line.
func (c *confinement) leftOutError() error {
	if len(c.foreign) == 0 {
		return nil
	}
	var names []string
	for _, id := range slices.Sorted(maps.Keys(c.foreign)) {
		names = append(names, "doc:"+id)
	}
	return fmt.Errorf("the key is confined, and may not change these documents, so their lines are not loaded: %s. "+
		"The other lines are. Correct the ids, or leave those lines out", some(names, len(names)))
}
