package versions

import (
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Release 0.1.2 and earlier ones followed a file by its ids alone. This file gives the entries that they left in the
// log the effect that they had then.

// mostMoves bounds how far a retraction follows a file.
const mostMoves = 1000

// laterPlaces returns the stored documents that a file has become since it had the record. For any other entry it
// returns none, since followLinks has found them.
func (w *writer) laterPlaces(v *wire.Version) (ids []string) {
	if !w.protocol3 {
		return nil
	}
	for queue := nextPlaces(v); len(queue) > 0 && len(ids) < mostMoves; queue = queue[1:] {
		if v = w.load(queue[0]); v.Number > 0 && !slices.Contains(ids, queue[0]) {
			ids, queue = append(ids, queue[0]), append(queue, nextPlaces(v)...)
		}
	}
	return ids
}

func (w *writer) refuseMovedByID(id string, v *wire.Version) {
	if places := w.laterPlaces(v); len(places) > 0 {
		w.conflicts = append(
			w.conflicts,
			fmt.Sprintf("the file %q has moved, and is now %q", id, places[len(places)-1]),
		)
	}
}

// passHolds is all that holds and purges need to hear of a file that has moved, or was merged or split.
func (w *writer) passHolds(from, to string) {
	holds := w.holds(from)
	if !w.protocol2 {
		w.noteMove(from, to)
	}
	switch {
	case len(holds) == 0:
	case !w.protocol2:
		w.holdByID(to, holds...)
	case w.isHeld(from):
		w.addHolds(to, holds...)
	}
}

// holdByID holds a document and all that its file has become, even where that has yet to be put.
func (w *writer) holdByID(id string, holds ...*wire.HoldRecord) {
	for _, place := range append(w.laterPlaces(w.load(id)), id) {
		w.addHolds(place, holds...)
		for _, next := range nextPlaces(w.load(place)) {
			if !w.protocol2 && w.load(next).Number == 0 && !keys.IsCopy(next) {
				w.addHolds(next, holds...)
			}
		}
	}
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
