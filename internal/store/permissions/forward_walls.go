package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/keys"
)

// noteClosing remembers a new fact that walls a group off, or may put a group or an old name behind walls.
func (w *writer) noteClosing(fact keys.Fact) {
	switch name, target := fact.Name(), string(fact.Target); {
	case fact.Relation == keys.Blocked && !isUser(target):
		w.closings[target] = append(w.closings[target], fact)
	case fact.Relation == keys.MemberOf && (!isUser(name) || len(w.newIDs(name)) > 0):
		w.closings[name] = append(w.closings[name], fact)
	}
}

// wallNewNames gives renamed users the walls that the request has put on their old names by way of groups.
func (w *writer) wallNewNames() {
	defer func(held int) { w.details.Held = w.details.Held[:held] }(len(w.details.Held)) // the request asked to lift none
	oldNames := slices.Sorted(maps.Keys(w.closings))
	if slices.ContainsFunc(oldNames, func(name string) bool { return !isUser(name) }) {
		oldNames = w.suffixes(keys.Derived.Key(oldUserPrefix))
	}
	for _, old := range oldNames {
		for _, principal := range slices.Sorted(maps.Keys(w.principals(old))) {
			for _, fact := range w.closings[principal] {
				if fact.Relation == keys.Blocked {
					w.forwardWalls(old, principal, []string{fact.Name()}, visits{})
					continue
				}
				for _, group := range slices.Sorted(maps.Keys(w.principals(string(fact.Target)))) {
					w.forwardWalls(old, group, w.walls.against(group), visits{})
				}
			}
		}
	}
}

func (w *writer) forwardWalls(old, group string, objects []string, seen visits) {
	for _, to := range w.newIDs(old) {
		if !seen.enter(visit{owner: to}) {
			continue
		}
		if !w.principals(to)[group] {
			for _, object := range objects {
				w.keepWall(object, to, group, keys.ByHand)
			}
		}
		w.forwardWalls(to, group, objects, seen)
	}
}
