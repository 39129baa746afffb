package permissions

import (
	"math"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An end is a restriction in a slot of its own, beside its grant's. So a row that is silent about it never touches it,
// and the table in doc.go holds for it as for a level. Only its sole source may postpone it without a lift.

// applyWithEnd is apply for one of the request's own changes, which may be about both a grant and its end.
func (w *writer) applyWithEnd(change *picketv1.PermissionChange) (changed bool) {
	if r := change.GetAdd(); (r.GetUntil() != nil || r.GetNeverEnds()) && endOf(r) != nil {
		end := &picketv1.PermissionChange{Source: change.Source, Change: &picketv1.PermissionChange_Add{Add: endOf(r)}}
		if r.NeverEnds {
			end.Change = &picketv1.PermissionChange_Remove{Remove: endOf(r)}
		}
		w.vouchFor(r.Object) // a grant may be a newcomer's first
		w.vouchFor(r.Subject)
		changed = w.apply(end)
	}
	if w.tx.Protocol() >= wire.MendsProtocol {
		if w.asksPastEnd(change) {
			return false
		}
		defer w.listIfUnderPassedEnd(change)()
	}
	if w.departures == nil {
		changed = w.applyNotingBarePin(change) || changed
	} else if inGap, isApplied := w.applyInGap(change); isApplied {
		changed = inGap || changed
	} else {
		changed = w.apply(change) || changed
	}
	if end := endOf(change.GetRemove()); end != nil && w.hasLimits() && w.mayLift && w.sourceOf(change) == keys.ByHand {
		w.dropEndByHand(end)
	}
	return changed
}

// endOf returns the end of a viewer or a member as a relationship of its own, and nil for any other relationship.
func endOf(r *picketv1.Relationship) *picketv1.Relationship {
	switch r.GetRelation() {
	case "viewer":
		return &picketv1.Relationship{Object: r.Object, Relation: keys.ViewerUntil, Subject: r.Subject, Until: r.Until}
	case "member":
		return &picketv1.Relationship{Object: r.Object, Relation: keys.MemberUntil, Subject: r.Subject, Until: r.Until}
	}
	return nil
}

func endValue(r *picketv1.Relationship) []byte {
	if r.Until == nil {
		return nil
	}
	return keys.EndValue(r.Until.AsTime().UnixMicro())
}

// dropEndByHand follows a revocation by a person who could have lifted the end. One that only people had set goes with its grant.
func (w *writer) dropEndByHand(end *picketv1.Relationship) {
	key, _ := relationshipKey(end)
	if before := w.load(key); before.present && len(before.others(keys.ByHand)) == 0 {
		after := before.clone()
		after.lowerOwn(edit{source: keys.ByHand})
		if w.overrulesConnector(before, after) {
			return
		}
		w.store(before, after)
		w.tx.Opens(key, end.Object)
		if w.req.CheckEffect {
			w.details.RemovedUntil = keys.EndTimestamp(keys.ParseEnd(before.target))
		}
	}
}

// keepEarlierEnd keeps an end that is forwarded to another name from postponing the one that is there.
func (w *writer) keepEarlierEnd(end *picketv1.Relationship) {
	key, target := relationshipKey(end)
	if there := w.load(key); there.strength() > keys.Strength(target) {
		end.Until = keys.EndTimestamp(keys.ParseEnd(there.target))
	}
}

// endsAgainst returns the ends of a principal's viewers, or of a group's members.
func (w *writer) endsAgainst(relation keys.Relation, principal string) (ends []*slot) {
	if w.hasLimits() {
		for _, owner := range w.walls.against(indexedAs(relation, principal)) {
			ends = append(ends, w.load(keys.FactKey(owner, relation, principal)))
		}
	}
	return ends
}

// noEnd is later than any end.
const noEnd = math.MaxInt64

// until returns the time in an end's key, provisional or not.
func (w *writer) until(key []byte) int64 {
	if value, ok := w.get(key); ok {
		return w.parse(key, value).Until
	}
	return noEnd
}

// hasEnded goes by one gateway's clock, so it is for advice alone.
func (w *writer) hasEnded(grant keys.Fact) bool {
	return w.hasLimits() && w.now >= w.until(keys.FactKey(grant.Name(), grant.Relation.End(), string(grant.Target)))
}
