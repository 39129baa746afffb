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

// restrictions is all that keeps one document, folder, user or group closed.
// A rename, move, merge, copy or return reads it with restrictionsOf, and passes it on with carry.
type restrictions struct {
	name string
	// own has the name's slots: its walls, limits, level, suspension, parent and clearance, and its pins.
	own []*slot
	// against has the slots of others that name a user or group: the walls against it,
	// and the pins and ends on its grants and on its members.
	against []*slot
	// groups and folder are what it is in, whose walls and level it has too.
	groups []string
	folder *folder
	// link says how they come to the new name.
	link    linkKind
	hearing hearing
}

// copyRestrictions gives the new id of a document, folder, user or group what closed the old one.
func (w *writer) copyRestrictions(c *picketv1.CopyRestrictions, source string) (changed bool) {
	var heard hearing
	switch {
	case w.protocol3:
		w.relinkAsProtocol3(c)
	case c.Guessed && isUser(c.From):
		return w.linkSpelling(c.From, c.To)
	case c.Guessed && isGroup(c.From):
		return w.carryRevokedMembers(c.From, c.To, source)
	default:
		if c.From == c.To && !c.Guessed && !c.Stays && !isPrincipal(c.To) {
			w.freeIfBack(c.To, source)
		}
		heard = w.hearingOf(c)
		w.relink(c, source)
	}
	if c.From == c.To {
		w.mark(c.To)
		return false
	}
	if isUser(c.From) && w.isConnector() {
		return heard == first && w.followRenamedAccount(c.From, c.To)
	}
	w.hasSetOut = w.departures != nil && w.departures.hasSetOut(c, heard)
	defer func() { w.hasSetOut = false }()
	if c.Provisional {
		changed = w.copyProvisionally(c)
	} else {
		changed = w.copyForGood(c, heard, source)
	}
	if w.tx.Protocol() < 5 || isPrincipal(c.To) {
		return changed
	}
	withheld, isAsked := w.withholdLeaver(c, heard)
	return w.followCopy(notedCopy{c, heard, isAsked, w.hasSetOut}, source) || withheld || changed
}

// copyForGood writes the old id's restrictions into the new id's own slots.
func (w *writer) copyForGood(c *picketv1.CopyRestrictions, heard hearing, source string) (changed bool) {
	w.copying = c
	defer func() { w.copying = nil }()
	r := w.restrictionsLeaving(c)
	for _, s := range r.own {
		if !w.protocol3 && isDocument(c.To) && (s.fact.Restricts() || s.pin != nil) {
			w.countWall(c.To)
		}
	}
	if w.err != nil {
		return false
	}
	r.own, r.hearing = w.withoutGuessedGrants(c, w.withoutGates(c, r.own)), heard
	switch {
	case w.protocol3:
	case departs(c) && !w.links.reused[c.From]: // a repeat, so the old id's parent may be the other file's by now
		r.link = mergedLink
	default:
		r.link = w.kindOf(c)
	}
	if !c.Placed {
		r.folder = nil // until the new id is in its folder, nobody can tell what it lacks there
	}
	changed = w.carry(r, c.To, source)
	w.gateByPath(c)
	changed = !c.Strict && w.withholdIfRevoked(c, r, source) || changed
	return !w.protocol3 && isUser(c.From) && w.carryClearance(c.From, c.To) || changed
}

func (w *writer) restrictionsOf(name string) restrictions {
	r := restrictions{name: name}
	if !isGroup(name) || !w.protocol2 {
		prefix := keys.FactPrefix(name)
		suffixes := slices.Concat(w.suffixes(prefix), w.suffixes(keys.PinKey(prefix)))
		if w.anyProvisional() {
			suffixes = append(suffixes, w.suffixes(keys.ProvisionalFactKey(prefix))...)
		}
		slices.Sort(suffixes)
		for _, suffix := range slices.Compact(suffixes) {
			if !w.hasSetOut || keys.Relation(suffix[0]) != keys.Departure {
				r.own = append(r.own, w.load(slices.Concat(prefix, []byte(suffix))))
			}
		}
	}
	if !isUser(name) && !isGroup(name) {
		r.folder = w.folderOf(name)
		return r
	}
	for _, object := range w.walls.against(name) {
		r.against = append(r.against, w.load(keys.FactKey(object, keys.Blocked, name)))
	}
	if !w.protocol2 {
		r.against = append(r.against, w.pinnedGrants(name)...)
	}
	r.against = slices.Concat(r.against, w.endsAgainst(keys.ViewerEnd, name), w.endsAgainst(keys.MemberEnd, name))
	r.groups = slices.DeleteFunc(slices.Sorted(maps.Keys(w.principals(name))), func(group string) bool { return group == name })
	return r
}

func (w *writer) folderOf(object string) *folder {
	return w.tree.folder(w.single(object, keys.Parent).Target)
}

