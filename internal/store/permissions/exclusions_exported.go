package permissions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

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

// exportedParentsProtocol is the first in which an export can hand a parent over.
const exportedParentsProtocol = 7

// holdForExport takes a parent from the load that has just set it, to stand for a person of the export's cluster until a
// feed names the same folder. It does nothing if that load was held back, or others have placed the object too.
func (s *slot) holdForExport(isThere bool) {
	if isThere && s.grants() && !s.has(keys.ByHand) && len(s.others(keys.FolderSource)) == 1 {
		s.sources = []string{keys.ExportedEnds}
	}
}
