package versions

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// A gateway decided which of a feed's moves were new. This file applies them, and keeps the record by which each applied only once.

// declaredFrom returns the records of an old id. It stores those that it makes of links, so that each id has all or none.
// The command must not have linked the id yet.
func (w *writer) declaredFrom(id string) declaredMoves {
	if known, ok := w.linking.declared[id]; ok {
		return known
	}
	found, err := readDeclared(w.scanAll, []string{id})
	if err != nil {
		w.err = err
		return declaredMoves{}
	}
	for _, p := range found.sortedPairs() {
		if _, ok := w.get(keys.DeclaredKey(p.from, p.to)); !ok {
			w.setMessage(keys.DeclaredKey(p.from, p.to), found[p])
		}
	}
	w.linking.declared[id] = found
	return found
}

// prepareMoves comes before a command's links. Simultaneous moves must each find their old id as it was before them all.
func (w *writer) prepareMoves(puts []*wire.VersionCommand_Put) {
	w.linking.moves, w.linking.declared = map[idPair]*wire.VersionCommand_Move{}, map[string]declaredMoves{}
	w.linking.heldBefore, w.linking.newlyDated = map[string][]*wire.HoldRecord{}, map[string]bool{}
	w.linking.onward = map[string][]string{}
	for _, p := range puts {
		if len(p.Onward) > 0 {
			w.linking.onward[p.Id] = p.Onward
		}
		for _, m := range p.Moves {
			w.declaredFrom(m.From)
			if w.linking.moves[idPair{m.From, p.Id}] = m; m.Until != 0 {
				w.linking.heldBefore[m.From] = w.holds(m.From)
			}
		}
	}
}

// isDeclaring reports whether what passes over a link in this command is certain, since the command has the move.
// A new expiry that the same command puts at the old id may be a newcomer's, unless the move has a time.
func (w *writer) isDeclaring(l link) bool {
	m := w.linking.moves[idPair{l.from, l.to}]
	return m != nil && (m.At != 0 || !w.linking.newlyDated[l.from])
}

// leftVersion returns the version of an old id that a move has taken the document from.
func (w *writer) leftVersion(m *wire.VersionCommand_Move) *wire.Version {
	giver := w.loadGiver(m.From)
	if m.Until != 0 && m.Until == giver.MovedAt { // the id's next document came in an earlier request
		return &wire.Version{Number: giver.MovedOver}
	}
	return giver
}

// receiveMove links a move that has a time, or whose document has moved on. told is the link as the digests would have it.
func (w *writer) receiveMove(m *wire.VersionCommand_Move, told link) {
	if left := w.leftVersion(m); told.Last > left.Number {
		told.Last, told.Doubted = left.Number, true
	}
	holds, isReused := w.linking.heldBefore[m.From]
	if !isReused || m.Until == 0 {
		holds = w.holds(m.From)
	}
	if left := w.leftVersion(m).Number; left < w.loadGiver(m.From).Number {
		w.endStay(m.From, left)
		if !w.protocol6 { // later moves are the next document's, even if they were loaded before its line
			w.repointMoves(m.From, func(at int64) bool { return at > m.Until }, func(last uint64) uint64 { return max(last, left+1) })
		}
	}
	w.saveLink(told)
	w.holdOver(told, holds)
	if m.First != nil && *m.First != told.First {
		w.saveLink(link{told.from, told.to, &wire.MoveRecord{Kind: named, Last: told.Last, First: *m.First, Doubted: true}})
	}
	for _, id := range w.linking.onward[told.to] {
		if len(holds) > 0 {
			w.addHolds(id, holds...)
		}
	}
}

// endStay says that the version after one is another document's.
func (w *writer) endStay(id string, last uint64) {
	w.setMessage(keys.EndKey(id, last), &wire.MoveRecord{Last: last, Kind: otherFile})
	w.linking.changed.ids = append(w.linking.changed.ids, id)
}

// declare records a put's moves. It needs the givers that are put first.
func (w *writer) declare(p *wire.VersionCommand_Put) {
	for _, m := range p.Moves {
		ids, left, arrived := idPair{m.From, p.Id}, w.leftVersion(m), w.load(p.Id)
		if p.Version != nil {
			arrived = w.afterPut(p)
		}
		record := cmp.Or(w.declaredFrom(m.From)[ids], &wire.DeclaredMoves{})
		if m.Dates && len(record.Moves) > 0 {
			record.Moves[0].At = m.At
		} else {
			move := &wire.DeclaredMoves_Move{At: m.At, Until: m.Until, Last: left.Number, First: arrived.Number, Awaited: left.Number == 0}
			if m.First != nil {
				move.First = *m.First
			}
			if move.Awaited && move.Until != 0 {
				w.linkUnloaded(ids, move)
			}
			isRepeated := func(earlier *wire.DeclaredMoves_Move) bool { return earlier.Awaited && earlier.At == m.At }
			record.Moves = append(slices.DeleteFunc(record.Moves, isRepeated), move)
			record.From = &wire.Version{Number: left.Number, Digest: left.Digest}
			if giver := w.loadGiver(m.From); !w.protocol6 && giver.Number == left.Number+1 {
				record.From.ReplacedDigest = giver.ReplacedDigest // all that is known of it, since the newcomer came first
			}
			record.To = &wire.Version{Number: arrived.Number, Digest: arrived.Digest}
			record.Whole = isSameDigest(left, arrived)
		}
		w.declaredFrom(m.From)[ids] = record
		w.setMessage(keys.DeclaredKey(m.From, p.Id), record)
	}
}

