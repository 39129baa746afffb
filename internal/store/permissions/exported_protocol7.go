package permissions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// Departures have replaced it.

// An export brings revocations and ends that have no grant. The parents that are loaded with them are no moves from
// under them, but any later first parent is.

// applyNotingBarePin is apply, and notes a viewer's revocation that is new and takes no grant away.
func (w *writer) applyNotingBarePin(change *picketv1.PermissionChange) (changed bool) {
	if change.GetRemove().GetRelation() != "viewer" {
		return w.apply(change)
	}
	key, _ := relationshipKey(change.GetRemove())
	_, wasExcluded := w.newExclusions[string(key)]
	changed = w.apply(change)
	if _, isExcluded := w.newExclusions[string(key)]; changed {
		delete(w.barePins, string(key))
	} else if isExcluded && !wasExcluded {
		put(&w.barePins, string(key), true)
	}
	return changed
}

// isSparedByFirstPlace is comesWithFirstPlace, with what an export brings.
func (w *writer) isSparedByFirstPlace(h holder, r regain, source string) bool {
	end := w.load(keys.FactKey(h.name, keys.ViewerEnd, r.excluded))
	if _, isNew := w.newExclusions[string(end.key)]; end.has(keys.ExportedEnds) && !isNew {
		return false
	}
	if w.barePins[string(keys.FactKey(h.name, keys.Viewer, r.excluded))] {
		if !w.has(end.key) {
			return true
		}
		h.excluded = newViewerSet(map[string]int64{r.excluded: w.until(end.key)}) // the end is judged without the revocation
	}
	return w.comesWithFirstPlace(h, r, source)
}
