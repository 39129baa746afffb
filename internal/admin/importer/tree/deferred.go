package tree

import (
	"maps"
	"slices"
)

// Some moves of a file without text are completed by a later import than the one that sees them begin.

// change returns the entry that the register is to have for an id.
func (x *textlessMatcher) change(id string) *Textless {
	if x.changes[id] == nil {
		x.changes[id] = new(x.before[id])
	}
	return x.changes[id]
}

// owedMoves returns the moves that an earlier import's key could not make, to the places that their files have now.
func (x *textlessMatcher) owedMoves() (carries []Carry) {
	places := map[string][]string{}
	for _, carry := range slices.Concat(x.carries, x.bequests) {
		places[carry.From] = append(places[carry.From], carry.To)
	}
	for _, id := range slices.Sorted(maps.Keys(x.before)) {
		if x.before[id].Moved {
			continue
		}
		for _, from := range x.before[id].Owed {
			for _, to := range append([]string{id}, places[id]...) {
				if from != to {
					carries = append(carries, Carry{Move: Move{from, to}, Vacated: !x.isHere(from)})
				}
			}
		}
	}
	return carries
}

// noteOwed records a move to an id without text, which can wait until the id gets some.
func (x *textlessMatcher) noteOwed(carry *Carry) {
	if carry.CanWait = !x.hasText(carry.To) && (x.isHere(carry.To) || x.gone[carry.To] || !x.Serves(carry.To)); !carry.CanWait {
		return
	}
	if _, isKnown := x.before[carry.To]; !isKnown && x.changes[carry.To] == nil { // an heir that is deleted
		x.changes[carry.To] = &Textless{Version: x.stored[carry.To].GetVersion(), Gone: true}
	}
	if entry := x.change(carry.To); !slices.Contains(entry.Owed, carry.From) {
		entry.Owed = append(slices.Clone(entry.Owed), carry.From)
	}
}
