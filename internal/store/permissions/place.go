package permissions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// decideParent puts something in a folder. A load moves only what nobody else has placed.
func (s *slot) decideParent(e edit) {
	isThere := s.present && bytes.Equal(s.target, e.target)
	placedByOthers := !isThere && (len(s.others(e.source, keys.FolderSource)) > 0 || s.isReservedAgainst(e))
	switch {
	case isThere && s.grants() && s.protocol3:
		s.adopt(e.source)
	case isThere && s.grants() && !s.insists(e):
		s.confirmParent(e)
	case !e.byHand() && (placedByOthers || s.closedTo(e.source) || s.isDisplacedRow(e.source, e.target) || s.keepsMirrorOut(e)):
		if others := s.others(e.source); len(others) > 0 || !s.wallsOnly && s.protocol3 {
			s.sources = others
		}
		s.deferEdit(e, pinned)
	case e.byHand() && (s.present || s.pin != nil):
		s.close(e)
		s.pin.Closed = false // the person's own source keeps loads off, until one of them agrees
		s.put(e.target, e.source)
	default:
		s.put(e.target, e.source)
		s.reopen(e.source)
	}
}

// confirmParent is for a source that names the folder which the object is in.
func (s *slot) confirmParent(e edit) {
	switch {
	case e.byHand():
		for _, request := range s.pin.GetWishes() {
			request.Restricts = false
			if reason(request.Reason) == pinned {
				request.Reason = uint32(notSentSince)
			}
		}
		if len(s.others(keys.FolderSource)) == 0 {
			s.addSource(e.source)
		}
		if e.mayUndoLostMove {
			s.pinInPlace()
		}
		return
	case e.source == keys.FolderSource:
		s.dropRequest(e.source)
	case s.isPlacedByHand() && len(s.pin.GetWishes()) > 0:
		// The feed takes over the grant. The person's word against the other folders stands, as a pin.
		s.pin.Closed, s.pin.Reopened = true, true
		fallthrough
	default:
		s.agree(e.source)
	}
	s.adopt(e.source)
}

// mayUndoLostMove reports whether a person's placement may be meant to undo a feed's move that this store has never
// had, since it was restored or has gone back.
func (w *writer) mayUndoLostMove(s *slot, source string) bool {
	return !w.protocol3 && source == keys.ByHand && s.fact.Relation == keys.Parent && (w.has(keys.RestoredKey) || w.has(keys.LossKey))
}

// pinInPlace keeps the feeds that have placed an object from moving it until they have named its folder again.
func (s *slot) pinInPlace() {
	for _, feed := range s.others(keys.ByHand, keys.ExportedHand, keys.FolderSource) {
		pin := s.ensurePin()
		pin.Reopened, pin.Closed = pin.Reopened || !pin.Closed, true
		pin.Agreed = slices.DeleteFunc(pin.Agreed, func(source string) bool { return source == feed })
		s.deferEdit(edit{source: feed, present: true, target: s.target}, notSentSince)
	}
}

// reserve follows a load in doubt that lacks the object's row. The folder's grants may end, but the
// object is not free for another source to place until this one says so in a whole, current file.
func (s *slot) reserve(source string) {
	if s.has(source) && source != keys.FolderSource {
		if s.requestOf(source) == nil {
			s.deferEdit(edit{source: source, present: true, target: s.target}, notSentSince)
			if s.pin.Reopened && s.closedTo(source) { // this request is none that the pin was closed against
				s.pin.Agreed = append(s.pin.Agreed, source)
			}
		}
		s.requestOf(source).Reserves = true
	}
}

func (s *slot) isReserved() bool {
	return slices.ContainsFunc(s.pin.GetWishes(), (*wire.PermissionPin_Wish).GetReserves)
}

