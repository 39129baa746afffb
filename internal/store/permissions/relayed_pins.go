package permissions

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An export has its pins whole. A slot that had none gets the export's, and then decides every write as its origin does.
// One that had another can't tell which is the later, so it holds back every source that either does.

// applyWithPin applies one of the request's changes, and then its exported pin.
func (w *writer) applyWithPin(change *picketv1.PermissionChange) (changed bool) {
	if len(change.ExportedPin) == 0 {
		return w.applyWithEnd(w.withoutRaising(change))
	}
	key, target, present := factOf(change)
	first := w.load(key)
	if first.fact.Restricts() && w.tx.Protocol() >= wire.MendsProtocol {
		return w.applyWithClaims(change, key)
	}
	own, isAlone := keys.ExportedPin(first.fact, first.pin), change.Relayed && change.GetAdd() == nil
	if isAlone && bytes.Equal(own, change.ExportedPin) {
		return false
	}
	if !isAlone {
		changed = w.applyWithEnd(w.withoutRaising(change))
	}
	before, theirs := w.load(key), &slot{pin: &wire.PermissionPin{}}
	w.fail(theirs.pin.UnmarshalVT(change.ExportedPin))
	isElsewhere := before.fact.Relation == keys.Parent && !isAlone && (before.present != present || present && !bytes.Equal(before.target, target))
	if w.err != nil || isElsewhere { // a pin would keep it in a folder that nobody there has chosen
		return changed
	}
	theirs.dropRequests(func(request *wire.PermissionPin_Wish) bool { return keys.StaysInCluster(before.fact, request) })
	after := before.clone()
	source := w.sourceOf(change)
	isHeld := !isAlone && source != keys.ByHand && reason(before.requestOf(source).GetReason()) != notSentSince
	if (len(own) == 0 || bytes.Equal(own, change.ExportedPin)) && !isHeld && (theirs.isClosedToAll() || !before.isClosedToAll()) {
		after.takePin(theirs)
	} else {
		after.addPin(theirs)
	}
	w.store(before, after)
	return changed
}

// applyWithClaims is applyWithPin for a level or an end. What lies beneath that in the export's cluster does so here too.
func (w *writer) applyWithClaims(change *picketv1.PermissionChange, key []byte) (changed bool) {
	if isAlone := change.Relayed && change.GetAdd() == nil && change.GetSetLevel().GetLevel() == 0; !isAlone {
		changed = w.applyWithEnd(change)
	}
	var theirs wire.PermissionPin
	w.fail(theirs.UnmarshalVT(change.ExportedPin))
	before := w.load(key)
	after := before.clone()
	for _, claim := range theirs.Beneath {
		if level := keys.Strength(claim.Target); level <= after.strength() {
			after.addBeneath(claim.Source, level, reason(claim.Reason))
		}
	}
	w.store(before, after)
	return changed
}

// isClosedToAll reports whether the pin holds back every source that hasn't agreed, even one that has never had the row.
func (s *slot) isClosedToAll() bool { return s.pin.GetClosed() && !s.pin.Reopened }

// takePin keeps only the requests of sources that the other pin knows nothing of.
func (s *slot) takePin(theirs *slot) {
	s.dropRequests(func(request *wire.PermissionPin_Wish) bool {
		return theirs.requestOf(request.Source) != nil || slices.Contains(theirs.pin.Agreed, request.Source)
	})
	pin := s.ensurePin()
	pin.Closed, pin.Reopened, pin.Agreed = theirs.pin.Closed, theirs.pin.Reopened, theirs.pin.Agreed
	pin.Wishes = append(theirs.pin.Wishes, pin.Wishes...)
}

// addPin closes the slot to whom either pin closes it.
func (s *slot) addPin(theirs *slot) {
	ours, pin := s.clone(), s.ensurePin()
	pin.Closed = pin.Closed || theirs.pin.Closed
	pin.Reopened = pin.Closed && !ours.isClosedToAll() && !theirs.isClosedToAll()
	for _, request := range theirs.pin.Wishes {
		s.addRequest(request, ours)
	}
	sources := slices.Concat(pin.Agreed, theirs.pin.Agreed)
	for _, request := range pin.Wishes {
		sources = append(sources, request.Source)
	}
	pin.Agreed = nil
	for _, source := range sources {
		isOpen := !ours.closedTo(source) && !theirs.closedTo(source)
		if isOpen && pin.Closed && source != keys.ByHand && !slices.Contains(pin.Agreed, source) {
			pin.Agreed = append(pin.Agreed, source)
		}
	}
	for _, source := range theirs.pin.Agreed {
		if s.fact.Relation == keys.MemberOf && s.closedTo(source) { // there its row would put the member behind the group's walls
			if s.requestOf(source) == nil {
				s.deferEdit(edit{source: source}, notSentSince)
			}
			s.requestOf(source).Restricts = true
		}
	}
}

// addRequest makes the source's request as strict as another cluster's too.
func (s *slot) addRequest(theirs *wire.PermissionPin_Wish, ours *slot) {
	request := s.requestOf(theirs.Source)
	if request == nil {
		request = theirs
		s.pin.Wishes = append(s.pin.Wishes, request)
	}
	if ours.closedTo(theirs.Source) && ours.requestOf(theirs.Source).GetLackedSince() == 0 || theirs.LackedSince == 0 {
		request.LackedSince = 0
	} else {
		request.LackedSince = max(request.LackedSince, theirs.LackedSince)
	}
	request.Dropped, request.Removed = request.Dropped && theirs.Dropped, request.Removed && theirs.Removed
	request.LoweredFrom = min(request.LoweredFrom, theirs.LoweredFrom)
	namesOtherFolder := s.fact.Relation == keys.Parent && !bytes.Equal(request.Target, theirs.Target)
	request.Restricts, request.Reserves = request.Restricts || theirs.Restricts || namesOtherFolder, request.Reserves || theirs.Reserves
	if s.fact.Relation == keys.Level && theirs.Present && bytes.Compare(theirs.Target, request.Target) < 0 {
		request.Target = theirs.Target
	}
}

// onlyBringsWalls reports whether a request is addPin's note, of a source that hasn't asked for the membership.
func onlyBringsWalls(request *wire.PermissionPin_Wish) bool { return !request.Present }
