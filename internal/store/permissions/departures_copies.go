package permissions

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A load sends each copy to a new id twice: before its rows, and once the new id is in its folder. The old path is
// frozen at the first. An import of files has other ways to deal with some revocations, and says which only at the second,
// so its departures wait for that. The departures that the old id has already are carried as any restriction is.

// These, an old id and a new one, in the bucket keys.Derived, hold a wire.Leaving. The digit is the format's version.
const copiedPrefix, suspectedPrefix = "Copied1/", "Suspected1/"

type notedCopy struct {
	*picketv1.CopyRestrictions
	heard hearing
	// isAsked says that the folders' revocations are a question, or have been.
	isAsked   bool
	hasSetOut bool
}

func prefixOf(c *picketv1.CopyRestrictions) string {
	if c.Provisional {
		return suspectedPrefix
	}
	return copiedPrefix
}

// hasSetOut reports whether a copy only goes on with, or repeats, one that the store has had. The departures that
// the old id has taken since are then none of the text's.
func (d *departureWriter) hasSetOut(c *picketv1.CopyRestrictions, heard hearing) bool {
	leaving, _ := d.readLeaving(prefixOf(c), c.From, c.To)
	return len(leaving.Path) > 0 && c.Placed || leaving.Arrived && heard == repeated && !c.Anew && c.EndsAt <= leaving.MovedAt
}

// departToNewID takes the departures that objects have been given in this request, and adds to them.
func (d *departureWriter) departToNewID(c notedCopy, fresh map[string][]*wire.DraftDeparture) {
	if c.Guessed && !isDocument(c.To) { // it only takes in another folder's files, each of which has a copy of its own
		return
	}
	prefix, path := prefixOf(c.CopyRestrictions), d.old.pathOf(c.From)
	leaving, covered := d.readLeaving(prefix, c.From, c.To)
	if c.hasSetOut && leaving.Arrived {
		return
	}
	if len(leaving.Path) == 0 {
		leaving, covered = &wire.Leaving{Path: path}, coverage{}
		d.forget(c.To, (*wire.Leaving).GetArrived) // if this text goes where earlier text went, that is no repeat
		_, onItsWay := d.readLeaving(leavingPrefix, c.From, "")
		maps.Copy(covered, onItsWay)
	}
	inherited := slices.DeleteFunc(d.old.inherit(path, scope{}, &leaving.Inherited), func(draft *wire.DraftDeparture) bool {
		return c.hasSetOut && d.isCovered(draft.Departure, covered) // its folder has moved in the same load
	})
	leaving.Drafts = slices.Concat(leaving.Drafts, inherited,
		d.old.freeze(leaving.Path, everyHolder, scope{}, covered), d.old.freeze(path, everyHolder, scope{}, covered))
	var drafts, waiting []*wire.DraftDeparture
	isDue := c.Placed || c.Declared || c.Named
	if isDue {
		drafts, waiting = d.dueAtNewID(c, leaving.Path, leaving.Drafts)
		leaving.Drafts = nil
	}
	drafts = append(drafts, fresh[c.From]...)
	if c.Provisional {
		drafts = underQuestions(drafts, questionOf(c.CopyRestrictions))
	} else if isDue {
		d.coverFirstPlace(c, leaving, covered)
	}
	if isDue {
		drafts = append(drafts, d.passWaiting(c, slices.Concat(waiting, d.waitingAt(c.From)))...)
	}
	for _, draft := range drafts {
		if d.give(c.To, draft) {
			put(&d.closedIDs, c.To, true)
		}
	}
	fresh[c.To] = distinctAt(c.To, slices.Concat(fresh[c.To], drafts))
	if c.Placed {
		leaving, covered = &wire.Leaving{}, nil
	}
	if c.Placed && c.heard != unrecorded {
		leaving.Arrived, leaving.MovedAt = true, c.EndsAt
	}
	d.saveLeaving(prefix, c.From, c.To, leaving, covered)
}

func (d *departureWriter) isCovered(departure *wire.Departure, covered coverage) bool {
	return !slices.ContainsFunc(departure.Exclusions, func(name string) bool { return d.old.uncovered(name, covered[d.rules(name).GetHolder()]) != "" })
}

// forget deletes some of the records of the copies from an id.
func (d *departureWriter) forget(id string, isStale func(*wire.Leaving) bool) {
	for _, prefix := range []string{copiedPrefix, suspectedPrefix} {
		if !d.w.isUsed(keys.Derived.Key(prefix)) {
			continue
		}
		for _, to := range d.w.suffixes(indexKey(prefix, id, "")) {
			if leaving, _ := d.readLeaving(prefix, id, to); isStale(leaving) {
				d.w.delete(indexKey(prefix, id, to))
			}
		}
	}
}

