package versions

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A purge erases unasked only what is certain to be its document's: the latest versions under its id, the same text
// under a later one, and the past of files that have become nothing else. Whatever else a link leads to is another
// document's too. The operator says of each such document whether it is erased or spared, or else the purge is refused.

// planPurge finds the places that a purge covers, before its retraction hides which of them are live. It returns
// the retractions of the others that are in service.
func (w *writer) planPurge(cmd *wire.VersionCommand) (retracts []*wire.VersionCommand_Retract) {
	if !w.convertSome() && w.err == nil {
		w.err = refusal.Unavailable(refusal.Unreachable,
			"the version store is still reading where files moved before an upgrade or a restore: purge again in a moment")
	}
	id, k := cmd.Retention.Id, w.newWalk()
	w.guardPurge(id)
	linked, certain := w.placesToPurge(id)
	for _, other := range slices.Sorted(maps.Keys(certain)) {
		w.linking.purged = append(w.linking.purged, certain[other]...)
	}
	served := placesByID{}
	for _, p := range linked {
		if p.sure && p.isLive() { // such as the old id that a feed has left in service
			p.first = p.last
			w.linking.purged, served[p.id] = append(w.linking.purged, p), []place{p}
		}
	}
	var guessed, undecided []string
	for _, p := range linked {
		var owners []string
		for _, owner := range k.owners(p, certain) {
			if owner.id != id && !served.has(owner.id, owner.last) {
				owners = append(owners, owner.id)
			}
		}
		guessed = append(guessed, owners...)
		if slices.ContainsFunc(owners, func(owner string) bool { return slices.Contains(cmd.Spare, owner) }) {
			cmd.Retention.Purge.SparedDocuments = append(cmd.Retention.Purge.SparedDocuments, p.id)
			continue
		}
		if w.linking.purged = append(w.linking.purged, p); len(owners) > 0 && w.hasMoreThan(p, certain) {
			undecided = append(undecided, owners...)
		}
	}
	w.requireAnswers(cmd, undecided)
	w.checkAnswers(cmd, guessed)
	for _, p := range presentAmong(w.linking.purged) {
		if p.isLive() && p.id != id {
			retracts = append(retracts, &wire.VersionCommand_Retract{Id: p.id})
		}
	}
	return retracts
}

// placesToPurge returns all that links lead to, and among that the document's own versions, and their text under later ids.
func (w *writer) placesToPurge(id string) (linked []place, certain placesByID) {
	forward := w.newWalk()
	forward.parts = hasGone(w.load(id))
	later, earlier := slices.DeleteFunc(forward.later(id), place.isPending), w.newWalk().earlier(id)
	certain = placesByID{id: {earlier[0]}}
	for _, p := range later {
		if !p.sure {
			p.last = p.first
		}
		if p.arrivedSure {
			certain[p.id] = append(certain[p.id], p)
		}
	}
	return slices.Concat(later, slices.DeleteFunc(earlier, place.isPending)), certain
}

// hasMoreThan reports whether a place has a served or kept version besides some. One that only a question has retracted
// counts as served, since a purge would end the question, and the retraction would stay.
func (w *writer) hasMoreThan(p place, some placesByID) bool {
	isServed := p.isLive() || p.isPresent() && w.isRetractedProvisionally(p.id)
	return isServed && !some.has(p.id, p.last) || slices.ContainsFunc(w.scan(keys.KeptPrefix(p.id)), func(op *wire.Op) bool {
		number := keys.KeptNumber(op.Key)
		return p.has(number) && !some.has(p.id, number)
	})
}

func (w *writer) isRetractedProvisionally(id string) bool {
	return slices.ContainsFunc(w.loadRestrictions(id).GetRestrictions(), func(r *wire.Restriction) bool {
		return r.Kind == wire.Restriction_KIND_RETRACTED && !provisional.IsPermanent(r)
	})
}

// requireAnswers refuses a purge that doesn't name the documents whose fate is in doubt.
func (w *writer) requireAnswers(cmd *wire.VersionCommand, undecided []string) {
	var unnamed []string
	for _, id := range slices.Compact(slices.Sorted(slices.Values(undecided))) {
		if !slices.Contains(cmd.Also, id) {
			unnamed = append(unnamed, strconv.Quote(id))
		}
	}
	if len(unnamed) > 0 {
		w.conflicts = append(w.conflicts, fmt.Sprintf("the served or kept versions of %s may have text of %q, though that is only "+
			"inferred: look at them, and name each document in --also to erase those versions too, or in --spare to leave them",
			refusal.List(unnamed), cmd.Retention.Id))
	}
}

// checkAnswers refuses a purge that couldn't do as it is told. guessed is the documents that it has a choice about.
func (w *writer) checkAnswers(cmd *wire.VersionCommand, guessed []string) {
	for _, id := range slices.Concat(cmd.Also, cmd.Spare) {
		switch isCovered := slices.ContainsFunc(w.linking.purged, func(p place) bool { return p.id == id }); {
		case slices.Contains(guessed, id):
		case isCovered && slices.Contains(cmd.Spare, id):
			w.conflicts = append(w.conflicts, fmt.Sprintf("%q is the same document as %q, so the purge can't spare it", id, cmd.Retention.Id))
		case !isCovered && slices.Contains(cmd.Also, id):
			w.conflicts = append(w.conflicts, fmt.Sprintf("nothing links %q to %q: purge it by itself", id, cmd.Retention.Id))
		}
	}
}

