package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// noteClosing remembers a new fact that walls a group off, or may put a group or an old name behind walls.
func (w *writer) noteClosing(fact keys.Fact) {
	switch name, target := fact.Name(), string(fact.Target); {
	case fact.Relation == keys.Blocked && !isUser(target):
		w.closings[target] = append(w.closings[target], fact)
	case fact.Relation == keys.MemberOf && (!isUser(name) || w.hasOtherNames(name)):
		w.closings[name] = append(w.closings[name], fact)
	}
}

// wallNewNames gives renamed users and groups the walls that the request has put on their old names by way of groups.
func (w *writer) wallNewNames() {
	defer func(held int) { w.details.Held = w.details.Held[:held] }(len(w.details.Held)) // the request asked to lift none
	oldNames := slices.Sorted(maps.Keys(w.closings))
	if slices.ContainsFunc(oldNames, func(name string) bool { return !isUser(name) }) {
		oldNames = w.suffixes(keys.Derived.Key(oldUserPrefix))
		if !w.protocol3 {
			oldNames = append(oldNames, w.oldGroups()...)
		}
	}
	for _, old := range oldNames {
		for _, principal := range slices.Sorted(maps.Keys(w.principals(old))) {
			for _, fact := range w.closings[principal] {
				if fact.Relation == keys.Blocked {
					w.forwardWalls(old, principal, []string{fact.Name()})
					continue
				}
				for _, group := range slices.Sorted(maps.Keys(w.principals(string(fact.Target)))) {
					w.forwardAllWalls(old, group)
				}
			}
		}
	}
}

// oldGroups returns the groups that have been renamed. Its first call in a store indexes those of release 0.1.2.
func (w *writer) oldGroups() []string {
	if indexed := keys.Derived.Key(groupsIndexedKey); w.isUsed(keys.Derived.Key(forwardPrefix)) && !w.has(indexed) {
		groups := map[string]bool{}
		w.scan(keys.Derived.Key(forwardPrefix), func(key, _ []byte) {
			if f, ok := ParseForward(key); ok && isGroup(f.From) {
				groups[f.From] = true
			}
		})
		for _, group := range slices.Sorted(maps.Keys(groups)) {
			w.set(oldNameKey(group), nil)
		}
		w.set(indexed, nil)
	}
	return w.suffixes(keys.Derived.Key(oldGroupPrefix))
}

func (w *writer) hasOtherNames(user string) bool {
	return len(w.linksFrom(user)) > 0 || !w.protocol3 && len(w.spellings(user)) > 0
}

// forwardAllWalls is forwardWalls for all of a group's walls. It lists them only for a name that gets copies.
func (w *writer) forwardAllWalls(old, group string) {
	if w.tx.Protocol() < wire.MendsProtocol {
		w.forwardWalls(old, group, w.walls.against(group))
		return
	}
	places := w.reach(old)
	if w.walls.countAgainst(group, 1) == 0 || slices.ContainsFunc(places, func(p place) bool { return p.name == group }) {
		return
	}
	for _, to := range places[1:] {
		if !w.coveredGroups(to.name)[group] {
			w.keepAllWalls(to.name, group, keys.ByHand)
		}
	}
}

func (w *writer) forwardWalls(old, group string, objects []string) {
	if w.protocol3 {
		w.forwardWallsOnPaths(old, group, objects, visits{})
		return
	}
	places := w.reach(old)
	if slices.ContainsFunc(places, func(p place) bool { return p.name == group }) {
		return // the wall is on one of a group's own names, and has been forwarded
	}
	for _, to := range places[1:] {
		w.keepGroupWalls(to.name, group, objects)
	}
}

// keepGroupWalls walls a principal off from some objects, unless it is in the group that is.
func (w *writer) keepGroupWalls(principal, group string, objects []string) {
	if !w.coveredGroups(principal)[group] {
		for _, object := range objects {
			w.keepGroupsWall(object, principal, group, keys.ByHand)
		}
	}
}

// liftsLiveWall reports whether an edit would lift the kept copy of a wall that another name of its principal is still behind.
// No load would make it again, since none of that name's rows changes.
func (w *writer) liftsLiveWall(s *slot, e edit) bool {
	if !e.lift || w.protocol3 || s.fact.Relation != keys.Blocked || !s.has(keys.Kept) {
		return false
	}
	return slices.ContainsFunc(w.groupsOfOtherNames(string(s.fact.Target)), func(group string) bool {
		return w.hasOwnWall(s.fact.Name(), group)
	})
}

// liftsLiveMembership is liftsLiveWall for a kept membership, all of whose walls another name is behind.
func (w *writer) liftsLiveMembership(s *slot, e edit) bool {
	return e.lift && w.endsKeptMembership(s, e) && slices.Contains(w.groupsOfOtherNames(s.fact.Name()), string(s.fact.Target))
}

// groupsOfOtherNames returns the groups that a principal is in only under other names, and those whose walls
// such a group has kept by a membership.
func (w *writer) groupsOfOtherNames(principal string) (groups []string) {
	names := w.namesThatReach(principal)
	for _, name := range names {
		own := w.livePrincipals(principal)
		for _, group := range slices.Sorted(maps.Keys(w.livePrincipals(name))) {
			if !own[group] && !slices.Contains(names, group) {
				groups = slices.Concat(groups, []string{group}, w.keptGroupsOf(group))
			}
		}
	}
	return groups
}

func (w *writer) keptGroupsOf(group string) []string {
	if w.tx.Protocol() < wire.MendsProtocol || !isGroup(group) {
		return nil
	}
	return slices.DeleteFunc(w.targets(group, keys.MemberOf), func(above string) bool {
		return w.isLive(w.load(keys.FactKey(group, keys.MemberOf, above)))
	})
}

func (w *writer) namesThatReach(principal string) []string {
	if w.otherNames == nil {
		w.otherNames = map[string][]string{}
		for _, old := range slices.Concat(w.suffixes(keys.Derived.Key(oldUserPrefix)), w.oldGroups()) {
			for _, to := range w.reach(old)[1:] {
				w.otherNames[to.name] = append(w.otherNames[to.name], old)
			}
		}
	}
	return w.otherNames[principal]
}
