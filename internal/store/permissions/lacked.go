package permissions

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A file that is cut short can be, byte for byte, the file of a source that has dropped a row. But a cut lasts a night,
// and a leaver is gone for longer. So a source agrees to a pin only when it still lacks the row after pinOutlasts, or in
// files that are declared complete. Time alone ends no pin, since a monthly feed may be cut once.
// If the source asks for the row before it has agreed, the time starts again.

const pinOutlasts = 30 * 24 * time.Hour

// A lackClock dates a write for that rule. It is zero where a missing row agrees at once.
type lackClock struct {
	// The true time is not before earliest. No one clock can end a pin early: a lack begins at latest, and is measured to earliest.
	earliest, latest int64
}

func lackClockOf(cmd *wire.PermissionCommand, protocol uint32) lackClock {
	if protocol < wire.RulesProtocol {
		return lackClock{}
	}
	return lackClock{earliest: cmd.PastTime, latest: max(cmd.PastTime, cmd.Time, 1)}
}

func (c lackClock) hasRunOut(request *wire.PermissionPin_Wish) bool {
	return request.GetLackedSince() != 0 && c.earliest-request.LackedSince >= pinOutlasts.Microseconds()
}

// lack follows a source's word that its files lack a row which it had, or had asked for.
func (s *slot) lack(e edit) {
	request := s.requestOf(e.source)
	if e.clock == (lackClock{}) || e.complete || s.keepsPins || !s.closedTo(e.source) || e.clock.hasRunOut(request) {
		s.agree(e.source)
		return
	}
	request.Reason, request.Reserves = uint32(notSentSince), false
	if request.LackedSince == 0 {
		request.LackedSince = e.clock.latest
	}
}

// endLack comes first when a source has a row.
func (s *slot) endLack(e edit) {
	if request := s.requestOf(e.source); request != nil {
		request.LackedSince = 0
	}
}

// beginsLack reports whether a change has started the time for any source. Like an agreement, that may come to open the slot.
func (s *slot) beginsLack(before *slot) bool {
	for _, request := range s.pin.GetWishes() {
		if request.LackedSince != 0 && before.requestOf(request.Source).GetLackedSince() == 0 {
			return true
		}
	}
	return false
}