// pinnedGrants returns the slots with a pin on a grant to a principal, or on a membership in it.
// Pins are stored by their object, so a command's first call reads the keys of them all.
func (w *writer) pinnedGrants(principal string) (slots []*slot) {
	if w.links.pinned == nil || w.protocol3 {
		w.links.pinned = map[string][]string{}
		w.scan(keys.Pinned.Key(""), func(key, _ []byte) { w.notePin(keys.Name(key)) })
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(w.links.pinned[principal]))) {
		if s := w.load([]byte(key)); s.pin != nil || len(s.provisional) > 0 {
			slots = append(slots, s)
		}
	}
	return slots
}

// notePin tells pinnedGrants of a fact's key that may have a pin.
func (w *writer) notePin(key []byte) {
	if w.links.pinned == nil {
		return
	}
	if fact := w.parse(key, nil); fact.Relation == keys.Viewer || fact.Relation == keys.MemberOf {
		w.links.pinned[string(fact.Target)] = append(w.links.pinned[string(fact.Target)], string(key))
	}
}

// carry closes a name at least as far as the restrictions closed theirs.
func (w *writer) carry(r restrictions, to, source string) (changed bool) {
	if w.departures != nil && isPrincipal(to) {
		w.departures.renames[to] = append(w.departures.renames[to], r.name)
	}
	for _, s := range r.own {
		key := s.keyAt(to)
		if s.fact.Relation == keys.Parent && !w.protocol3 {
			changed = w.carryParent(s, w.load(key), r, source) || changed
		} else {
			changed = w.carrySlot(s, w.load(key), r.link, source) || changed
		}
		changed = w.passOn(s, provisional.Sure(r.name, to)) || changed
	}
	for _, s := range r.against {
		key := keys.FactKey(s.fact.Name(), s.fact.Relation, to)
		changed = w.carrySlot(s, w.load(key), r.link, source) || changed
		changed = w.restrictAll(key, s) || changed
	}
	if r.folder != nil { // the name is treated as if it had left that folder for its own
		lost := w.withoutFoldersGates(w.copying, w.restrictionsLost(to, r.folder, w.folderOf(to)))
		w.noteUnknownLevel(to)
		w.keep(to, lost, source)
		w.keepFromOthers(to, w.othersFolderLeft(to, r.folder, w.folderOf(to)), w.folderOf(to), "", source)
		w.noteKeptLevels(to, r.folder, w.folderOf(to))
		changed = changed || len(lost.walls) > 0 || lost.level > 0
	}
	if len(r.groups) > 0 {
		changed = w.keepWallsOf(r.groups, to, source) || changed
	}
	return changed
}

// keepWallsOf gives a principal the walls against those of the groups that it isn't in.
func (w *writer) keepWallsOf(groups []string, principal, source string) (changed bool) {
	covered := w.coveredGroups(principal)
	for _, group := range groups {
		changed = !covered[group] && w.keepAllWalls(principal, group, source) || changed
	}
	return changed
}

// carrySlot carries one fact or pin. A wall or level counts as made by hand, since no feed has a row for the
// new id, and its next sync would list it as missing. One that was only kept stays so, and is listed again.
// So is one that its feed has dropped already.
func (w *writer) carrySlot(original, before *slot, link linkKind, source string) (changed bool) {
	defer w.carryOrigins(original, before.key, source)
	after, relation := before.clone(), original.fact.Relation
	switch {
	case original.isTempWall():
	case relation == keys.Suspended && source != keys.ByHand && len(original.others(source)) == 0 && w.mayLift:
		// The source that renames a user says for itself whether they are suspended.
	case w.isSuspendedByFeeds(original, source):
		return w.carrySuspension(original, before.fact.Name())
	case w.isKeptMembership(original):
		return w.carryKeptMembership(original, before, source)
	case original.has(keys.Kept) && len(original.others(keys.Kept)) == 0:
		return w.carryKept(original, before, source)
	case original.fact.Restricts():
		w.carryRestriction(original, after)
	case w.protocol2 && original.pin.GetClosed() && !original.present:
		if !before.present {
			after.close(edit{source: keys.ByHand})
		}
	case original.pin.GetClosed() && relation == keys.Level:
		if !w.protocol2 {
			after.capClearance(original.allowedClearance())
		}
	case original.pin.GetClosed() && !original.present:
		w.carryRevocationOf(original, after)
	case original.wallsOnly:
		w.carryWallsOnly(original, after)
	case relation == keys.Parent:
		w.carryParentAsProtocol3(original, before, after)
	}
	if w.mayNotBelong(original, link) {
		after.listAsGuessed(before)
	}
	return w.saveCarried(before, after, source)
}

// carryRestriction is carrySlot's rule for a wall, level or limit.
func (w *writer) carryRestriction(original, to *slot) {
	switch awaitsLift := w.awaitsLift(original); {
	case awaitsLift && !to.present && to.pin == nil:
		to.present, to.target, to.sources, to.pin = true, original.target, original.sources, proto.CloneOf(original.pin)
	case awaitsLift && w.awaitsLift(to) && to.strength() == original.strength(): // a repeat
	case original.present && original.strength() >= to.strength():
		to.decideRestriction(edit{source: keys.ByHand, present: true, target: original.target})
	}
}

