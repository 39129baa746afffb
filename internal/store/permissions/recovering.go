package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A store that waits for its release may lack whatever was written in its gap. An operator repeats that time's restrictions,
// perhaps before the loads that bring what those had closed. So each is taken as if the store had had that already:
//
//   - An unknown name is restricted all the same. It is unproven until a load or a grant names it, and the release waits for that.
//   - A clearance is a lowering, whatever the user has here.
//   - Whoever is taken out of a group, and whatever out of a folder, keeps its walls, though they were never in it here.

// repeatsGap reports whether a source's change is an operator's in such a store. A catch-up has no right to lift.
func (w *writer) repeatsGap(source string) bool {
	return source == keys.ByHand && w.mayLift && !w.req.Lift && w.tx.Protocol() >= wire.MendsProtocol && (w.has(keys.HoldKey) || w.has(keys.LossKey))
}

// refuseOrNoteUnknown ends a write that restricts some names which the store has never seen.
func (w *writer) refuseOrNoteUnknown(names []string) error {
	if len(names) == 0 || !w.repeatsGap(w.sourceOf(&picketv1.PermissionChange{})) {
		return errUnknown(names)
	}
	w.details.UnknownNames = slices.Compact(slices.Sorted(slices.Values(names)))
	w.set(keys.UnprovenPrefix, nil)
	for _, name := range w.details.UnknownNames {
		w.set(keys.Under(keys.UnprovenPrefix, name), nil)
	}
	return w.err
}

// proveNames follows the request's changes.
func (w *writer) proveNames() {
	if w.tx.Protocol() < wire.MendsProtocol || !w.has(keys.UnprovenPrefix) {
		return
	}
	for _, change := range w.req.Changes {
		if change.Missing || w.sourceOf(change) == keys.ByHand && Restricted(change) != nil {
			continue
		}
		for _, name := range append(Restricted(change), change.GetAdd().GetObject(), change.GetAdd().GetSubject()) {
			if name != "" {
				w.delete(keys.Under(keys.UnprovenPrefix, name))
			}
		}
	}
}

var wallsOnlyForms = map[string]string{"member": keys.MemberWalls, "parent": keys.ParentWalls}

// applyInGap is apply for a person's removal of a membership or a parent that may have come only in the gap.
func (w *writer) applyInGap(change *picketv1.PermissionChange) (changed, isApplied bool) {
	r := change.GetRemove()
	wallsOnly := wallsOnlyForms[r.GetRelation()]
	if wallsOnly == "" || change.Missing || w.sourceOf(change) != keys.ByHand || !w.keepsWalls(keys.ByHand) {
		return false, false
	}
	key, _, _ := factOf(change)
	if before := w.load(key); before.present || before.pin.GetClosed() || !w.repeatsGap(keys.ByHand) {
		return false, false
	}
	if !isUser(r.Subject) {
		link := &picketv1.Relationship{Object: r.Object, Relation: wallsOnly, Subject: r.Subject}
		w.apply(&picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_Add{Add: link}})
		return w.apply(change), true
	}
	w.apply(change)
	w.keepMembership(w.load(key), keys.ByHand) // which also brings the walls that loads have yet to give the group
	return true, true
}

// carryRevocationOf is carryRevocation with the slot that was revoked. A catch-up repeats a feed's removal as a person's,
// and marks that feed's request, so that the member is behind the group's walls if the feed asks again. The mark follows too.
func (w *writer) carryRevocationOf(original, to *slot) {
	to.carryRevocation()
	if to.fact.Relation != keys.MemberOf || w.tx.Protocol() < wire.MendsProtocol {
		return
	}
	for _, request := range original.pin.GetWishes() {
		if !request.Restricts {
			continue
		}
		if to.requestOf(request.Source) == nil {
			to.deferEdit(edit{source: request.Source, present: request.Present}, notSentSince)
		}
		to.requestOf(request.Source).Restricts = true
	}
}
