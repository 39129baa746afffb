package tree

import (
	"maps"
	"path"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A new file may be suspected of replacing a missing one before it can be loaded: it has no text yet, or it waits for
// an answer. Its folder is evidence only in the import in which the other vanishes, so its entry in the register names
// that document. The suspicion stays with the file, and with no later neighbour, until the file has a version.

// takeUnloaded reads the entries' Replaces, and leaves in before only the entries of files without text.
func (x *textlessMatcher) takeUnloaded() {
	x.replaced = map[string][]string{}
	for id, entry := range x.before {
		if len(entry.Replaces) > 0 {
			x.replaced[id] = entry.Replaces
		}
		if entry.OnlyReplaces {
			delete(x.before, id)
		}
	}
}

// followUnloaded links the files that earlier imports suspected, and notes those that this one can't load.
// It must come after all other links of rule 3, and after updateRegister.
func (x *textlessMatcher) followUnloaded() {
	replaces := x.carriedSuspicions()
	for _, to := range slices.Sorted(maps.Keys(replaces)) {
		if !x.hasText(to) {
			continue
		}
		x.readAccess(append(slices.Clone(replaces[to]), to))
		for _, from := range besides(to, replaces[to]) {
			if l := x.linked[Move{from, to}]; x.isRestricted(from, to) && (l == nil || !l.is(wholly)) {
				x.suspectOfMissing(from, to, wholly, evidence{folder: path.Dir(from)})
			}
		}
	}
	x.suspectTextless(replaces)
	for _, to := range slices.DeleteFunc(slices.Clone(x.arrivals), func(id string) bool { return !x.mustWait(id) }) {
		for _, l := range x.linksTo[to] {
			if l.reason == picketv1.Suspicion_REASON_MISSING_FILE && l.is(wholly) {
				replaces[to] = append(replaces[to], l.From)
			}
		}
	}
	for _, id := range besides("", slices.AppendSeq(slices.Collect(maps.Keys(replaces)), maps.Keys(x.replaced))) {
		x.noteReplaces(id, besides(id, replaces[id]))
	}
}

// carriedSuspicions returns what the register names, under the ids that its files may have now.
func (x *textlessMatcher) carriedSuspicions() map[string][]string {
	replaces, newFiles := map[string][]string{}, x.newFiles()
	for id, missing := range x.replaced {
		if !x.covers(id) && len(x.linksFrom[id]) == 0 && !x.isOffDisk(id) {
			replaces[id] = append(replaces[id], missing...)
			continue
		}
		var places []string
		for _, l := range x.linksFrom[id] {
			places = append(places, l.To)
		}
		entry, hasEntry := x.before[id]
		hasLeft := !x.isHere(id) && x.isOffDisk(id)
		if !hasLeft || hasEntry { // a scan that has gone may yet turn up converted
			places = append(places, id)
		}
		if hasLeft && !entry.Gone && !x.isSure(id) {
			for _, to := range newFiles {
				if path.Dir(to) == path.Dir(id) || stem(to) == stem(id) {
					places = append(places, to)
				}
			}
		}
		stillMissing := slices.DeleteFunc(slices.Clone(missing), func(from string) bool {
			return x.stored[from] != nil && !x.hasVanished(from) // one of a root that wasn't read counts as missing
		})
		for _, place := range places {
			replaces[place] = append(replaces[place], stillMissing...)
		}
	}
	return replaces
}

// suspectTextless adds, for each new file without text, the restricted documents that vanish from its folder now.
func (x *textlessMatcher) suspectTextless(replaces map[string][]string) {
	newFiles := slices.DeleteFunc(x.newFiles(), func(id string) bool { return x.hasText(id) || x.Stock.Folders[path.Dir(id)] })
	if len(newFiles) == 0 {
		return
	}
	index := x.indexMissing(newFiles)
	for _, to := range newFiles {
		vanishing := slices.DeleteFunc(besides(to, index.byFolder[path.Dir(to)]), func(from string) bool { return !x.vanishesNow(from) })
		x.readAccess(append(slices.Clone(vanishing), to))
		for _, from := range vanishing {
			if len(replaces[to]) <= mostListed && x.isRestricted(from, to) && x.mayBeReplaced(from, to) {
				replaces[to] = append(replaces[to], from)
			}
		}
	}
}

// noteReplaces gives an id's entry the documents that its file may replace.
func (x *textlessMatcher) noteReplaces(id string, missing []string) {
	if x.hasText(id) && !slices.Contains(x.arrivals, id) { // it is stored, and has been linked
		missing = nil
	}
	_, hasEntry := x.before[id]
	switch {
	case x.changes[id] == nil && slices.Equal(missing, x.replaced[id]):
	case x.changes[id] != nil || hasEntry:
		x.change(id).Replaces = missing
	case len(missing) > 0:
		x.changes[id] = &Textless{Version: x.stored[id].GetVersion(), Replaces: missing, OnlyReplaces: true}
	default:
		x.changes[id] = nil
	}
}
