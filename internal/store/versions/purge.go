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
	places := slices.Concat(w.newWalk().later(id), w.newWalk().earlier(id))
	w.linking.purged = slices.DeleteFunc(places, func(p place) bool { return p.id == id || p.isPending() })
	for _, p := range presentAmong(w.linking.purged) {
		switch {
		case !p.isLive():
		case p.sure:
			retracts = append(retracts, &wire.VersionCommand_Retract{Id: p.id})
		default:
			w.conflicts = append(w.conflicts, fmt.Sprintf("%q is in service, and may have the text of %q, though that is only "+
				"inferred: look at it, and retract it first if the purge should erase it too", p.id, id))
		}
	}
	return retracts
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
		w.purgePlace(place{id: id, last: w.load(id).Number}, record)
		others := earlier.Others
		for _, p := range w.linking.purged {
			w.purgePlace(p, record)
			others = append(others, p.id)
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
		if number := keys.KeptNumber(op.Key); p.first <= number && number <= last {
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
