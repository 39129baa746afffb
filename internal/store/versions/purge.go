package versions

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// purge follows the document's retraction, in the same command. It covers the other places that its file has had.
func (w *writer) purge(id string, record *wire.PurgeRecord) {
	key, earlier := keys.Under(keys.PurgesPrefix, id), &wire.PurgeRecord{}
	if value, ok := w.get(key); ok {
		w.err = earlier.UnmarshalVT(value)
	}
	record.Copies = slices.DeleteFunc(earlier.Copies, func(other string) bool { return !keys.IsCopy(other) })
	record.Revision, record.FirstWritten = w.tx.Revision(), new(w.tx.Revision())
	places := w.placesOf(id)
	for _, place := range slices.Sorted(maps.Keys(places)) {
		w.purgePlace(place, places[place], record)
	}
	slices.Sort(record.Copies)
	record.Copies = slices.Compact(record.Copies)
	w.setMessage(key, record)
}

// purgePlace drops a document's kept versions up to the last, and adds what the index must erase to the record.
// If the document has later versions, they are another file's.
func (w *writer) purgePlace(id string, last uint64, record *wire.PurgeRecord) {
	v := w.load(id)
	hasText := v.Number == last
	if hasText {
		record.Copies = append(record.Copies, id, keys.CopyID(id, last))
	}
	for _, op := range w.scan(keys.KeptPrefix(id)) {
		if keys.KeptNumber(op.Key) <= last {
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

// noteMove lets a purge of the file's new place find the old one.
func (w *writer) noteMove(from, to string) {
	move := &wire.MoveRecord{Last: w.load(from).Number, First: w.load(to).Number}
	if w.load(to).Retracted {
		move.First++
	}
	key := keys.Under(keys.MovesPrefix(to), from)
	if value, ok := w.get(key); ok {
		move.First = w.parseMove(value).First
	}
	w.setMessage(key, move)
}

func (w *writer) parseMove(value []byte) *wire.MoveRecord {
	move := &wire.MoveRecord{}
	if w.err == nil {
		w.err = move.UnmarshalVT(value)
	}
	return move
}

// placesOf returns every document that has had the file, or one that was merged or split into it, with the last
// version that did.
func (w *writer) placesOf(id string) map[string]uint64 {
	places := map[string]uint64{}
	var addWithEarlier func(place string, last uint64)
	addWithEarlier = func(place string, last uint64) {
		if last <= places[place] {
			return
		}
		places[place] = last
		prefix := keys.MovesPrefix(place)
		for _, op := range w.scan(prefix) {
			if move := w.parseMove(op.Value); move.First <= last {
				addWithEarlier(string(op.Key[len(prefix):]), move.Last)
			}
		}
	}
	for _, place := range append(w.placesSinceFirst(id), id) {
		addWithEarlier(place, w.load(place).Number)
	}
	for _, place := range w.laterPlaces(w.load(id)) {
		places[place] = w.load(place).Number
	}
	return places
}

// placesSinceFirst returns the withdrawn documents between a file's first place and this one. Earlier releases
// wrote no MoveRecord for those.
func (w *writer) placesSinceFirst(id string) []string {
	first := w.load(id).FirstId
	if first == "" {
		return nil
	}
	return slices.DeleteFunc(append(w.laterPlaces(w.load(first)), first), func(place string) bool {
		v := w.load(place)
		return place == id || !v.Retracted || !slices.Contains(w.laterPlaces(v), id)
	})
}
