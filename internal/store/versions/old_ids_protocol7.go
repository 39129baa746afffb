package versions

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// A feed's move leaves the old id in service, with the document as it was. So whatever retracts some of a document, or
// makes it expire first, withdraws the old ids that still stand for it. They are not retracted: that would pass on to the
// other parts of a split, and to the next document that is given the id.
//
// An old id that may have a document of its own is withdrawn too, and listed for review. It has one for certain once a
// moved_at has reused it, its own line has said that it stays, or a person has released it.

// An oldID is a document in service that a feed has moved to another id.
type oldID struct {
	id, movedTo string
	// sure says that each move took all of it, and that nothing else has been put there since.
	sure bool
}

// oldIDsOf follows a document's moves backwards, through any number of them.
func (k *walk) oldIDsOf(id string) (found []oldID) {
	clear(k.taken)
	own := k.load(id)
	k.add(step{id: id, number: own.Number, sure: true})
	for s, ok := k.next(); ok; s, ok = k.next() {
		links := k.linksTo(s.id)
		for i, l := range slices.Concat(links, k.releasedMovesTo(s.id)) {
			if l.Kind != named || l.First > s.number || l.First < k.of(s.id).startOf(s.number) {
				continue
			}
			old, replaced := k.of(l.from), k.of(s.id).MovedOver
			isReused := l.Last < old.startOf(old.Number)
			hasStayed := !isReused && k.hasStayed(old.Version, l) // its own earlier ids still have what has left it
			isReleased := i >= len(links)
			sure := s.sure && !l.Doubted && !isReleased && !hasStayed && (l.First > replaced || s.number <= replaced)
			k.add(step{id: l.from, number: k.lastTaken(l), sure: sure})
			if l.from != id && !isReused && !hasStayed && old.Number > 0 && !old.Retracted {
				found = append(found, oldID{l.from, id, sure && l.Last == old.Number || isSameDigest(old.Version, own)})
			}
		}
	}
	return found
}

// hasStayed reports whether a link's old id is known to have gone on as a document of its own.
func (w *writer) hasStayed(old *wire.Version, l link) bool {
	return l.isParted(old) || l.Doubted && w.saysItStays(old, l)
}

// isParted reports whether a person has released a link's old id, which has the record.
func (l link) isParted(old *wire.Version) bool { return max(old.PartedAt, l.PartedAt) > l.Inherited }

// saysItStays reports whether a line of a link's old id has named that id itself, no earlier than the move.
func (w *writer) saysItStays(old *wire.Version, l link) bool {
	if old.StayedAt == 0 {
		return false
	}
	moves := w.declaredOver(l)
	mayBeLater := func(m *wire.DeclaredMoves_Move) bool { return m.At == 0 || m.At > old.StayedAt }
	return len(moves) > 0 && !slices.ContainsFunc(moves, mayBeLater)
}

// declaredOver returns all the moves that feeds have declared between a link's ids.
func (w *writer) declaredOver(l link) []*wire.DeclaredMoves_Move {
	var declared wire.DeclaredMoves
	value, _ := w.get(keys.DeclaredKey(l.from, l.to))
	w.err = cmp.Or(w.err, declared.UnmarshalVT(value))
	return declared.Moves
}

// oldIDsOfRetracted leaves out the documents that the retractions name, and those that are spared and not sure.
func (w *writer) oldIDsOfRetracted(retracts []*wire.VersionCommand_Retract, spared []string) (found []oldID) {
	k, isNamed := w.newWalk(), map[string]bool{}
	for _, r := range retracts {
		if !r.Implied && !isNamed[r.Id] {
			found, isNamed[r.Id] = append(found, k.oldIDsOf(r.Id)...), true
		}
	}
	return slices.DeleteFunc(found, func(old oldID) bool { return isNamed[old.id] || !old.sure && slices.Contains(spared, old.id) })
}

// withoutLinked leaves the old ids that only a released move leads to. A purge has asked about the others.
func (w *writer) withoutLinked(all []oldID, purged string) []oldID {
	if len(all) == 0 {
		return nil
	}
	linked, _ := w.placesToPurge(purged)
	return slices.DeleteFunc(all, func(old oldID) bool {
		return slices.ContainsFunc(linked, func(p place) bool { return p.id == old.id })
	})
}

