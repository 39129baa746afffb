package permissions

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// Release 0.1.2 forwarded a change one link at a time. This file applies the entries that it left in a log.

// visits counts how often one walk has come to each place. Splits and merges make the paths to one without number.
type visits map[visit]int

type visit struct {
	owner, target string
	level         uint32
}

// enter reports whether the walk is to go on. It does so twice, since earlier releases followed every path and their
// entries must keep their effect: a change that is applied a second time may alter a slot's sources, but never a third.
func (v visits) enter(at visit) bool {
	v[at]++
	return v[at] <= 2
}

func (w *writer) forwardAsProtocol3(change *picketv1.PermissionChange, s *slot, e edit) (changed bool) {
	if w.links.visited == nil {
		w.links.visited = visits{}
		defer func() { w.links.visited = nil }()
	}
	owner, relation := s.fact.Name(), s.fact.Relation
	// Release 0.1.1 forwarded fewer of a person's changes.
	byHand := e.byHand() && !w.protocol2
	switch {
	case e.missing || e.lift || s.isTempWall():
		return false
	case relation == keys.Level && isUser(owner):
		return byHand && w.forwardClearanceOnPaths(owner, e.strength(), s.closedToAll())
	case relation == keys.Parent && !e.present:
		return byHand && !s.present && w.forwardUnfilingOnPaths(owner)
	case relation == keys.Parent:
		return e.byHand() && w.repeatAtNewIDs(change, s, true)
	case s.fact.Restricts():
		return e.present && w.repeatAtNewIDs(change, s, true)
	}
	// A group's old name stays in use for its members, so a feed that drops a row there closes nothing elsewhere.
	return !e.present && w.repeatAtNewIDs(change, s, byHand)
}

func (w *writer) repeatAtNewIDs(change *picketv1.PermissionChange, s *slot, groupsToo bool) (changed bool) {
	owner, target := s.fact.Name(), string(s.fact.Target)
	if groupsToo || !isGroup(owner) {
		for _, to := range w.newIDs(owner) {
			changed = w.repeatOnPath(change, to, target, s) || changed
		}
	}
	namesPrincipal := s.fact.Relation == keys.Viewer || s.fact.Relation == keys.Blocked || s.fact.Relation == keys.MemberOf
	if namesPrincipal && (groupsToo || !isGroup(target)) {
		for _, to := range w.newIDs(target) {
			changed = w.repeatOnPath(change, owner, to, s) || changed
		}
	}
	return changed
}

// forwardUnfilingOnPaths follows a person who has taken an old id out of its folder.
func (w *writer) forwardUnfilingOnPaths(object string) (changed bool) {
	for _, to := range w.newIDs(object) {
		if !w.links.visited.enter(visit{owner: to}) {
			continue
		}
		before := w.load(keys.FactKey(to, keys.Parent, ""))
		after := before.clone()
		after.carryRevocation()
		changed = w.saveCarried(before, after, keys.ByHand) || changed
		changed = w.forwardUnfilingOnPaths(to) || changed
	}
	return changed
}

func (w *writer) repeatOnPath(change *picketv1.PermissionChange, owner, target string, s *slot) (changed bool) {
	next := w.renamed(change, owner, target, s)
	if !w.links.visited.enter(visit{owner, target, next.GetSetLevel().GetLevel()}) {
		return false
	}
	if owner == s.fact.Name() {
		w.vouchFor(target)
	} else {
		w.vouchFor(owner)
	}
	return w.apply(next)
}

func (w *writer) forwardClearanceOnPaths(user string, level int, pinned bool) (changed bool) {
	for _, to := range w.newIDs(user) {
		if w.links.visited.enter(visit{owner: to}) {
			changed = w.lowerClearance(to, level, pinned) || changed
			changed = w.forwardClearanceOnPaths(to, level, pinned) || changed
		}
	}
	return changed
}

func (w *writer) forwardWallsOnPaths(old, group string, objects []string, visited visits) {
	for _, to := range w.newIDs(old) {
		if visited.enter(visit{owner: to}) {
			w.keepGroupWalls(to, group, objects)
			w.forwardWallsOnPaths(to, group, objects, visited)
		}
	}
}

func (w *writer) relinkAsProtocol3(c *picketv1.CopyRestrictions) {
	w.cutLinks(c.To)
	if c.Vacated && c.From != c.To {
		w.setLink(c.From, place{name: c.To, link: guessedLink})
	}
}

func (w *writer) newIDs(name string) (ids []string) {
	for _, next := range w.linksFrom(name) {
		ids = append(ids, next.name)
	}
	return ids
}

func (w *writer) carryParentAsProtocol3(original, before, after *slot) {
	placers := original.others(keys.FolderSource)
	if len(placers) > 0 && len(before.others(keys.FolderSource)) == 0 && !before.pin.GetClosed() {
		after.put(original.target, placers...)
		w.tx.Opens(after.key, after.fact.Name())
	}
}
