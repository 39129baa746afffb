package permissions

import (
	"time"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A feed may drop a row by accident: a file is cut short, a join fails, or a directory empties a group before it fills it again.
// But an accident lasts a night, and a leaver is gone for longer. So a source agrees to a pin only when it has done without the
// row for pinOutlasts, or in files that are declared complete. That holds however it says so: by a missing row, a removal or a
// lower clearance. If the source asks for the row before it has agreed, the time starts again.
//
// A file must say so again at the end of that time, since a monthly feed may be cut once. A removal is sent only once, and stands.

const pinOutlasts = 30 * 24 * time.Hour

// A lackClock dates a write for that rule. It is zero where a source agrees at once.
type lackClock struct {
	// The true time is not before earliest. No one clock can end a pin early: a lack begins at latest, and is measured to earliest.
	earliest, latest int64
	// protocol8 says that only a missing row takes time.
	protocol8 bool
}

func lackClockOf(cmd *wire.PermissionCommand, protocol uint32) lackClock {
	if protocol < wire.RulesProtocol {
		return lackClock{}
	}
	return lackClock{earliest: cmd.PastTime, latest: max(cmd.PastTime, cmd.Time, 1), protocol8: protocol < wire.MendsProtocol}
}

func (c lackClock) timesEveryWord() bool { return c != lackClock{} && !c.protocol8 }

func (c lackClock) times(e edit) bool { return c.timesEveryWord() || c.protocol8 && e.missing }

func (c lackClock) hasRunOut(request *wire.PermissionPin_Wish) bool {
	return request.GetLackedSince() != 0 && c.earliest-request.LackedSince >= pinOutlasts.Microseconds()
}

// lack follows a source's word that it doesn't ask for what is closed. It alone decides whether the source has agreed to the pin.
func (s *slot) lack(e edit) {
	switch {
	case !e.clock.times(e), !s.closedTo(e.source):
		s.agree(e.source)
	case s.keepsPins: // a load in doubt starts no time
		s.noteDropped(e)
	case e.complete, e.clock.hasRunOut(s.requestOf(e.source)):
		s.agree(e.source)
	default:
		s.startLack(e)
	}
}

func (s *slot) startLack(e edit) {
	if s.requestOf(e.source) == nil {
		s.deferEdit(edit{source: e.source, present: true, target: e.target}, notSentSince)
	}
	s.noteDropped(e)
	request := s.requestOf(e.source)
	request.Reason, request.Reserves = uint32(notSentSince), false
	request.Removed = request.Removed || !e.missing && !e.present && s.fact.Relation != keys.Level
	if request.LackedSince == 0 {
		request.LackedSince = e.clock.latest
	}
}

// noteDropped takes a row off the list of what its source asks for.
func (s *slot) noteDropped(e edit) {
	if request := s.requestOf(e.source); request != nil && e.clock.timesEveryWord() {
		request.Reason, request.Dropped = uint32(notSentSince), true
	}
}

// isLacking reports whether a source is on its way to agreeing.
func (s *slot) isLacking(source string) bool {
	return s.requestOf(source).GetDropped() && s.closedTo(source)
}

// endLack comes first when a source has a row.
func (s *slot) endLack(e edit) {
	request := s.requestOf(e.source)
	if request == nil || e.clock.timesEveryWord() && s.asksForNoMore(e) {
		return
	}
	if request.Removed && e.clock.hasRunOut(request) {
		s.agree(e.source)
	}
	request.LackedSince, request.Dropped, request.Removed = 0, false, false
}

// asksForNoMore reports whether an edit removes the slot's grant, or is content with its clearance.
func (s *slot) asksForNoMore(e edit) bool {
	if s.fact.Relation == keys.Level {
		return e.strength() <= s.mostClearanceBy(e.source) && !s.insists(e)
	}
	return !e.present
}

// stillAsks reports whether a request's source has the row, as far as it has said.
func stillAsks(request *wire.PermissionPin_Wish, c lackClock) bool {
	return !onlyBringsWalls(request) && (!c.timesEveryWord() || !request.Dropped && request.LackedSince == 0)
}

// beginsLack reports whether a change has started the time for any source. Like an agreement, that may come to open the slot.
func (s *slot) beginsLack(before *slot) bool {
	for _, request := range s.pin.GetWishes() {
		was := before.requestOf(request.Source)
		if request.LackedSince != 0 && was.GetLackedSince() == 0 || request.Removed && !was.GetRemoved() {
			return true
		}
	}
	return false
}