// oldIDsOfExpiring returns those that would outlast a date which the command has set.
func (w *writer) oldIDsOfExpiring(cmd *wire.VersionCommand) (found []oldID) {
	k, ids := w.newWalk(), slices.Clone(cmd.Expire.GetIds())
	for _, p := range cmd.Puts {
		if p.NamedExpiry != nil {
			ids = append(ids, p.Id)
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		v := w.load(id)
		if v.Expires != nil && max(v.Written, v.ExpiryWritten) == w.tx.Revision() {
			found = append(found, k.outlasting(k.oldIDsOf(id), v)...)
		}
	}
	return found
}

// outlasting returns the old ids that expire after their document. No answer names them, so none counts as sure.
func (k *walk) outlasting(all []oldID, v *wire.Version) (found []oldID) {
	for _, old := range all {
		if keys.Postpones(v.Expires, k.of(old.id).Expires) {
			found = append(found, oldID{id: old.id, movedTo: old.movedTo})
		}
	}
	return found
}

// oldIDsOfLateLines returns those whose line, or a move on whose way, comes after their document was closed under a later id.
func (w *writer) oldIDsOfLateLines(puts []*wire.VersionCommand_Put) (found []oldID) {
	back, inherits := w.newWalk(), map[string]bool{}
	for _, p := range puts {
		inherits[p.Id] = len(p.Inherits) > 0 // so its last retraction may be of another's text
	}
	for _, p := range presentAmong(w.placesAfterLateLines(puts)) {
		if p.latest.Expires == nil && p.latest.RetractedAt == 0 {
			continue
		}
		all := back.oldIDsOf(p.id)
		for _, old := range all {
			if p.latest.RetractedAt > back.of(old.id).RetractedAt || inherits[old.id] && retracted(p.latest) {
				found = append(found, old)
			}
		}
		found = append(found, back.outlasting(all, p.latest)...)
	}
	for _, p := range puts {
		if !slices.Contains(p.Onward, p.Id) {
			continue
		}
		// The line is outdated, so unless the id has been reused since, its expiry is that of a later text of the document.
		v := w.load(p.Id)
		if slices.ContainsFunc(p.Moves, func(m *wire.VersionCommand_Move) bool { return m.At >= v.MovedAt }) && v.Expires != nil {
			found = append(found, back.outlasting(back.oldIDsOf(p.Id), v)...)
		}
	}
	return found
}

// placesAfterLateLines returns where the documents of such lines have been since.
func (w *writer) placesAfterLateLines(puts []*wire.VersionCommand_Put) (places []place) {
	k := w.newWalkWithReleased()
	for _, id := range w.linking.putLate {
		places = append(places, k.later(id)...)
	}
	for _, p := range puts {
		if len(p.Onward) == 0 {
			continue
		}
		places = append(places, k.later(p.Id)...)
		for _, m := range p.Moves {
			if m.First != nil { // the id may be another document's by now
				k.add(step{id: p.Id, number: *m.First})
				places = append(places, slices.DeleteFunc(k.onward(), func(at place) bool { return at.id == p.Id && at.first == *m.First })...)
			}
		}
	}
	return places
}

// A lateMove is declared after a retraction under its new id.
type lateMove struct {
	to          string
	retractedAt uint64
}

// noteLateMove comes before a put, after which the id's own retractions can't be told from those that it inherits.
func (w *writer) noteLateMove(p *wire.VersionCommand_Put, latest *wire.Version) {
	isNew := func(m *wire.VersionCommand_Move) bool { return !m.Dates && w.load(m.From).Number > 0 }
	if w.isProtocol7() && retracted(latest) && slices.ContainsFunc(p.Moves, isNew) {
		w.linking.movedLate = append(w.linking.movedLate, lateMove{p.Id, latest.RetractedAt})
	}
}

// oldIDsOfLateMoves counts none as sure, since the retraction may have meant an earlier document at the new id.
func (w *writer) oldIDsOfLateMoves() (found []oldID) {
	k := w.newWalk()
	for _, move := range w.linking.movedLate {
		if !retracted(w.load(move.to)) {
			continue
		}
		for _, old := range k.oldIDsOf(move.to) {
			if k.of(old.id).RetractedAt != move.retractedAt { // or else the retraction came from there
				found = append(found, oldID{id: old.id, movedTo: old.movedTo})
			}
		}
	}
	return found
}

// noteStay is for a line that names its own id, and makes no version.
func (w *writer) noteStay(p *wire.VersionCommand_Put, latest *wire.Version) {
	if !w.protocol6 && latest.Number > 0 && p.StaysAt > latest.StayedAt {
		latest.StayedAt = p.StaysAt
		w.save(p.Id, latest)
	}
}

// withdrawOldIDs follows a command's puts, retractions and expiries.
func (w *writer) withdrawOldIDs(cmd *wire.VersionCommand, r *review) {
	if !w.isProtocol7() || w.err != nil {
		return
	}
	for _, old := range slices.Concat(w.linking.oldIDs, w.oldIDsOfLateLines(cmd.Puts), w.oldIDsOfLateMoves(), w.oldIDsOfExpiring(cmd)) {
		v := w.load(old.id)
		if v.Retracted {
			continue
		}
		v.Retracted, v.Withdrawn, v.Written = true, true, w.tx.Revision()
		if w.save(old.id, v); !old.sure {
			r.holdsOldID = true
			hop := provisional.Hop{Giver: "doc:" + old.movedTo, Taker: "doc:" + old.id, Kind: wire.Hop_KIND_NEW_ID}
			r.actsOn(old.id).asked = append(r.actsOn(old.id).asked, provisional.Passed(waiting(), hop))
		}
	}
}

// part follows the release of a document's wait. If that was an old id's, its next line serves it again.
func (w *writer) part(id string) {
	if v := w.load(id); !w.protocol6 && v.Withdrawn && v.Origin != wire.Version_ORIGIN_FILE {
		v.PartedAt = w.tx.Revision()
		admitSameSourceVersion(v)
		w.save(id, v)
	}
}
