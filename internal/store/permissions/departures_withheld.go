package permissions

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A file that an import takes out of a folder with a revocation is withheld from everyone, and one release serves it to
// all of its new folder's viewers. So the departure for that folder's revocations waits. It is dropped by the release,
// and is given if the file comes to be served in any other way.

// mayServe reports whether a change to a slot could give a withheld id readers.
func mayServe(before, after *slot) bool {
	if after.fact.Relation == keys.Viewer {
		return after.present && isDocument(after.fact.Name())
	}
	return after.fact.Relation == keys.Parent && (after.grants() || before.isRevoked())
}

func (w *writer) isWithheld(object string) bool { return w.load(parentKey(object)).shown().isRevoked() }

func (d *departureWriter) waitingAt(id string) []*wire.DraftDeparture {
	waiting, _ := d.readLeaving(keys.WaitingPrefix, id, "")
	return waiting.Drafts
}

func (d *departureWriter) setWaiting(id string, drafts []*wire.DraftDeparture) {
	d.saveLeaving(keys.WaitingPrefix, id, "", &wire.Leaving{Drafts: distinctAt(id, drafts)}, nil)
}

// endWaiting follows a request that has changed the parents or viewers of withheld ids.
func (d *departureWriter) endWaiting() {
	w := d.w
	hasSource := func(change *picketv1.PermissionChange) bool { return w.sourceOf(change) != keys.ByHand }
	isRelease := w.req.Lift || !w.keepsWalls(keys.ByHand) && !slices.ContainsFunc(w.req.Changes, hasSource)
	for _, id := range slices.Sorted(maps.Keys(d.served)) {
		waiting := d.waitingAt(id)
		if len(waiting) == 0 || w.isWithheld(id) && (isRelease || !isDocument(id) || len(w.ownViewers(id).until) == 0) {
			continue
		}
		for _, draft := range waiting {
			if !isRelease {
				d.give(id, draft)
			}
		}
		d.setWaiting(id, nil)
	}
}

// passWaiting is for a file that moves on while it is withheld. Back below a folder, it owes that one nothing.
func (d *departureWriter) passWaiting(c notedCopy, drafts []*wire.DraftDeparture) (due []*wire.DraftDeparture) {
	w := d.w
	if c.Provisional {
		drafts = underQuestions(drafts, questionOf(c.CopyRestrictions))
	}
	if len(drafts) == 0 || len(w.ownViewers(c.To).until) > 0 {
		return drafts
	}
	if w.isWithheld(c.To) {
		d.setWaiting(c.To, slices.Concat(d.waitingAt(c.To), drafts))
		return nil
	}
	above := slices.Concat([]string{c.To}, w.grantPath(w.folderOf(c.To)))
	return d.without(drafts, func(rules *wire.FrozenRules) bool { return slices.Contains(above, rules.Holder) })
}

// inheritWaiting returns copies of the departures that wait at a path's last folder, for what leaves that while it is withheld.
func (f *freezer) inheritWaiting(path []string, in scope, known *[]string) (drafts []*wire.DraftDeparture) {
	for _, draft := range f.live.departures.waitingAt(path[len(path)-1]) {
		if name, _ := f.put(&wire.Frozen{Departure: draft.Departure}); !slices.Contains(*known, name) {
			*known = append(*known, name)
			draft.Departure = f.withViewers(name, f.viewersOf(path, in))
			drafts = append(drafts, draft)
		}
	}
	return drafts
}
