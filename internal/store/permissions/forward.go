package permissions

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
)

// People and feeds go on using the old id of a file, folder, user or group. What they close
// there would protect nothing, so it is forwarded to the new id. What they open is not.

// These begin keys in the bucket keys.Derived: one with an old id and a new one, and one with a user's old name.
const forwardPrefix, oldUserPrefix = "f", "o"

func (w *writer) startForwarding(from, to string) {
	w.set(indexKey(forwardPrefix, from, to), nil)
	w.anyForwarded = new(true)
	if isUser(from) {
		w.set(keys.Derived.Key(oldUserPrefix+from), nil)
	}
}

func (w *writer) stopForwarding(from string) {
	for _, to := range w.newIDs(from) {
		w.delete(indexKey(forwardPrefix, from, to))
		w.delete(keys.Derived.Key(oldUserPrefix + from))
	}
}

// newIDs returns where an object has gone. A file that was split has gone to several.
func (w *writer) newIDs(object string) []string {
	if w.anyForwarded == nil {
		w.anyForwarded = new(w.hasPrefix(keys.Derived.Key(forwardPrefix)))
	}
	if !*w.anyForwarded {
		return nil
	}
	return w.suffixes(indexKey(forwardPrefix, object, ""))
}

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

// forward repeats a change that has just been applied to a slot, if it closes access, at the new ids of both of its names.
func (w *writer) forward(change *picketv1.PermissionChange, s *slot, e edit) (changed bool) {
	if w.repeats == nil {
		w.repeats = visits{}
		defer func() { w.repeats = nil }()
	}
	owner, relation := s.fact.Name(), s.fact.Relation
	// The last release forwarded fewer of a person's changes.
	byHand := e.byHand() && !w.protocol2
	switch {
	case e.missing || e.lift || s.isTempWall():
		return false
	case relation == keys.Level && isUser(owner):
		return byHand && w.forwardClearance(owner, e.strength(), s.closedToAll())
	case relation == keys.Parent && !e.present:
		return byHand && !s.present && w.forwardUnfiling(owner)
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
			changed = w.repeat(change, to, target, s) || changed
		}
	}
	namesPrincipal := s.fact.Relation == keys.Viewer || s.fact.Relation == keys.Blocked || s.fact.Relation == keys.MemberOf
	if namesPrincipal && (groupsToo || !isGroup(target)) {
		for _, to := range w.newIDs(target) {
			changed = w.repeat(change, owner, to, s) || changed
		}
	}
	return changed
}

// forwardUnfiling follows a person who has taken an old id out of its folder.
func (w *writer) forwardUnfiling(object string) (changed bool) {
	for _, to := range w.newIDs(object) {
		if !w.repeats.enter(visit{owner: to}) {
			continue
		}
		before := w.load(keys.FactKey(to, keys.Parent, ""))
		after := before.clone()
		after.carryRevocation()
		changed = w.saveCarried(before, after, keys.ByHand) || changed
		changed = w.forwardUnfiling(to) || changed
	}
	return changed
}

// repeat applies a change to a slot once more, with another owner or target.
func (w *writer) repeat(change *picketv1.PermissionChange, owner, target string, s *slot) (changed bool) {
	next, object, subject := proto.CloneOf(change), owner, target
	if s.fact.Relation == keys.MemberOf {
		object, subject = target, owner
	}
	switch r := cmp.Or(next.GetAdd(), next.GetRemove()); {
	case s.fact.Relation == keys.Parent:
		r.Object = object
	case r != nil:
		r.Object, r.Subject = object, subject
	case s.fact.Relation == keys.Level:
		level := next.GetSetLevel()
		level.Object, level.Level = owner, new(max(level.GetLevel(), uint32(w.single(owner, keys.Level).Level())))
	default:
		next.Change = &picketv1.PermissionChange_Suspend{Suspend: owner}
	}
	if !w.repeats.enter(visit{owner, target, next.GetSetLevel().GetLevel()}) {
		return false
	}
	if s.fact.Restricts() {
		next.Source = keys.ByHand // as in carrySlot
	}
	newID := owner
	if owner == s.fact.Name() {
		newID = target
	}
	if isUser(newID) || isGroup(newID) {
		w.mark(newID)
	} else {
		w.hasContent[newID] = true // it is no misspelling, though this store may never have heard of it
	}
	return w.apply(next)
}

// forwardClearance follows a person who has set the clearance of a user's old name. It lowers that of
// the new name, and pins it if that was higher or the old one is pinned.
func (w *writer) forwardClearance(user string, level int, pinned bool) (changed bool) {
	for _, to := range w.newIDs(user) {
		if !w.repeats.enter(visit{owner: to}) {
			continue
		}
		before := w.load(keys.FactKey(to, keys.Level, ""))
		after := before.clone()
		if before.strength() > level {
			after.decideClearance(clearance(keys.ByHand, level))
		} else if pinned || before.allowedClearance() > level {
			after.capClearance(level)
		}
		changed = w.saveCarried(before, after, keys.ByHand) || changed
		changed = w.forwardClearance(to, level, pinned) || changed
	}
	return changed
}
