package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// withoutRaising turns a level with at_most into a person's lowering, or their confirmation of a clearance that is lower already.
func (w *writer) withoutRaising(change *picketv1.PermissionChange) *picketv1.PermissionChange {
	most := change.GetSetLevel()
	if !most.GetAtMost() {
		return change
	}
	level := &picketv1.Level{Object: most.Object, Level: new(min(most.GetLevel(), uint32(w.ownLevel(most.Object))))}
	return &picketv1.PermissionChange{Source: keys.ByHand, Change: &picketv1.PermissionChange_SetLevel{SetLevel: level}}
}

// decideClearance sets a user's level.
func (s *slot) decideClearance(e edit) {
	if e.byHand() {
		s.allowAtMost(e.strength())
	}
	most := s.mostClearanceBy(e.source)
	if allowed := min(e.strength(), most); allowed > s.strength() {
		s.replace(clearance(e.source, allowed)) // the user had this much under their old name, before a stale load, or by this source
	}
	confirms := e.byHand() && !s.protocol3 // as a lowering does: a restore may have lost the feed's higher one
	switch want, have := e.strength(), s.strength(); {
	case want < have, want == have && confirms, e.lowersLost:
		s.close(e)
		s.setClearance(e)
		if s.isLacking(e.source) {
			s.requestOf(e.source).LoweredFrom = uint32(most)
		}
	case want == have && !s.insists(e):
		s.lack(e)
		if s.present {
			s.adopt(e.source)
		}
	case s.closedTo(e.source):
		s.deferEdit(e, pinned)
	case e.byHand():
		s.setClearance(e)
	default:
		s.replace(e)
		s.reopen(e.source)
	}
}

// allowAtMost follows a person's word on a clearance, which replaces what any source could have given back.
func (s *slot) allowAtMost(level int) {
	s.dropRequest(keys.ByHand)
	for _, request := range s.pin.GetWishes() {
		request.LoweredFrom = min(request.LoweredFrom, uint32(level))
	}
}

// mostClearanceBy is the highest that a pin lets one source give.
func (s *slot) mostClearanceBy(source string) int {
	return max(s.allowedClearance(), int(s.requestOf(source).GetLoweredFrom()))
}

// setClearance is replace. But a person who leaves a user part of what feeds gave grants
// nothing: the clearance remains those feeds', and ends when they withdraw it.
func (s *slot) setClearance(e edit) {
	givers := slices.DeleteFunc(s.others(keys.ByHand), func(feed string) bool {
		request := s.requestOf(feed)
		return strength(request.GetPresent(), request.GetTarget()) < e.strength()
	})
	s.replace(e)
	if e.byHand() && e.present && len(givers) > 0 && !s.protocol3 {
		s.sources = givers
	}
}
