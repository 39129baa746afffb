package permissions

import (
	"bytes"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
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
	// authoritative says that the source may lift what it alone has, even by lacking the row.
	authoritative bool
	// mayUndoLostMove makes a person's placement count as a move, even to where the object is.
	mayUndoLostMove bool
	// lowersLost makes a person's clearance a lowering, of a higher one that the store may have lost.
	lowersLost bool
	// mayRejoinForWalls lets a membership that is held back be walls-only meanwhile, if a catch-up has marked its request.
	mayRejoinForWalls bool
	// findsOnlyKept says that the slot is a membership which was only kept, so that its member has left.
	findsOnlyKept bool
	// spansNames says that it would end the suspension of a user who has other names, or is in the directory.
	spansNames bool
	// complete says that the source's files are declared whole.
	complete bool
	clock    lackClock
	// relayed is the change's.
	relayed bool
	// exported says that the source is loading an export, and exportedFrom whose the row is there.
	exported     bool
	exportedFrom []string
	// protocol2 and overtaken are the writer's.
	protocol2, overtaken bool
}

func (e edit) byHand() bool { return e.source == keys.ByHand }

func errNoRight(what string) error {
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight,
		"%s needs the scope lift, which lifts walls, levels, suspensions and limits", what)
}

// decide changes the slot as the edit asks, as far as it may. If it defers the edit, the pin records that
// as what the source has requested. An edit that is not allowed fails the whole write.
func (s *slot) decide(e edit) (deferred, allowed bool) {
	if !e.missing && !e.lift {
		s.endLack(e)
	}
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
	case e.wallsOnly && e.relayed:
		s.relayKeptMembership(e)
		return false, true
	case e.wallsOnly:
		s.decideWallsOnly(e)
		return false, true
	case relation == keys.Parent:
		s.decideParent(e)
		if e.relayed {
			s.relayPlacement(e)
		}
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
	case s.fact.Relation == keys.MemberOf && !e.present: // what a leaver kept; a pin against the membership's grants stays
		s.remove()
		s.dropRequest(e.source)
		return
	case len(s.pin.Beneath) > 0 && (!e.present || bytes.Equal(request.Target, e.target)):
		s.lower(e, reason(request.Reason))
		return
	case e.spansNames && reason(request.Reason) == missingRow && len(s.others(e.source)) > 0:
		s.dropSources(e.source)
		s.dropRequest(e.source)
		return
	case !e.present:
		s.remove()
	case s.pin.Reopened && s.grants() && bytes.Equal(s.target, e.target) && bytes.Equal(request.Target, e.target):
		s.addSource(e.source)
	case bytes.Equal(request.Target, e.target), request == s.guess() && len(e.target) > 0 && bytes.Equal(request.Displaced, e.target):
		s.put(e.target, e.source)
	default:
		return
	}
	s.pin = nil
}

// isTempWall reports whether the fact is part of a load's temporary wall, which the same source takes down again.
// A wall that was kept is a real one, whatever its group is called.
func (s *slot) isTempWall() bool {
	if s.has(keys.Kept) && !s.protocol3 {
		return false
	}
	return namesTempWall(s.fact)
}

// IsTempWall is isTempWall for a stored fact.
func IsTempWall(f keys.Fact) bool {
	return namesTempWall(f) && !slices.Contains(strings.Split(f.Sources(), ","), keys.Kept)
}

func namesTempWall(f keys.Fact) bool {
	return (f.Relation == keys.Blocked || f.Relation == keys.MemberOf) && isTempWallGroup(string(f.Target))
}

func isTempWallGroup(group string) bool { return strings.HasPrefix(group, keys.HoldPrefix) }

// decideTempWall lists a temporary wall that a load in doubt merely lacks: another load has put it up, and not finished.
func (s *slot) decideTempWall(e edit) {
	if !s.protocol3 {
		s.pin = nil
	}
	switch {
	case e.present:
		s.present = true
		s.addSource(e.source)
	case e.byHand():
		s.remove()
	case s.has(e.source) && e.missing && s.inDoubt():
		s.deferEdit(e, missingRow)
	case s.has(e.source):
		s.dropSources(e.source, keys.ByHand)
	}
}

