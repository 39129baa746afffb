package tree

import (
	"maps"
	"slices"
	"strings"
)

// An import can't look at another host's disk, so it can't tell a copy of a file there from a move. It closes as for
// a move, and leaves the old document to that host's import.

func (t *Tree) isOnOtherHost(id string) bool {
	name, _, _ := strings.Cut(id, "/")
	r := t.roots.named(name)
	return r != nil && !r.isLocal(t.roots.host)
}

// doubtOtherHosts marks the copies that may be moves. Text that a file of this host keeps is taken to be from that one.
func (x *ledger) doubtOtherHosts() {
	var templated []*link
	movingFolders := map[Move]bool{}
	for _, l := range x.links {
		if l.is(left) || !x.hasText(l.To) || !x.isOnOtherHost(l.From) || isVacant(x.stored[l.From]) {
			continue
		}
		isOnlyThere := func(hash uint32) bool {
			isHereToo := slices.ContainsFunc(x.of[hash].keepers, func(id string) bool { return !x.isOnOtherHost(id) })
			return !isHereToo && !x.common[hash] && x.tellsWhereItWent(hash, l.From)
		}
		passages := slices.DeleteFunc(x.gained[l.To].Among(x.had(l.From).all), func(hash uint32) bool { return !isOnlyThere(hash) })
		isTwin := x.gained[l.To] != nil && x.files[l.To].sketch == sketchOf(x.stored[l.From])
		switch {
		case isTwin && x.hasLocalTwin(l.To):
			templated = append(templated, l)
		case isTwin || x.linksAcrossImports(l.From, l.To, passages):
			l.bond |= mayHaveLeft
			for _, pair := range x.above(l.Move) {
				movingFolders[pair] = movingFolders[pair] || l.is(derives)
			}
		}
	}
	for _, l := range templated { // one that keeps its place among files that may have moved has come with them
		if slices.ContainsFunc(x.above(l.Move), func(pair Move) bool {
			return movingFolders[pair] && l.From[len(pair.From):] == l.To[len(pair.To):]
		}) {
			l.bond |= mayHaveLeft
		}
	}
}

// hasLocalTwin reports whether a file of this host was stored with an arrival's very text.
func (x *ledger) hasLocalTwin(id string) bool {
	return slices.ContainsFunc(x.gained[id], func(hash uint32) bool {
		return slices.ContainsFunc(x.of[hash].keepers, func(keeper string) bool {
			return !x.isOnOtherHost(keeper) && sketchOf(x.stored[keeper]) == x.files[id].sketch
		})
	})
}

// matchOtherHosts closes the new files that have the bytes or pages of a file without text on another host.
func (x *textlessMatcher) matchOtherHosts() {
	arrivals, twins := map[string][]string{}, map[string]int{}
	for id, mark := range x.marks {
		if mark != "" && x.hasChanged(id) {
			arrivals[mark] = append(arrivals[mark], id)
		}
	}
	for id, entry := range x.before {
		if x.wasHere(id) {
			twins[entry.Mark]++
		}
	}
	for _, from := range slices.Sorted(maps.Keys(x.before)) {
		entry := x.before[from]
		if entry.Gone || twins[entry.Mark] >= manyFiles || !x.isOnOtherHost(from) {
			continue
		}
		for _, to := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(arrivals[entry.Mark], x.converted[from])))) {
			if x.givers[to] == nil {
				x.bequests = append(x.bequests, Carry{Move: Move{from, to}})
			}
		}
	}
}
