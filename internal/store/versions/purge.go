package versions

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

// planPurge finds the other places that a purge covers, before its retraction hides which of them are live. It returns
// the retractions of the earlier ids that a feed has left in service.
func (w *writer) planPurge(id string) (retracts []*wire.VersionCommand_Retract) {
	if !w.convertSome() && w.err == nil {
		w.err = refusal.Unavailable(refusal.Unreachable,
			"the version store is still reading where files moved before an upgrade or a restore: purge again in a moment")
	}
	w.linking.purged = w.placesToPurge(id, false)
	refused := map[string]bool{id: true}
	for _, p := range presentAmong(w.linking.purged) {
		switch {
		case !p.isLive() || p.id == id:
		case p.sure:
			retracts = append(retracts, &wire.VersionCommand_Retract{Id: p.id})
		default:
			refused[p.id] = true
			w.conflicts = append(w.conflicts, fmt.Sprintf("%q is in service, and may have the text of %q, though that is only "+
				"inferred: look at it, and retract it first if the purge should erase it too", p.id, id))
		}
	}
	for _, other := range w.doubtedOwners(id) {
		if !refused[other] {
			w.conflicts = append(w.conflicts, fmt.Sprintf("%q has kept versions that may have some text of %q, though that is only "+
				"inferred: look at them, and retract it first if the purge should erase them too", other, id))
		}
	}
	return retracts
}

// placesToPurge has, for an id that its file has left, the documents that took parts of it. firm is as for a walk.
func (w *writer) placesToPurge(id string, firm bool) []place {
	forward, back := w.newWalk(), w.newWalk()
	forward.firm, back.firm = firm, firm
	forward.parts = !firm && hasGone(w.load(id))
	return slices.DeleteFunc(slices.Concat(forward.later(id), back.earlier(id)), place.isPending)
}

// doubtedOwners returns the documents whose kept versions only a guess ties to a purge, unless they are retracted or go with it.
func (w *writer) doubtedOwners(id string) (ids []string) {
	firm := map[string][]place{}
	for _, p := range w.placesToPurge(id, true) {
		firm[p.id] = append(firm[p.id], p)
	}
	isFirm := func(id string, number uint64) bool {
		return slices.ContainsFunc(firm[id], func(p place) bool { return p.has(number) })
	}
	k := w.newWalk()
	for _, p := range w.linking.purged {
		for _, op := range w.scan(keys.KeptPrefix(p.id)) {
			if number := keys.KeptNumber(op.Key); p.has(number) && !isFirm(p.id, number) {
				for _, owner := range k.owners(p.id, number) {
					if !keys.WhollyRetracted(owner.latest) && !isFirm(owner.id, owner.last) {
						ids = append(ids, owner.id)
					}
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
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
	}
	slices.Sort(record.Copies)
	record.Copies = slices.Compact(record.Copies)
	w.setMessage(key, record)
}

// purgePlace drops the kept versions of a place, and adds what the index must erase to the record.
// The document's other versions are another file's, or never had the text.
func (w *writer) purgePlace(p place, record *wire.PurgeRecord) {
	id, last, v := p.id, p.last, w.load(p.id)
	hasText := v.Number == last
	if hasText {
		record.Copies = append(record.Copies, id, keys.CopyID(id, last))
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
	*record.FirstWritten = min(*record.FirstWritten, v.FirstWritten)
	if !w.protocol2 {
		w.set(keys.Under(keys.PurgedPrefix, id), binary.AppendUvarint(nil, max(last, w.purgedThrough(id))))
	}
}

// purgedThrough returns the last version that may never be copied again, or 0.
func (w *writer) purgedThrough(id string) uint64 {
	value, _ := w.get(keys.Under(keys.PurgedPrefix, id))
	number, _ := binary.Uvarint(value)
	return number
}