// strength orders the states of a restriction or a clearance. It is 0 for none.
func strength(present bool, target []byte) int {
	if !present {
		return 0
	}
	return keys.Strength(target)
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

// decideRestriction is for a wall, a suspension, a limit, or the level of a document or folder.
func (s *slot) decideRestriction(e edit) {
	switch want, have := e.strength(), s.strength(); {
	case want > have:
		s.raise(e.target, e.source)
	case want < have && e.byHand():
		s.replace(e)
		s.pin = nil
	case want == have && s.present:
		// The restriction is wanted anew, so what was listed before no longer speaks for lifting it.
		s.addSource(e.source)
		s.dropRequests(func(request *wire.PermissionPin_Wish) bool {
			why := reason(request.Reason)
			return !s.protocol3 || e.byHand() || request.Source == e.source || why == kept || why == missingRow
		})
	case want == have:
	case e.authoritative && len(s.others(e.source)) == 0:
		s.lowerOwn(e)
	case e.missing:
		s.missRestriction(e)
	case len(s.others(e.source)) > 0:
		s.deferEdit(e, pinned)
		s.keepBeneath(e.source, e.strength())
		if s.has(e.source) && e.spansNames && e.mayLift && !e.overtaken {
			s.dropSources(e.source) // so the user's names are resumed together, with the last source
		}
	case s.fact.Relation == keys.Level:
		s.deferEdit(e, lowerLevel)
		s.keepBeneath(e.source, e.strength()) // another feed may yet share the level, and have it lifted
	case !e.mayLift:
		s.deferEdit(e, noRight)
	default: // the source's own wall, suspension or limit, and a row that says so
		s.lowerOwn(e)
	}
}

// missRestriction leaves the restriction standing. It is listed unless another feed still has all that it closes.
func (s *slot) missRestriction(e edit) {
	switch {
	case !s.has(e.source) && reason(s.requestOf(e.source).GetReason()) == kept:
	case !s.has(e.source) && s.requestOf(e.source) != nil && len(s.others(keys.Kept)) == 0:
		s.deferEdit(e, kept)
	case !s.has(e.source):
		s.dropRequest(e.source)
	case len(s.others(e.source)) == 0, e.spansNames: // the other sources may not have the user's other names
		s.deferEdit(e, missingRow)
	case len(s.others(e.source, keys.ByHand, keys.Kept)) == 0:
		s.deferEdit(e, pinned)
	case s.inDoubt(): // or the other feed could then end the restriction alone
	default:
		s.dropSources(e.source)
		s.dropRequest(e.source)
		s.dropBeneath(e.source)
	}
}

// closedTo reports whether a pin keeps the source from opening the slot.
func (s *slot) closedTo(source string) bool {
	switch {
	case !s.pin.GetClosed() || source == keys.ByHand:
		return false
	case s.pin.Reopened:
		return s.requestOf(source) != nil && !slices.Contains(s.pin.Agreed, source)
	}
	return s.keepsPins || !slices.Contains(s.pin.Agreed, source)
}

// inDoubt reports whether the load may be stale or cut short, so that its source gives up no claim by it.
func (s *slot) inDoubt() bool { return s.keepsPins && !s.protocol3 }

// reopen follows a feed that has opened the slot. That ends the pin for it, and for no feed that has yet to agree.
func (s *slot) reopen(source string) {
	s.dropRequests(func(request *wire.PermissionPin_Wish) bool {
		return request.Source == source || !s.closedTo(request.Source) && !request.Reserves
	})
	if s.protocol3 || source == keys.ByHand || len(s.pin.GetWishes()) == 0 {
		s.pin = nil
		return
	}
	if s.pin.Closed {
		s.pin.Reopened = true
		if !slices.Contains(s.pin.Agreed, source) {
			s.pin.Agreed = append(s.pin.Agreed, source)
		}
	}
}

// insists reports whether a feed still asks for what was closed to it, and another feed has opened.
// It doesn't become a source of that, or the fact would outlast the other feed's word.
func (s *slot) insists(e edit) bool {
	if !s.pin.GetReopened() || !s.closedTo(e.source) || s.has(e.source) {
		return false
	}
	asked := s.requestOf(e.source).Target
	return bytes.Equal(e.target, asked) || s.fact.Relation == keys.Level && bytes.Compare(e.target, asked) > 0
}

// keepsFewerOut reports whether a source has given up a request that stood in its own way or in another's.
func (s *slot) keepsFewerOut(before *slot) bool {
	return before.isReserved() && !s.isReserved() && !s.pin.GetClosed() || before.pin.GetReopened() && s.pin == nil || s.beginsLack(before)
}

// agree ends a pin for a source that no longer asks for what was closed. If it asks again, it means it.
func (s *slot) agree(source string) {
	if s.keepsPins && s.closedTo(source) {
		return
	}
	if s.closedTo(source) {
		s.pin.Agreed = append(s.pin.Agreed, source)
	}
	s.dropRequest(source)
	if s.pin.GetReopened() && len(s.pin.Wishes) == 0 {
		s.pin = nil
	}
}

// close pins the slot before an edit takes access away, unless a source only takes back what was its own.
func (s *slot) close(e edit) {
	// Whoever closes it agrees, unless the pin is older.
	wasClosedToIt := s.closedTo(e.source)
	s.keepsPins = s.keepsPins && s.pin.GetClosed() && !e.protocol2
	feeds := s.others(e.source, keys.ByHand, keys.ExportedHand, keys.Kept)
	if e.byHand() || len(feeds) > 0 {
		pin := s.ensurePin()
		pin.Closed, pin.Reopened, pin.Agreed = true, false, nil
		s.dropRequest(keys.ByHand)
		for _, request := range pin.Wishes {
			request.Reason, request.Reserves, request.LackedSince, request.LoweredFrom = uint32(notSentSince), false, 0, 0
			request.Restricts = request.Restricts && !bytes.Equal(request.Target, s.target)
		}
		for _, source := range feeds {
			s.deferEdit(edit{source: source, present: true, target: s.target}, notSentSince)
		}
	}
	if wasClosedToIt {
		s.lack(e)
	} else {
		s.agree(e.source)
	}
}

// adopt makes a feed a source of the grant that it has too. It takes over from a person, and from the
// source that release 0.1.0 is presumed to have had, so that the grant ends when it leaves the feed.
// The source "folders" takes over from nobody.
func (s *slot) adopt(source string) {
	if (!s.inDoubt() || !s.closedTo(source)) && !s.isLacking(source) {
		s.dropRequest(source)
	}
	switch {
	case source == keys.ByHand || s.has(source):
		return
	case source == keys.FolderSource && !s.protocol3:
	case s.inherited:
		s.sources = nil
	default:
		s.sources = s.others(keys.ByHand, keys.ExportedHand)
	}
	s.addSource(source)
}

// withdraw is for a grant, membership, parent or clearance whose row the source lacks.
// Only a source that had the row can agree to its end: any other is merely silent.
func (s *slot) withdraw(e edit) {
	switch {
	case s.inDoubt() && s.fact.Relation == keys.Parent:
		s.reserve(e.source)
	case s.inDoubt() && s.fact.Relation == keys.Level && s.has(e.source) && s.closedTo(e.source):
		s.deferEdit(clearance(keys.ByHand, s.allowedClearance()), notSentSince) // the current file gives this much back
		s.noteDropped(e)
	case s.requestOf(e.source) != nil:
		s.lack(e)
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
	case s.grants() && !s.pin.GetReopened():
		s.adopt(e.source)
	case s.closedTo(e.source):
		s.deferEdit(e, pinned)
		if e.mayRejoinForWalls && (!s.present || e.findsOnlyKept) && s.requestOf(e.source).Restricts {
			s.put(nil, e.source)
			s.wallsOnly = true
		}
	case s.grants() && !e.byHand():
		s.adopt(e.source)
	default:
		if !s.grants() {
			s.put(nil, e.source)
		}
		if e.byHand() { // what is granted back belongs again to the feeds that have it
			for _, request := range slices.Clone(s.pin.GetWishes()) {
				if stillAsks(request, e.clock) {
					s.adopt(request.Source)
				}
			}
		}
		s.reopen(e.source)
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
		if s.mirrorMayGrant() && !s.has(e.source) {
			s.close(e)
		}
		s.addSource(e.source)
	case s.has(keys.ByHand) || len(s.others(e.source, keys.FolderSource)) > 0 || s.isReservedAgainst(e):
		return
	default:
		s.put(e.target, e.source)
	}
	s.wallsOnly = true
}
