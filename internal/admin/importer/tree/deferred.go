package tree

import (
	"cmp"
	"maps"
	"slices"
)

// Some moves of a file without text are completed by a later import than the one that sees them begin.

// findHeirs returns, by entry, the files that get text in this import and seem to be made from its file: one with its
// name, or a copy of it. So does any changed file with its pages.
func (x *textlessMatcher) findHeirs() map[string][]string {
	byStem, byMark, heirs := map[string][]string{}, map[string][]string{}, map[string][]string{}
	for id, entry := range x.before {
		if !entry.Gone {
			byStem[stem(id)] = append(byStem[stem(id)], id)
		}
		for _, to := range x.converted[id] {
			if !entry.Gone && to != id && x.marks[to] != entry.Mark {
				heirs[id] = append(heirs[id], to)
			}
		}
		if !entry.Gone && !entry.Copy && entry.Mark != "" {
			byMark[entry.Mark] = append(byMark[entry.Mark], id)
		}
	}
	for _, to := range x.arrivals() {
		if entry := x.before[to]; x.wasHere(to) && entry.Copy && len(byMark[entry.Mark]) < manyFiles {
			for _, from := range byMark[entry.Mark] {
				heirs[from] = append(heirs[from], to)
			}
		}
		if !x.isNew(to) {
			continue
		}
		for _, from := range byStem[stem(to)] {
			if len(byStem[stem(to)])+x.namesakes[stem(to)] == 1 || commonEnd(from, to) > 1 {
				heirs[from] = append(heirs[from], to)
			}
		}
	}
	return heirs
}

// bequeath gives the restrictions of the files that are deleted to their heirs, wherever those are now.
func (x *textlessMatcher) bequeath(left []string) {
	for _, from := range left {
		if x.hasMoved[from] || x.before[from].Gone || x.isHere(from) {
			continue
		}
		for _, to := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(x.before[from].Heirs, x.heirs[from])))) {
			for seen := map[string]bool{}; to != "" && to != from && !seen[to]; to = cmp.Or(x.movedTo[to], x.stored[to].GetMovedTo()) {
				seen[to], x.hasMoved[from] = true, true
				x.bequests = append(x.bequests, Carry{Move: Move{from, to}, Vacated: true})
			}
		}
	}
}

// change returns the entry that the register is to have for an id.
func (x *textlessMatcher) change(id string) *Textless {
	if x.changes[id] == nil {
		x.changes[id] = new(x.before[id])
	}
	return x.changes[id]
}

// noteHeirs keeps the heirs with a file as it is changed or renamed.
func (x *textlessMatcher) noteHeirs() {
	for id := range x.heirs {
		if !x.hasMoved[id] && !x.hasText(id) {
			x.change(id)
		}
	}
	for id, entry := range x.changes {
		if entry == nil || entry.Gone {
			continue
		}
		var heirs []string
		for _, place := range append([]string{id}, x.givers[id]...) {
			if place != id || x.wasHere(id) && !x.hasMoved[id] {
				heirs = slices.Concat(heirs, x.before[place].Heirs, x.heirs[place])
			}
		}
		entry.Heirs = slices.Compact(slices.Sorted(slices.Values(heirs)))
	}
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
	_, isTextless := x.marks[carry.To]
	if carry.CanWait = isTextless || !x.hasText(carry.To) && x.before[carry.To].Owed != nil; !carry.CanWait {
		return
	}
	if entry := x.change(carry.To); !slices.Contains(entry.Owed, carry.From) {
		entry.Owed = append(slices.Clone(entry.Owed), carry.From)
	}
}
