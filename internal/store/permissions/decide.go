package permissions

import (
	"bytes"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

type reason = picketv1.HeldChange_Reason

const (
	// notSentSince is the reason of a source that had the row when it was closed. Nothing has been held back yet.
	notSentSince = picketv1.HeldChange_REASON_UNSPECIFIED
	pinned       = picketv1.HeldChange_REASON_PINNED
	missingRow   = picketv1.HeldChange_REASON_MISSING_ROW
	lowerLevel   = picketv1.HeldChange_REASON_LOWER_LEVEL
	kept         = picketv1.HeldChange_REASON_KEPT
	noRight      = picketv1.HeldChange_REASON_NO_RIGHT
)

// An edit is what one change asks of its slot.
type edit struct {
	source  string
	present bool
	target  []byte
	// wallsOnly asks for a membership or parent that grants nothing.
	wallsOnly bool
	// missing says that the source only lacks the row.
	missing bool
	// lift asks for the edit to be applied if it is one that was held back.
	lift bool
	// mayLift says that the caller has the scope lift.
	mayLift bool
	// protocol2 is the writer's.
	protocol2 bool
}

func (e edit) byHand() bool { return e.source == keys.ByHand }

func errNoRight(what string) error {
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight,
		"%s needs the scope lift, which lifts walls, levels and suspensions", what)
}

// decide changes the slot as the edit asks, as far as it may. If it defers the edit, the pin records that
// as what the source has requested. An edit that is not allowed fails the whole write.
func (s *slot) decide(e edit) (deferred, allowed bool) {
	switch relation := s.fact.Relation; {
	case e.lift:
		s.lift(e)
	case s.isTempWall():
		s.decideTempWall(e)
	case s.fact.Restricts():
		if e.byHand() && !e.mayLift && e.strength() < s.strength() {
			return false, false
		}
		s.decideRestriction(e)
	case e.missing:
		s.withdraw(e)
	case relation == keys.Level:
		s.decideClearance(e)
	case !e.present:
		s.revoke(e)
	case e.wallsOnly:
		s.decideWallsOnly(e)
		return false, true
	case relation == keys.Parent:
		s.decideParent(e)
	default:
		s.decideGrant(e)
	}
	return !e.lift && reason(s.requestOf(e.source).GetReason()) != notSentSince, true
}

// isClosedBy reports whether the edit asks for a restriction or a revocation. Those are never held back.
func (s *slot) isClosedBy(e edit) bool {
	switch {
	case s.fact.Restricts():
		return e.present && e.strength() >= s.strength()
	case s.fact.Relation == keys.Level:
		return e.strength() < s.strength()
	}
	return !e.present || e.wallsOnly
}

// lift applies a deferred edit that still stands. A restriction that was made since it was listed has ended it.
func (s *slot) lift(e edit) {
	request := s.requestOf(e.source)
	if reason(request.GetReason()) == notSentSince || request.Present != e.present {
		return
	}
	switch {
	case !e.present:
		s.remove()
	case bytes.Equal(request.Target, e.target):
		s.put(e.target, e.source)
	default:
		return
	}
	s.pin = nil
}

// isTempWall reports whether the fact is part of a load's temporary wall, which the same source takes down again.
func (s *slot) isTempWall() bool {
	return (s.fact.Relation == keys.Blocked || s.fact.Relation == keys.MemberOf) && isTempWallGroup(string(s.fact.Target))
}

func isTempWallGroup(group string) bool { return strings.HasPrefix(group, keys.HoldPrefix) }

func (s *slot) decideTempWall(e edit) {
	switch {
	case e.present:
		s.present = true
		s.addSource(e.source)
	case e.byHand():
		s.remove()
	case s.has(e.source):
		s.dropSources(e.source, keys.ByHand)
	}
}

// strength orders the states of a wall, suspension or level. It is 0 for none.
func strength(present bool, level []byte) int {
	switch {
	case !present:
		return 0
	case len(level) == 0:
		return 1
	}
	return int(level[0])
}

func (e edit) strength() int  { return strength(e.present, e.target) }
func (s *slot) strength() int { return strength(s.present, s.target) }

// replace makes the fact what the edit wants, and its source's alone.
func (s *slot) replace(e edit) {
	if e.present {
		s.put(e.target, e.source)
	} else {
		s.remove()
	}
}

// decideRestriction is for a wall, a suspension, or the level of a document or folder.
func (s *slot) decideRestriction(e edit) {
	switch want, have := e.strength(), s.strength(); {
	case want > have, want < have && e.byHand():
		s.replace(e)
		s.pin = nil
	case want == have && s.present:
		// The restriction is wanted anew, so what was listed before no longer speaks for lifting it.
		s.addSource(e.source)
		s.dropRequests(func(request *wire.PermissionPin_Wish) bool {
			return e.byHand() || request.Source == e.source || reason(request.Reason) == kept || reason(request.Reason) == missingRow
		})
	case want == have:
	case e.missing:
		s.missRestriction(e)
	case len(s.others(e.source)) > 0:
		s.deferEdit(e, pinned)
	case s.fact.Relation == keys.Level:
		s.deferEdit(e, lowerLevel)
	case !e.mayLift:
		s.deferEdit(e, noRight)
	default: // the source's own wall or suspension, and a row that says so
		s.remove()
		s.pin = nil
	}
}