// isReservedAgainst lets two sources that had the object in the same folder put it back there.
func (s *slot) isReservedAgainst(e edit) bool {
	hadIt := s.requestOf(e.source).GetReserves()
	return slices.ContainsFunc(s.pin.GetWishes(), func(request *wire.PermissionPin_Wish) bool {
		return request.Reserves && request.Source != e.source && (!hadIt || !bytes.Equal(request.Target, e.target))
	})
}

// isBlockedByOthers reports whether a feed's move would make a cycle, or too deep a tree, by way of a folder
// that isn't where the feed alone has put it. The feed's own rows may be right, so the move is held back.
func (w *writer) isBlockedByOthers(moved *slot, e edit) bool {
	if w.protocol3 || e.byHand() || e.lift || moved.fact.Relation != keys.Parent {
		return false
	}
	object, to := moved.fact.Name(), w.tree.folder(moved.target)
	if w.tree.check(object, to) == nil {
		return false
	}
	for above := range w.tree.chain(to) {
		if above.name == object {
			break
		}
		if link := w.load(keys.FactKey(above.name, keys.Parent, "")); len(link.others(e.source)) > 0 || link.requestOf(e.source) != nil {
			return true
		}
	}
	return false
}

// A heldMove is a move whose grants wait, and whose walls and level don't.
type heldMove struct {
	key, wanted []byte
	source      string
}

// followsFolder reports whether a deferred move brings its folder's present walls and level, and notes that for next
// time. It doesn't for the folder that a person took the object out of, which the source merely goes on naming.
func (s *slot) followsFolder(before *slot, e edit) bool {
	if !e.present || s.fact.Relation != keys.Parent {
		return false
	}
	request, isNew := s.requestOf(e.source), !bytes.Equal(before.requestOf(e.source).GetTarget(), e.target)
	if isNew && !s.protocol3 && e.source != keys.FolderSource {
		request.Restricts = true
	}
	return isNew || request.Restricts
}

// noteEndedMove follows a feed's change that may have ended its held move. A move that had been made would now keep its
// folder's walls and level, which may be newer than the feed's last request for it.
func (w *writer) noteEndedMove(key []byte, before, after *slot, source string) {
	held := before.requestOf(source)
	if w.tx.Protocol() < wire.LoadsProtocol || before.fact.Relation != keys.Parent || !held.GetRestricts() || reason(held.Reason) != pinned {
		return
	}
	request := after.requestOf(source)
	if (!bytes.Equal(held.Target, request.GetTarget()) || request.GetLackedSince() != 0) && !bytes.Equal(held.Target, after.target) {
		w.heldMoves = append(w.heldMoves, heldMove{key: key, wanted: held.Target, source: source})
	}
}

// restrictHeldMoves runs at the end of a write, when the folders are where it puts them and have its walls.
func (w *writer) restrictHeldMoves() {
	for _, move := range w.heldMoves {
		w.restrictInPlace(w.load(move.key), move.wanted, move.source)
	}
	w.heldMoves = nil
}

// outranksMirror reports whether a walls-only parent that merely mirrors a file's place has nothing to add: a person
// has placed the id, or a feed has it in that folder. It must not end their grants.
func (s *slot) outranksMirror(e edit) bool {
	return e.wallsOnly && e.source == keys.FolderSource && s.fact.Relation == keys.Parent && !s.protocol3 && s.grants() &&
		(s.isPlacedByHand() || len(s.others(e.source)) > 0 && bytes.Equal(s.target, e.target))
}

// mirrorMayGrant reports whether a walls-only parent mirrors a file's place, and would grant once the file has text.
func (s *slot) mirrorMayGrant() bool {
	return !s.protocol3 && s.fact.Relation == keys.Parent && s.has(keys.FolderSource) && !s.closedTo(keys.FolderSource)
}

// keepsMirrorOut reports whether mirroring a file's place would end a person's or a feed's walls-only parent.
func (s *slot) keepsMirrorOut(e edit) bool {
	return !s.protocol3 && e.source == keys.FolderSource && s.wallsOnly && len(s.others(e.source)) > 0
}
