package permissions

import (
	"cmp"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store/provisional"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// Departures have replaced it.

// This file finds whom a new place would let past an exclusion.

// An overlap is a user or group that is both excluded at one place and let in at another.
type overlap struct {
	principal string
	// excluded is the principal, or a group above it. It is empty for a revoked parent.
	excluded string
	// until is how long the other place lets the principal read.
	until int64
}

// overlaps takes as long as the smaller set is large, and is worked out once for all that goes the same way.
func (w *writer) overlaps(excluded, admitted *viewerSet) []overlap {
	return memo(&w.access.overlaps, [2]*viewerSet{excluded, admitted}, func() (found []overlap) {
		for _, name := range sharedKeys(admitted.until, w.within(excluded)) {
			for _, principal := range w.within(excluded)[name] {
				found = append(found, overlap{principal, principal, w.readsUntil(principal, readers{admitted})})
			}
		}
		for _, name := range sharedKeys(excluded.until, w.within(admitted)) {
			for _, principal := range w.within(admitted)[name] {
				found = append(found, overlap{principal, name, w.readsUntil(principal, readers{admitted})})
			}
		}
		found = slices.DeleteFunc(found, func(o overlap) bool { return o.until <= excluded.until[o.excluded] })
		slices.SortFunc(found, func(a, b overlap) int {
			return cmp.Or(cmp.Compare(a.principal, b.principal), cmp.Compare(a.excluded, b.excluded))
		})
		return slices.Compact(found)
	})
}

// possibleOverlaps returns the excluded groups whose members may be in another group that gains. The store can't list
// a group's members, so it presumes that they are. It spares a group that the new place still means to let in.
func (w *writer) possibleOverlaps(excluded *viewerSet, before, after readers) (found []overlap) {
	if len(excluded.groups) == 0 {
		return nil
	}
	var until int64
	for _, admitted := range after {
		if slices.Contains(before, admitted) {
			continue
		}
		w.compared += len(admitted.groups)
		for _, group := range admitted.groups {
			if w.gains(group, before, admitted) {
				until = max(until, admitted.until[group])
			}
		}
	}
	if until == 0 {
		return nil
	}
	w.compared += len(excluded.groups)
	for _, group := range excluded.groups {
		// The time is the log entry's, so replicas agree on it.
		if end := excluded.until[group]; end < until && min(end, w.readsUntil(group, after)) <= w.now {
			found = append(found, overlap{group, group, until})
		}
	}
	return found
}

// A regain is an overlap by which somebody would read a text for longer than they could before it moved.
type regain struct {
	overlap
	// holder has the exclusion, and origin is the folder in which the text was under it, or "".
	holder, origin string
	// under is the folders above the text there.
	under     []string
	questions provisional.Paths
}

// causeKeys returns those of the slots that may hold the exclusion.
func (r regain) causeKeys() [][]byte {
	if r.excluded == "" {
		return [][]byte{parentKey(r.holder)}
	}
	return [][]byte{keys.FactKey(r.holder, keys.ViewerEnd, r.excluded), keys.FactKey(r.holder, keys.Viewer, r.excluded)}
}

// A standing is who read a text and who was excluded from it, at one of the places where it has lain.
type standing struct {
	origin string
	// under is the folders above the text there.
	under []string
	// departure is nil for a place that is judged as it is now.
	departure departure
	// questions is set if the text is only suspected to have lain there.
	questions provisional.Paths
	readers   readers
	// keptOut has those whom an earlier move has walled off there, so that the readers say nothing about them.
	keptOut map[string]bool
	holders []holder
}

// A holder is a document or folder with exclusions.
type holder struct {
	name     string
	excluded *viewerSet
	// isCutOff says that its parent is revoked, and isOwn that it moves with the text.
	isCutOff, isOwn bool
}

// standingIn takes the path from a document or folder up to what moves, and the folder that it lay in, which may be nil.
func (w *writer) standingIn(moving []string, in *folder, d departure) standing {
	path := slices.Concat(moving, w.pathOf(d, in))
	s := standing{origin: in.String(), under: path[1:], departure: d}
	for i, name := range path {
		h := holder{name: name, excluded: w.asAt(d, name, w.exclusionsOf(name)), isOwn: i < len(moving)}
		if h.isCutOff = !h.isOwn && i == len(path)-1 && w.excludesOthers(name); h.isCutOff || len(h.excluded.until) > 0 {
			s.holders = append(s.holders, h)
		}
	}
	return s
}

// fill reads the viewers along a path. That is put off until an exclusion has been found.
func (w *writer) fill(s *standing, path []string) {
	s.readers, s.keptOut = nil, map[string]bool{}
	for _, name := range path {
		if own := w.asAt(s.departure, name, w.ownViewers(name)); len(own.until) > 0 {
			s.readers = append(s.readers, own)
		}
		for _, principal := range w.keptOutOf(name) {
			s.keptOut[principal] = true
		}
	}
	w.compared += len(path) + len(s.keptOut)
}

// allows reports whether somebody read a text for as long as an overlap would let them.
func (w *writer) allows(s standing, o overlap) bool {
	return w.readsUntil(o.principal, s.readers) >= o.until && (len(s.keptOut) == 0 || len(sharedKeys(s.keptOut, w.principals(o.principal))) == 0)
}

// regainsAt returns whom some viewers would let past one holder's exclusions. latest is where the text lay last.
func (w *writer) regainsAt(h holder, s, latest standing, after readers) (found []regain) {
	before := latest.readers
	if !slices.ContainsFunc(sharedKeys(s.keptOut, h.excluded.until), isGroup) {
		before = slices.Concat(s.readers, before)
	}
	candidates := w.possibleOverlaps(h.excluded, before, after)
	for _, admitted := range after {
		if len(s.keptOut) == 0 && slices.Contains(s.readers, admitted) {
			continue
		}
		if candidates = append(candidates, w.overlaps(h.excluded, admitted)...); h.isCutOff {
			for _, viewer := range slices.Sorted(maps.Keys(admitted.until)) {
				candidates = append(candidates, overlap{principal: viewer, until: admitted.until[viewer]})
			}
		}
	}
	w.compared += len(candidates)
	for _, o := range candidates {
		if !w.allows(s, o) && !w.allows(latest, o) {
			found = append(found, regain{o, h.name, s.origin, s.under, s.questions})
		}
	}
	return found
}