// awaitsLift reports whether a document's or folder's restriction is only that of a feed whose files now lack it.
func (w *writer) awaitsLift(s *slot) bool {
	isOwn := s.fact.Restricts() && !s.fact.Relation.IsEnd() && !isPrincipal(s.fact.Name())
	return w.tx.Protocol() >= wire.MendsProtocol && isOwn && w.copying != nil && s.present &&
		len(s.sources) == 1 && len(s.feeds()) == 1 && reason(s.requestOf(s.sources[0]).GetReason()) == missingRow
}

// mayNotBelong reports whether a slot that is carried over a link is to be listed as a guess.
func (w *writer) mayNotBelong(original *slot, link linkKind) bool {
	return w.isGuessing(link) && (original.fact.Relation == keys.Parent || !w.copying.GetDeclared()) || original.guess() != nil
}

// isGuessing reports whether what is carried over a link may not belong at its end. A strict copy that isn't provisional
// is sure of its restrictions, even where it may give no parent.
func (w *writer) isGuessing(link linkKind) bool { return link != exactLink && !w.copying.GetStrict() }

// carryWallsOnly carries the pin of a walls-only link, and a parent itself. A membership's walls follow as any other's do.
func (w *writer) carryWallsOnly(original, to *slot) {
	if original.pin.GetClosed() {
		w.carryRevocationOf(original, to)
	}
	if to.fact.Relation == keys.Parent && w.tree.check(to.fact.Name(), w.tree.folder(original.target)) == nil {
		for _, placer := range original.others(keys.FolderSource) {
			to.decideWallsOnly(edit{source: placer, present: true, target: original.target})
		}
	}
}

func (w *writer) saveCarried(before, after *slot, source string) (changed bool) {
	w.noteFormer(before, after)
	w.carrying = !w.protocol2
	defer func() { w.carrying = false }()
	w.notePin(after.key)
	if w.save(before, after, source) {
		w.tx.Closes(after.key)
	}
	return !after.sameFact(before)
}

// carryKeptMembership leaves a leaver's new name behind the group's walls. A group's new name needs no such row, since
// the old one keeps its walls.
func (w *writer) carryKeptMembership(original, before *slot, source string) (changed bool) {
	after := before.clone()
	w.carryWallsOnly(original, after)
	changed = w.saveCarried(before, after, source)
	now := w.load(before.key)
	member, group := now.fact.Name(), string(now.fact.Target)
	if member == original.fact.Name() || member == group {
		return changed
	}
	w.keepWallsAgainst(group, member, "", source)
	w.tx.Closes(now.key)
	return true
}

func (w *writer) carryKept(original, before *slot, source string) (changed bool) {
	if original.fact.Relation == keys.Level && !w.protocol3 {
		after := before.clone()
		after.claimLevelsBeneath(original)
		w.saveCarried(before, after, source)
	}
	if original.strength() <= before.strength() {
		w.noteFormer(before, before)
		return false
	}
	if original.fact.Relation == keys.Level {
		w.keepLevel(before.fact.Name(), original.target[0], source)
		return true
	}
	origins := original.pin.GetKeptFrom()
	if len(origins) == 0 {
		origins = []string{original.fact.Name()}
	}
	for _, origin := range origins {
		w.keepWall(before.key, origin, source)
	}
	return true
}

// carryRevocation pins a grant, membership or parent at a new name. One that is there already goes:
// a feed may have learnt the name first, or the name may be an earlier one of the same thing.
//
// No source's agreement is carried: a feed that drops a row because its name has changed agrees to nothing.
func (s *slot) carryRevocation() {
	if s.grants() || !s.closedToAll() {
		s.close(edit{source: keys.ByHand})
	}
	if s.grants() {
		s.remove()
	}
}

// capClearance pins a user's clearance at a new name, so that no feed gives more than a level.
// It raises nothing: the level waits, as a person's deferred edit, until a feed asks for a clearance.
func (s *slot) capClearance(level int) {
	if s.closedToAll() {
		level = min(level, s.allowedClearance())
	}
	if s.strength() > level || !s.closedToAll() {
		s.close(edit{source: keys.ByHand})
	}
	if s.strength() > level {
		s.replace(clearance(keys.ByHand, level))
	}
	s.allowAtMost(level)
	if level > s.strength() {
		s.deferEdit(clearance(keys.ByHand, level), notSentSince)
	}
}

func (s *slot) closedToAll() bool { return s.pin.GetClosed() && len(s.pin.Agreed) == 0 }

// allowedClearance is the highest that a pin lets a feed give.
func (s *slot) allowedClearance() int {
	request := s.requestOf(keys.ByHand)
	return max(s.strength(), strength(request.GetPresent(), request.GetTarget()))
}

func clearance(source string, level int) edit {
	return edit{source: source, present: level > 0, target: []byte{byte(level)}}
}