// coverFirstPlace keeps a new id's way to its folder from being a further move from under the same exclusions.
// Until its load has placed it, it lies in no folder, or in the old id's.
func (d *departureWriter) coverFirstPlace(c notedCopy, copied *wire.Leaving, departed coverage) {
	leaving, covered := d.readLeaving(leavingPrefix, c.To, "")
	switch hasFolder := d.w.folderOf(c.To) != nil; {
	case !hasFolder || !c.Placed && d.old.view.folderOf(c.To) == nil:
		for holder, names := range departed {
			if holder == c.From {
				holder = c.To
			}
			covered[holder] = append(covered[holder], names...)
		}
		leaving.Inherited = nameSet(leaving.Inherited, copied.Inherited)
	case c.Placed && len(leaving.Path) == 0:
		leaving, covered = &wire.Leaving{}, nil
	}
	d.saveLeaving(leavingPrefix, c.To, "", leaving, covered)
}

// dueAtNewID leaves out of the departures of a file's old path what the rules of an import of files answer for.
// It returns apart those that wait while the file is withheld.
func (d *departureWriter) dueAtNewID(c notedCopy, path []string, drafts []*wire.DraftDeparture) (due, waiting []*wire.DraftDeparture) {
	if len(drafts) == 0 || c.Declared || c.Named {
		return drafts, nil
	}
	w, to := d.w, d.w.folderOf(c.To)
	hasViewers := len(w.ownViewers(c.To).until) > 0
	areFoldersRevocations := func(rules *wire.FrozenRules) bool { return !isDocument(rules.Holder) && areRevocations(rules) }
	inherited := slices.DeleteFunc(slices.Clone(drafts), func(draft *wire.DraftDeparture) bool { return !draft.Inherited })
	drafts = slices.DeleteFunc(drafts, (*wire.DraftDeparture).GetInherited)
	switch {
	case !hasViewers && to != nil && len(path) > 1 && w.isSameFolder(path[1], to.name):
		// It has stayed in its folder, or come along with that, which has departed for all that is above.
		return d.without(drafts, func(rules *wire.FrozenRules) bool { return rules.Holder != c.From }), nil
	case !hasViewers && w.isWithheld(c.To):
		waiting = d.without(drafts, func(rules *wire.FrozenRules) bool { return !areFoldersRevocations(rules) })
		drafts = d.without(drafts, areFoldersRevocations)
	case c.Unchanged && !c.Strict, c.isAsked && !hasViewers: // it was served already, or a person has released it
		drafts = d.without(drafts, areFoldersRevocations)
	}
	if c.Provisional && !hasViewers && to != nil && !w.hasOtherReaders(folderID(to.name), w.readersOf(path[:d.old.endOfStretch(path, 0)]...)) {
		// Nobody gains, so the folders that are above both places are worth no question.
		above := w.grantPath(to)
		drafts = d.without(drafts, func(rules *wire.FrozenRules) bool { return slices.Contains(above, rules.Holder) })
	}
	return slices.Concat(drafts, inherited), waiting
}

// areRevocations tells a holder's frozen revocations from its frozen ends.
func areRevocations(rules *wire.FrozenRules) bool { return rules.Rules[0].Until == 0 }

// without returns some drafts less some of their exclusions, and less the drafts that have no others.
func (d *departureWriter) without(drafts []*wire.DraftDeparture, isDropped func(*wire.FrozenRules) bool) (rest []*wire.DraftDeparture) {
	for _, draft := range drafts {
		draft = proto.CloneOf(draft)
		draft.Departure.Exclusions = slices.DeleteFunc(draft.Departure.Exclusions, func(name string) bool {
			return len(d.rules(name).GetRules()) > 0 && isDropped(d.rules(name))
		})
		if len(draft.Departure.Exclusions) > 0 {
			rest = append(rest, draft)
		}
	}
	return rest
}

// underQuestions returns the departures of a move that is only suspected. With no questions, it changes nothing.
func underQuestions(drafts []*wire.DraftDeparture, questions provisional.Paths) (asked []*wire.DraftDeparture) {
	for _, draft := range drafts {
		paths := provisional.Paths(draft.Paths).Along(questions)
		asked = append(asked, &wire.DraftDeparture{Departure: draft.Departure, Paths: paths, Giver: draft.Giver, Inherited: draft.Inherited})
	}
	return asked
}

// distinctAt returns an id's drafts with one for each departure, however many ways that has come by.
func distinctAt(id string, drafts []*wire.DraftDeparture) (distinct []*wire.DraftDeparture) {
	known := map[string]*wire.DraftDeparture{}
	for _, draft := range drafts {
		paths := place{name: id, paths: draft.Paths}.pathsFrom(draft.Giver)
		encoded, _ := draft.Departure.MarshalVT() // that can't fail
		if same := known[string(encoded)]; same != nil {
			same.Paths = provisional.Paths(same.Paths).Or(paths)
			continue
		}
		known[string(encoded)] = &wire.DraftDeparture{Departure: draft.Departure, Paths: paths, Giver: id, Inherited: draft.Inherited}
		distinct = append(distinct, known[string(encoded)])
	}
	return distinct
}
