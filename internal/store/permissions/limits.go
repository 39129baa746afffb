package permissions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// What leaves a folder keeps its limits, as it keeps its walls:
//
//   - a required group, unless the new place requires it too;
//   - "inherit false", unless the new place is the same private folder under another name, or another with no new reader.
//
// A viewer's end is an exclusion, and is kept as departures.go says.
// A kept wall or required group changes nothing once its object is back where it came from. A kept "inherit false" would
// keep out that folder's own viewers, so it ends then.

// hasLimits spares the entries of earlier protocols every read that is about limits.
func (k *records) hasLimits() bool { return k.tx.Protocol() >= keys.LimitsProtocol }

func noInheritKey(object string) []byte {
	return keys.FactKey(object, keys.NoInherit, keys.InheritSubject)
}

// isPrivate reports whether an object has "inherit false", and no release can end that.
func (w *writer) isPrivate(object string) bool {
	return w.hasLimits() && w.hasOwn(noInheritKey(object))
}

// inherits reports whether an object has the viewers of a folder above it.
func (w *writer) inherits(object string) bool {
	return w.load(parentKey(object)).grants() && !w.isPrivate(object)
}

// limitsOf returns those of a document or folder, provisional or not.
func (w *writer) limitsOf(object string) []folderFact {
	return w.limitsIn(object, keys.NoInherit, keys.Requires, keys.ViewerEnd)
}

// limitsToKeep returns those that limitsLost answers for.
func (w *writer) limitsToKeep(object string) []folderFact {
	if w.comparesEnds() {
		return w.limitsIn(object, keys.NoInherit, keys.Requires)
	}
	return w.limitsOf(object)
}

func (w *writer) limitsIn(object string, relations ...keys.Relation) (limits []folderFact) {
	if !w.hasLimits() {
		return nil
	}
	for _, relation := range relations {
		for _, target := range w.targets(object, relation) {
			limits = append(limits, folderFact{object, relation, target})
		}
	}
	return limits
}

// limitsLost returns the limits that would no longer hold for something that went from one folder to another.
func (w *writer) limitsLost(from, to *folder) []folderFact {
	if !w.hasLimits() {
		return nil
	}
	return memo(&w.revoked.limits, [2]*folder{from, to}, func() (lost []folderFact) {
		remaining, grantsReach := slices.Collect(w.tree.chain(to)), true
		for left := range w.tree.chain(from) {
			if slices.Contains(remaining, left) {
				break
			}
			for _, limit := range w.limitsToKeep(left.name) {
				if (grantsReach || limit.relation == keys.Requires) && w.hasOwn(limit.keyAt(left.name)) && !w.stillHolds(limit, from, to) {
					lost = append(lost, limit)
				}
			}
			grantsReach = grantsReach && !w.isPrivate(left.name)
		}
		return lost
	})
}

// stillHolds reports whether a new place keeps out those whom a limit of the old one did.
func (w *writer) stillHolds(limit folderFact, from, to *folder) bool {
	hasIt := func(f *folder) bool { return w.hasOwn(limit.keyAt(f.name)) }
	chain := slices.Collect(w.tree.chain(to))
	switch limit.relation {
	case keys.Requires:
		return slices.ContainsFunc(chain, hasIt)
	case keys.ViewerEnd:
		return w.endHoldsAsProtocol6(limit, from, to)
	default:
		old := slices.Collect(w.tree.chain(from))
		entersPrivate := slices.ContainsFunc(chain, func(f *folder) bool { return !slices.Contains(old, f) && hasIt(f) })
		return w.isInPrivate(to, limit.folder) || entersPrivate && !w.hasOtherReaders(folderID(to.name), w.viewers(folderID(from.name)))
	}
}

// isInPrivate reports whether a folder is at or below a private one, under that one's name or an exact later one.
func (w *writer) isInPrivate(in *folder, private string) bool {
	names := w.reach(private)
	for f := range w.tree.chain(in) {
		if slices.ContainsFunc(names, func(p place) bool { return p.name == f.name && p.link == exactLink }) && w.isPrivate(f.name) {
			return true
		}
	}
	return false
}

// dropKeptPrivacy follows a move. It ends the "inherit false" that the object kept from folders that it is in again.
func (w *writer) dropKeptPrivacy(object string) {
	if !w.hasLimits() || !w.walls.hasKept() {
		return
	}
	w.dropKept(noInheritKey(object), func(origin string) bool { return w.isInPrivate(w.folderOf(object), origin) })
}