// purge follows the document's retraction, in the same command. It covers the other places that its file has had.
func (w *writer) purge(id string, record *wire.PurgeRecord) {
	key, earlier := keys.Under(keys.PurgesPrefix, id), &wire.PurgeRecord{}
	if value, ok := w.get(key); ok {
		w.err = earlier.UnmarshalVT(value)
	}
	record.Copies = slices.DeleteFunc(earlier.Copies, func(other string) bool { return !keys.IsCopy(other) })
	record.Revision, record.FirstWritten = w.tx.Revision(), new(w.tx.Revision())
	if w.protocol3 {
		places := w.placesOf(id)
		for _, other := range slices.Sorted(maps.Keys(places)) {
			w.purgePlace(place{id: other, last: places[other]}, record)
		}
	} else {
		others := earlier.Others
		for _, p := range w.linking.purged {
			if w.purgePlace(p, record); p.id != id {
				others = append(others, p.id)
			}
		}
		for _, op := range w.scan(keys.KeptPrefix(id)) {
			record.Spared = append(record.Spared, keys.KeptNumber(op.Key))
		}
		record.Others = slices.Compact(slices.Sorted(slices.Values(others)))
		record.Outlived = w.outlived(record.Others, earlier)
		record.SparedDocuments = slices.Compact(slices.Sorted(slices.Values(record.SparedDocuments)))
	}
	slices.Sort(record.Copies)
	record.Copies = slices.Compact(record.Copies)
	w.setMessage(key, record)
	w.notePurgedHere(id, keys.OldPurge{History: record.RepeatsHistory, Revision: record.RepeatsRevision})
	w.notePurgedHere(keys.RecoveredID, keys.OldPurge{History: record.RepeatsHistory}) // any of its versions may be this document's
}

// outlived returns the documents whose latest version is covered neither by this purge, nor was by the one that it repeats.
func (w *writer) outlived(others []string, earlier *wire.PurgeRecord) []string {
	ended := map[string]bool{}
	for _, id := range earlier.Others {
		ended[id] = earlier.Revision > 0 && !slices.Contains(earlier.Outlived, id) // a restored one has no revision
	}
	for _, p := range presentAmong(w.linking.purged) {
		ended[p.id] = true
	}
	return slices.DeleteFunc(slices.Clone(others), func(id string) bool { return ended[id] })
}

// purgePlace drops the kept versions of a place, and adds what the index must erase to the record.
// The document's other versions are another file's, or never had the text.
func (w *writer) purgePlace(p place, record *wire.PurgeRecord) {
	id, last, v := p.id, p.last, w.load(p.id)
	hasText := v.Number == last
	if hasText {
		record.Copies = append(record.Copies, id, keys.CopyID(id, last))
	}
	if hasText && w.tx.Protocol() >= wire.RulesProtocol { // a catch-up copies in held versions that are later than the record
		p.last = math.MaxUint64
	}
	for _, op := range w.scan(keys.KeptPrefix(id)) {
		if number := keys.KeptNumber(op.Key); p.has(number) {
			kept := w.kept(op.Key)
			record.Copies, hasText = append(record.Copies, kept.GetCopy()), true
			w.drop(op.Key, kept)
		}
	}
	if hasText && w.isHeld(id) {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q is on legal hold, so it can't be purged", id))
	}
	if record.RepeatsHistory == 0 && w.awaitsHold(id) {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q is on a legal hold that waits in a catch-up's list, so it can't be purged: "+
			"settle that list with picket catch-up --apply", id))
	}
	*record.FirstWritten = min(*record.FirstWritten, v.FirstWritten)
	if !w.protocol2 {
		w.set(keys.Under(keys.PurgedPrefix, id), binary.AppendUvarint(nil, max(last, w.purgedThrough(id))))
	}
	w.notePurgedHere(id, keys.OldPurge{History: record.RepeatsHistory})
}

// awaitsHold reports whether a purge would keep out for good the versions that another cluster has on hold.
func (w *writer) awaitsHold(id string) bool {
	if w.tx.Protocol() < wire.RulesProtocol {
		return false
	}
	_, waits := w.get(keys.HoldWaitsKey(id))
	return waits
}

// notePurgedHere keeps a later catch-up from copying in the text that a purge's receipt has called erased.
func (w *writer) notePurgedHere(id string, repeats keys.OldPurge) {
	if w.tx.Protocol() < wire.RulesProtocol {
		return
	}
	if _, restored := w.get(keys.RestoredKey); !restored {
		return
	}
	key := keys.PurgedHereKey(id)
	if value, ok := w.get(key); ok {
		earlier := keys.ParseOldPurge(value)
		repeats.Revision = max(repeats.Revision, earlier.Revision)
		if earlier.History != repeats.History {
			repeats = keys.OldPurge{}
		}
	}
	w.set(key, repeats.Encode())
}

// purgedThrough returns the last version that may never be copied again, or 0.
func (w *writer) purgedThrough(id string) uint64 {
	value, _ := w.get(keys.Under(keys.PurgedPrefix, id))
	number, _ := binary.Uvarint(value)
	return number
}
