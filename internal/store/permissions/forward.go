package permissions

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// People and feeds go on using the old id of a file, folder, user or group. What they close there would
// protect nothing, so it is repeated at every place that the id reaches (forward_links.go). What they open is not.

const guessed = picketv1.HeldChange_REASON_GUESSED

// forwardChange follows a change that has just been applied to a slot.
func (w *writer) forwardChange(change *picketv1.PermissionChange, before, after *slot, e edit) (changed bool) {
	if w.protocol3 {
		return w.forwardAsProtocol3(change, after, e)
	}
	w.notePin(after.key)
	w.noteDropped(before, after, e)
	w.followClaims(before, after, e)
	if w.links.repeating || e.lift || after.isTempWall() || w.staysBehind(after.fact.Name(), after.fact.Relation, string(after.fact.Target)) {
		return false
	}
	w.links.repeating = true
	defer func() { w.links.repeating = false }()

	owner, relation := after.fact.Name(), after.fact.Relation
	if e.source != keys.DirectorySource && !e.missing {
		changed = w.findSpelling(owner)
		changed = namesPrincipal(relation) && w.findSpelling(string(after.fact.Target)) || changed
	}
	w.guardOtherNames(after, e)
	switch {
	case relation == keys.Parent:
		return w.forwardParent(change, before, after, e)
	case e.missing:
	case relation == keys.Suspended && !e.byHand():
		return w.forwardSuspension(owner, e) || changed
	case relation == keys.MemberOf && e.wallsOnly && !w.standIns:
		return w.endGrantsEverywhere(change, after) || changed
	case relation == keys.Level && isUser(owner):
		return e.byHand() && w.forwardClearance(owner, e.strength(), after.closedToAll()) || changed
	case after.fact.Restricts() == e.present:
		return w.repeatEverywhere(change, after, e) || changed
	}
	return changed
}

// guardOtherNames lets no late write undo a person's parent or clearance under another name, even where it changes nothing.
func (w *writer) guardOtherNames(s *slot, e edit) {
	if relation := s.fact.Relation; e.byHand() && (relation == keys.Parent || relation == keys.Level) {
		for _, other := range w.reach(s.fact.Name())[1:] {
			w.tx.Closes(keys.FactKey(other.name, relation, ""))
		}
	}
}

func namesPrincipal(relation keys.Relation) bool {
	return relation == keys.Viewer || relation == keys.Blocked || relation == keys.MemberOf || relation.IsEnd()
}

// repeatEverywhere repeats a restriction or a revocation under all the other names of its owner and its target.
func (w *writer) repeatEverywhere(change *picketv1.PermissionChange, s *slot, e edit) (changed bool) {
	owners, targets := w.placesToClose(s.fact.Name(), s, e), []place{{name: string(s.fact.Target)}}
	if namesPrincipal(s.fact.Relation) {
		targets = w.placesToClose(targets[0].name, s, e)
	}
	for i, owner := range owners {
		for j, target := range targets {
			if i+j == 0 || owner.name == target.name || w.err != nil {
				continue
			}
			if i > 0 {
				w.vouchFor(owner.name)
			}
			if j > 0 {
				w.vouchFor(target.name)
			}
			if len(owner.paths) > 0 {
				changed = w.forwardProvisionally(s, e, owner, target.name) || changed
			} else {
				changed = w.repeat(w.renamed(change, owner.name, target.name, s), owner) || changed
			}
		}
	}
	return changed
}

// endGrantsEverywhere repeats a walls-only membership wherever other names of its member and its group have one that grants.
func (w *writer) endGrantsEverywhere(change *picketv1.PermissionChange, s *slot) (changed bool) {
	members, groups := w.allNames(s.fact.Name()), w.allNames(string(s.fact.Target))
	if slices.ContainsFunc(members, func(p place) bool { return p.name == groups[0].name }) {
		return false // it nests one of a group's names in another
	}
	for _, member := range members {
		for _, group := range groups {
			if w.load(keys.FactKey(member.name, keys.MemberOf, group.name)).grants() {
				changed = w.apply(w.renamed(change, member.name, group.name, s)) || changed
			}
		}
	}
	return changed
}

