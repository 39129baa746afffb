package permissions

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// guard tells the store what an applied change could open and close, so that a late copy is refused.
func guard(tx store.Txn, change *picketv1.PermissionChange, changed bool) {
	key, name, opens, closes := direction(change)
	if opens && changed {
		tx.Opens(key, name)
	}
	if closes {
		tx.Closes(key)
	}
}

// guardChange is guard, except that two sources which ask for the very same thing don't make each other late.
func (w *writer) guardChange(change *picketv1.PermissionChange, changed bool) {
	key, name, opens, closes := direction(change)
	if w.protocol3 || w.req.Lift || !opens || !closes {
		guard(w.tx, change, changed)
		return
	}
	asked, err := (&picketv1.PermissionChange{Change: change.Change, Missing: change.Missing}).MarshalVT()
	w.fail(err)
	w.tx.Sets(key, asked, name, changed)
}

// A load sends only the rows that differ, yet it confirms them all. So its note closes one key for its source, and
// whatever weakens a row opens the key of each source that has the row.
func confirmedKey(source string) []byte { return []byte("confirmed by " + source) }

// The other way round, a note is late if a row of its source was weakened since its load compared them.
func weakenedKey(source string) []byte { return []byte("weakened for " + source) }

func guardNote(tx store.Txn, req *picketv1.WritePermissionsRequest) {
	if tx.Protocol() < 4 {
		return
	}
	tx.Closes(confirmedKey(req.Source))
	if req.BasedOn != "" {
		tx.Opens(weakenedKey(req.Source), req.Source)
	}
}

// guardSources is for a change that may open what its slot's sources have closed.
func (w *writer) guardSources(before, after *slot) {
	weakens := after.grants()
	switch {
	case !before.present || after.sameFact(before) || before.isTempWall():
		return
	case before.fact.Restricts():
		weakens = after.strength() < before.strength()
	case before.fact.Relation == keys.Level:
		weakens = after.strength() > before.strength()
	}
	if weakens {
		w.weaken(before)
	}
}

// feeds returns the sources that confirm the fact with each load.
func (s *slot) feeds() []string { return s.others(keys.ByHand, keys.Kept, keys.FolderSource) }

func (w *writer) weaken(s *slot) { w.weakenFeeds(s.feeds(), s.fact.Name()) }

func (w *writer) weakenFeeds(feeds []string, name string) {
	if w.protocol3 {
		return
	}
	for _, source := range feeds {
		w.tx.Opens(confirmedKey(source), name)
		if source != w.req.Source || w.req.Lift {
			w.tx.Closes(weakenedKey(source))
		}
	}
}

// shedSlot is for a wall, a level or a link that leads to one, which something ceases to be under.
func (w *writer) shedSlot(key []byte) *slot {
	s := w.load(key)
	if s.present {
		w.tx.Opens(key, s.fact.Name())
		w.weaken(s)
	}
	return s
}

// guardMove follows a move that leaves the walls and levels of its folders behind.
func (w *writer) guardMove(from, to *folder) {
	if w.protocol3 || from == nil {
		return
	}
	remaining := slices.Collect(w.tree.chain(to))
	var links [][]byte
	for left := range w.tree.chain(from) {
		if slices.Contains(remaining, left) {
			return
		}
		if w.guardShed(left.name) {
			for _, link := range links {
				w.shedSlot(link)
			}
			links = nil
		}
		links = append(links, keys.FactKey(left.name, keys.Parent, ""))
	}
}

// guardLeaver does the same for a membership that has ended.
func (w *writer) guardLeaver(membership *slot) {
	if w.protocol3 {
		return
	}
	groups, links := w.wallsAndWaysAbove(string(membership.fact.Target))
	if len(groups) == 0 {
		return
	}
	remains, sheds := w.stillIn(membership.fact.Name()), false
	for _, left := range groups {
		sheds = !remains(left) && w.guardShed(left) || sheds
	}
	if !sheds {
		return
	}
	w.weaken(membership)
	for _, link := range links {
		if !remains(link.member) {
			w.shedSlot(keys.FactKey(link.member, keys.MemberOf, link.group))
		}
	}
}

// wallsAndWaysAbove returns at least the walled groups at and above one, and the memberships that lead to them.
func (w *writer) wallsAndWaysAbove(group string) (groups []string, links []nesting) {
	if w.sharesGroups() {
		above := w.above(group)
		return above.walled, above.toWalls
	}
	groups = slices.Sorted(maps.Keys(w.principals(group)))
	for _, member := range groups {
		for _, above := range w.groups[member] {
			links = append(links, nesting{member, above})
		}
	}
	return groups, links
}

// guardShed opens the walls and level that a group or folder passes on, once a write, and reports whether it has any.
func (w *writer) guardShed(place string) (restricts bool) {
	if restricts, seen := w.shed[place]; seen {
		return restricts
	}
	if isGroup(place) {
		w.shed[place] = w.shedGroup(place)
	} else {
		w.shed[place] = w.shedFolder(place)
	}
	return w.shed[place]
}

func (w *writer) shedFolder(name string) (restricts bool) {
	var shed [][]byte
	for _, principal := range w.walledOff(name) {
		shed = append(shed, keys.FactKey(name, keys.Blocked, principal))
	}
	if level := keys.FactKey(name, keys.Level, ""); w.has(level) {
		shed = append(shed, level)
	}
	for _, limit := range w.limitsOf(name) {
		shed = append(shed, limit.keyAt(name))
	}
	for _, key := range shed {
		w.shedSlot(key)
	}
	return w.shedRevocations(name) || len(shed) > 0
}

// shedRevocations makes a move late if a viewer or the parent has since been revoked from a folder that it leaves.
func (w *writer) shedRevocations(name string) (hasAny bool) {
	if !w.comparesEnds() {
		return false
	}
	excluded := w.exclusionsOf(name).until
	for _, viewer := range slices.Sorted(maps.Keys(excluded)) {
		w.tx.Opens(keys.FactKey(name, keys.Viewer, viewer), name)
	}
	isCutOff := w.excludesOthers(name)
	if isCutOff {
		w.tx.Opens(parentKey(name), name)
	}
	return isCutOff || len(excluded) > 0
}

// direction says which way a change can move access. A membership or a move can do
// both, since groups and folders bring walls as well as grants. So can a level or an end.
func direction(change *picketv1.PermissionChange) (key []byte, name string, opens, closes bool) {
	switch c := change.Change.(type) {
	case *picketv1.PermissionChange_Add:
		key, _ = relationshipKey(c.Add)
		return key, c.Add.Object, !isRestriction(c.Add) || c.Add.Until != nil, c.Add.Relation != "viewer"
	case *picketv1.PermissionChange_Remove:
		key, _ = relationshipKey(c.Remove)
		return key, c.Remove.Object, c.Remove.Relation != "viewer", !isRestriction(c.Remove)
	case *picketv1.PermissionChange_SetLevel:
		return keys.FactKey(c.SetLevel.Object, keys.Level, ""), c.SetLevel.Object, true, true
	case *picketv1.PermissionChange_Suspend:
		return keys.FactKey(c.Suspend, keys.Suspended, ""), c.Suspend, false, true
	case *picketv1.PermissionChange_Resume:
		return keys.FactKey(c.Resume, keys.Suspended, ""), c.Resume, true, false
	}
	return nil, "", false, false
}