// linkUnloaded is for a document that was never loaded under its old id, which another has now. Version 0 stands for it,
// in case the move that brought it there comes late.
func (w *writer) linkUnloaded(ids idPair, m *wire.DeclaredMoves_Move) {
	w.saveLink(link{ids.from, ids.to, &wire.MoveRecord{Kind: named, First: m.First, Doubted: true}})
	w.endStay(ids.from, 0)
}

// noteLoaded follows the link that an old id's first version gets to a document that has awaited it.
func (w *writer) noteLoaded(l link) {
	record := w.declaredFrom(l.from)[idPair{l.from, l.to}]
	for _, m := range record.GetMoves() {
		if m.Last == 0 && m.Until == 0 {
			m.Last = l.Last
			w.setMessage(keys.DeclaredKey(l.from, l.to), record)
		}
	}
}

// endMoves follows the links of a command, for a put that gives its id to another document. The id then ceases to
// stand for those that have left it. One that has left at a later time is the put's own document.
func (w *writer) endMoves(p *wire.VersionCommand_Put) {
	all, last := w.declaredFrom(p.Id), w.load(p.Id).Number
	var lastEnded uint64
	for _, ids := range all.sortedPairs() {
		isChanged := false
		for _, m := range all[ids].Moves {
			switch {
			case m.At > p.ReusesAt && m.Last > 0:
				last = min(last, m.Last-1)
			case m.At <= p.ReusesAt && (m.Until == 0 || m.Until == p.ReusesAt):
				m.Until, lastEnded, isChanged = p.ReusesAt, max(lastEnded, m.Last), true
				if m.Last == 0 {
					for _, op := range w.scan(keys.ExpectedByPrefix(p.Id, ids.to)) {
						w.delete(op.Key)
					}
					w.linkUnloaded(ids, m)
				}
			}
		}
		if isChanged {
			w.setMessage(keys.DeclaredKey(ids.from, ids.to), all[ids])
		}
	}
	if p.Version == nil && !w.protocol6 {
		last = min(last, lastEnded, w.lastBeforeStay(p))
		if w.load(p.Id).MovedOver < last && last < lastEnded && !w.hasEarlierArrivalAfter(p, last) {
			// The moves came so late that they took a version of the id's next document.
			w.repointMoves(p.Id, func(at int64) bool { return at <= p.ReusesAt }, func(left uint64) uint64 { return min(left, last) })
			lastEnded = last
		}
	}
	if 0 < lastEnded && lastEnded <= last {
		w.linking.ends = append(w.linking.ends, versionName{p.Id, last})
	}
}

// lastBeforeStay is for a reuse that comes after a later merge or split of its document, and so makes no version.
// It returns the last version that may be an earlier document's: the latest is not, nor one that a later move has come to.
func (w *writer) lastBeforeStay(p *wire.VersionCommand_Put) uint64 {
	first := w.load(p.Id).Number
	isLater := func(m *wire.DeclaredMoves_Move) bool { return m.At == 0 || m.At >= p.ReusesAt }
	for _, l := range w.linksTo(p.Id) {
		if l.Kind == named && slices.ContainsFunc(w.declaredOver(l), isLater) {
			first = min(first, l.First)
		}
	}
	return max(first, 1) - 1
}

// hasEarlierArrivalAfter reports whether a move from before a reuse has come to a later version than one.
// An end at that version would cut it off from its document.
func (w *writer) hasEarlierArrivalAfter(p *wire.VersionCommand_Put, last uint64) bool {
	isEarlier := func(m *wire.DeclaredMoves_Move) bool { return m.At < p.ReusesAt && m.First > last }
	return slices.ContainsFunc(w.linksTo(p.Id), func(l link) bool {
		return l.First > last && (l.Kind != named || slices.ContainsFunc(w.declaredOver(l), isEarlier))
	})
}

// repointMoves corrects the version by which documents have left an id, once a late line has shown where its reuse lies.
// It leaves alone a new id that has a move with any other time than those meant.
func (w *writer) repointMoves(id string, isMeant func(at int64) bool, correct func(last uint64) uint64) {
	all := w.declaredFrom(id)
	for _, ids := range all.sortedPairs() {
		if slices.ContainsFunc(all[ids].Moves, func(m *wire.DeclaredMoves_Move) bool { return !isMeant(m.At) || m.Last == 0 }) {
			continue
		}
		for _, m := range all[ids].Moves {
			m.Last = correct(m.Last)
		}
		w.setMessage(keys.DeclaredKey(ids.from, ids.to), all[ids])
		for _, l := range w.linksBetween(ids.from, ids.to) {
			if last := correct(l.Last); l.Kind == named && l.Last != last {
				w.changeLink(l, func() { l.Last, l.Doubted = last, true })
			}
		}
	}
}

// finishMoves follows a command's puts, which have their own idea of what each version follows. It also takes the expiry
// of a move that has come late to the places that its document has now.
func (w *writer) finishMoves(puts []*wire.VersionCommand_Put) {
	for _, end := range w.linking.ends {
		w.endStay(end.id, end.number)
	}
	for _, p := range puts {
		for _, id := range p.Onward {
			if v := w.load(id); v.Number > 0 && p.OnwardExpiry != nil {
				w.joinExpiry(v, p.OnwardExpiry)
				w.save(id, v)
			}
		}
	}
}

// noteInherited records that a put has taken the retracted text of its old ids, so that no repeat of the move takes it again.
func (w *writer) noteInherited(p *wire.VersionCommand_Put) {
	for _, from := range p.Inherits {
		if w.linking.moves[idPair{from, p.Id}] != nil || !keys.HasRetractions(w.load(from)) {
			continue
		}
		for _, l := range w.linksBetween(from, p.Id) {
			if l.Kind == named {
				l.Inherited = w.tx.Revision()
				w.saveLink(l)
			}
		}
	}
}