// missRestriction leaves the restriction standing. It is listed unless another feed still has it.
func (s *slot) missRestriction(e edit) {
	switch {
	case !s.has(e.source) && reason(s.requestOf(e.source).GetReason()) == kept:
	case !s.has(e.source) && s.requestOf(e.source) != nil && len(s.others(keys.Kept)) == 0:
		s.deferEdit(e, kept)
	case !s.has(e.source):
		s.dropRequest(e.source)
	case len(s.others(e.source)) == 0:
		s.deferEdit(e, missingRow)
	case len(s.others(e.source, keys.ByHand, keys.Kept)) == 0:
		s.deferEdit(e, pinned)
	default:
		s.dropSources(e.source)
		s.dropRequest(e.source)
	}
}

// closedTo reports whether a pin keeps the source from opening the slot.
func (s *slot) closedTo(source string) bool {
	return s.pin.GetClosed() && source != keys.ByHand && (s.keepsPins || !slices.Contains(s.pin.Agreed, source))
}

// agree ends a pin for a source that no longer asks for what was closed. If it asks again, it means it.
func (s *slot) agree(source string) {
	if s.keepsPins && s.closedTo(source) {
		return
	}
	s.dropRequest(source)
	if s.closedTo(source) {
		s.pin.Agreed = append(s.pin.Agreed, source)
	}
}

// close pins the slot before an edit takes access away, unless a source only takes back what was its own.
func (s *slot) close(e edit) {
	// Whoever closes it agrees, unless the load is in doubt and the pin is older.
	s.keepsPins = s.keepsPins && s.pin.GetClosed() && !e.protocol2
	feeds := s.others(e.source, keys.ByHand)
	if e.byHand() || len(feeds) > 0 {
		pin := s.ensurePin()
		pin.Closed, pin.Agreed = true, nil
		s.dropRequest(keys.ByHand)
		for _, request := range pin.Wishes {
			request.Reason = uint32(notSentSince)
		}
		for _, source := range feeds {
			s.deferEdit(edit{source: source, present: true, target: s.target}, notSentSince)
		}
	}
	s.agree(e.source)
}

// adopt makes a feed a source of the grant that it has too. It takes over from a person, and from the
// source that release 0.1.0 is presumed to have had, so that the grant ends when it leaves the feed.
func (s *slot) adopt(source string) {
	s.dropRequest(source)
	if source == keys.ByHand || s.has(source) {
		return
	}
	if s.sources = s.others(keys.ByHand); s.inherited {
		s.sources = nil
	}
	s.addSource(source)
}

// withdraw is for a grant, membership, parent or clearance whose row the source lacks.
// Only a source that had the row can agree to its end: any other is merely silent.
func (s *slot) withdraw(e edit) {
	if s.requestOf(e.source) != nil {
		s.agree(e.source)
	}
	if s.has(e.source) {
		s.dropSources(e.source)
	}
}

// revoke removes a grant, membership or parent, whoever has it.
func (s *slot) revoke(e edit) {
	if s.present && !bytes.Equal(s.target, e.target) { // it lies in another folder
		s.dropRequest(e.source)
		return
	}
	s.close(e)
	s.remove()
}

// decideGrant adds a viewer or a member.
func (s *slot) decideGrant(e edit) {
	switch {
	case s.grants():
		s.adopt(e.source)
	case s.closedTo(e.source):
		s.deferEdit(e, pinned)
	default:
		s.put(nil, e.source)
		if e.byHand() { // what is granted back belongs again to the feeds that have it
			for _, request := range slices.Clone(s.pin.GetWishes()) {
				s.adopt(request.Source)
			}
		}
		s.pin = nil
	}
}

// decideWallsOnly adds a membership or parent that grants nothing, or ends the grants of the one that is there.
// It moves only what the same feed has placed, and ends no pin.
func (s *slot) decideWallsOnly(e edit) {
	isThere := s.present && bytes.Equal(s.target, e.target)
	switch {
	case isThere && s.grants():
		s.close(e)
	case isThere:
		s.addSource(e.source)
	case s.has(keys.ByHand) || len(s.others(e.source, keys.FolderSource)) > 0:
		return
	default:
		s.put(e.target, e.source)
	}
	s.wallsOnly = true
}

// decideClearance sets a user's level.
func (s *slot) decideClearance(e edit) {
	if e.byHand() {
		s.dropRequest(keys.ByHand)
	}
	if allowed := min(e.strength(), s.allowedClearance()); allowed > s.strength() {
		s.replace(clearance(e.source, allowed)) // the user had this much under their old name
	}
	switch want, have := e.strength(), s.strength(); {
	case want < have:
		s.close(e)
		s.replace(e)
	case want == have:
		s.agree(e.source)
		if s.present {
			s.adopt(e.source)
		}
	case s.closedTo(e.source):
		s.deferEdit(e, pinned)
	default:
		s.replace(e)
		if !e.byHand() {
			s.pin = nil
		}
	}
}

// decideParent puts something in a folder. A load moves only what nobody else has placed.
func (s *slot) decideParent(e edit) {
	isThere := s.present && bytes.Equal(s.target, e.target)
	placedByOthers := !isThere && len(s.others(e.source, keys.FolderSource)) > 0
	switch {
	case isThere && s.grants():
		s.adopt(e.source)
	case !e.byHand() && (placedByOthers || s.closedTo(e.source)):
		if others := s.others(e.source); len(others) > 0 || !s.wallsOnly {
			s.sources = others
		}
		s.deferEdit(e, pinned)
	case e.byHand() && (s.present || s.pin != nil):
		s.close(e)
		s.pin.Closed = false // the person's own source keeps loads off, until one of them agrees
		s.put(e.target, e.source)
	default:
		s.put(e.target, e.source)
		s.pin = nil
	}
}