// allNames begins with a user's or group's name itself. A group's earlier names stay in use, and so are among them.
func (w *writer) allNames(name string) []place {
	if !isGroup(name) {
		return w.reach(name)
	}
	return w.reach(slices.Insert(w.directoryNames(name), 0, name)...)
}

// placesToClose begins with the name itself.
func (w *writer) placesToClose(name string, s *slot, e edit) []place {
	switch {
	case s.fact.Relation.IsEnd(): // a directory keeps a renamed group's members under its first name
		return w.allNames(name)
	case !isGroup(name) || e.present:
		return w.reach(name)
	case !e.byHand() && e.source != keys.DirectorySource:
		// A group's old name stays in use for its members, so a feed that drops a row there closes nothing elsewhere.
		return []place{{name: name}}
	}
	// A group's earlier names are nested in its later ones, whose walls so hold for them anyway.
	return w.allNames(name)
}

// repeat applies a change at a place, and lists what it closes there by a guess.
func (w *writer) repeat(change *picketv1.PermissionChange, at place) (changed bool) {
	if !at.isGuess() {
		return w.apply(change)
	}
	key, _, _ := factOf(change)
	before := w.load(key)
	changed = w.apply(change)
	applied := w.load(key)
	listed := applied.clone()
	listed.listAsGuessed(before)
	w.store(applied, listed)
	return changed
}

// renamed returns a change to a slot, with another owner and target.
func (w *writer) renamed(change *picketv1.PermissionChange, owner, target string, s *slot) *picketv1.PermissionChange {
	next, object, subject := proto.CloneOf(change), owner, target
	if s.fact.Relation == keys.MemberOf || s.fact.Relation == keys.MemberEnd {
		object, subject = target, owner
	}
	switch r := cmp.Or(next.GetAdd(), next.GetRemove()); {
	case s.fact.Relation == keys.Parent:
		r.Object = object
	case r != nil:
		if r.Object, r.Subject = object, subject; s.fact.Relation.IsEnd() {
			w.keepEarlierEnd(r)
		}
	case s.fact.Relation == keys.Level:
		level := next.GetSetLevel()
		level.Object, level.Level = owner, new(max(level.GetLevel(), uint32(w.ownLevel(owner))))
	default:
		next.Change = &picketv1.PermissionChange_Suspend{Suspend: owner}
	}
	if s.fact.Restricts() {
		next.Source = keys.ByHand // as in carrySlot
	}
	return next
}

// vouchFor notes that a new id is no misspelling, though this store may never have heard of it.
func (w *writer) vouchFor(id string) {
	if isPrincipal(id) {
		w.mark(id)
	} else {
		w.hasContent[id] = true
	}
}

// forwardClearance follows a person who has set the clearance of one of a user's names.
func (w *writer) forwardClearance(user string, level int, pinned bool) (changed bool) {
	w.noteClearance(user, level)
	for _, to := range w.reach(user)[1:] {
		changed = w.lowerClearance(to.name, level, pinned) || changed
	}
	return changed
}

// lowerClearance also pins the clearance, if it was higher or that of the user's other name is pinned.
func (w *writer) lowerClearance(user string, level int, pinned bool) (changed bool) {
	before := w.load(keys.FactKey(user, keys.Level, ""))
	after := before.clone()
	if before.strength() > level {
		after.decideClearance(clearance(keys.ByHand, level))
	} else if pinned || before.allowedClearance() > level {
		after.capClearance(level)
	}
	return w.saveCarried(before, after, keys.ByHand)
}

// guess returns the deferred edit that would undo what a guess has closed, or nil.
func (s *slot) guess() *wire.PermissionPin_Wish {
	if request := s.requestOf(keys.ByHand); reason(request.GetReason()) == guessed {
		return request
	}
	return nil
}

// listAsGuessed lets a person lift what a guess has closed in a document's or folder's slot.
func (s *slot) listAsGuessed(before *slot) {
	switch earlier := before.guess(); {
	case isPrincipal(s.fact.Name()):
	case earlier != nil:
		s.deferEdit(edit{source: keys.ByHand, present: earlier.Present, target: earlier.Target}, guessed)
	case !s.sameFact(before):
		s.deferEdit(edit{source: keys.ByHand, present: before.present, target: before.target}, guessed)
	}
}
