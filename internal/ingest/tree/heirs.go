package tree

import (
	"maps"
	"path"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// A file without text may be copied or converted long before it goes. Its heirs are the files that came with its bytes or
// one of its pages, or whose one nearest namesake it was, and the heirs of those. They get its restrictions when it goes.
// An heir may soon have nothing of it, so the register lists them, and every import follows them as they move.

// mostHeirBytes bounds the heirs in an entry. Those that don't fit get the restrictions without waiting.
const mostHeirBytes = 32 << 10

// inherit gives the restrictions of the files that have gone to their heirs, and records the heirs of the others.
func (x *textlessMatcher) inherit() {
	heirs := x.listHeirs()
	kept := map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(heirs)) {
		if !x.wasHere(id) || x.stays(id) {
			kept[id] = append(kept[id], heirs[id]...)
			continue
		}
		// In another folder it may be filed away, while its copy stays in the open.
		all := besides(id, withTheirHeirs(heirs[id], heirs))
		if !slices.ContainsFunc(x.renamedTo(id), func(to string) bool { return slices.Contains(x.foldersOf(id), path.Dir(to)) }) {
			x.bequeath(id, all)
		}
		if entry := x.changes[id]; entry != nil && entry.Gone {
			entry.Heirs, entry.Presumed = x.fit(id, all), nil
		}
	}
	for _, id := range slices.Sorted(maps.Keys(kept)) {
		if found := x.fit(id, besides(id, kept[id])); !x.hasText(id) && (x.changes[id] != nil || !slices.Equal(found, x.before[id].Heirs)) {
			entry := x.change(id)
			entry.Heirs, entry.Presumed = found, nil
		}
	}
}

// renamedTo returns the other ids that have an entry's file, with the same bytes.
func (x *textlessMatcher) renamedTo(id string) []string {
	return slices.DeleteFunc(slices.Clone(x.became[id]), func(to string) bool { return x.marks[to] != x.before[id].Mark })
}

// listHeirs returns each file's own heirs, old and new, under the ids that they have once the import is done.
func (x *textlessMatcher) listHeirs() map[string][]string {
	fresh, heirs, holders := x.findNewHeirs(), map[string][]string{}, x.countHolders()
	for id := range fresh {
		heirs[id] = nil
	}
	for id, entry := range x.before {
		if entry.Gone {
			continue
		}
		known := slices.Concat(slices.Concat(slices.Collect(maps.Values(entry.Presumed))...), entry.Heirs)
		if mark := traces.OfBytes(entry.Mark, nil); len(mark) > 0 && holders[mark[0]] >= manyFiles { // it has turned out to be a blank form
			known = slices.DeleteFunc(known, func(heir string) bool { return x.before[heir].Mark == entry.Mark })
		}
		heirs[id] = append(heirs[id], known...)
	}
	followed := map[string][]string{}
	for id, own := range heirs {
		all, found := slices.Clone(own), slices.Clone(fresh[id])
		for _, heir := range own {
			if x.wasHere(heir) && (x.hasText(heir) || !x.stays(heir)) { // its entry won't go on listing them
				all, found = append(all, withTheirHeirs(heirs[heir], heirs)...), append(found, fresh[heir]...)
			}
		}
		for _, place := range append(x.renamedTo(id), id) {
			followed[place] = slices.Concat(followed[place], found, x.followHeirs(all))
		}
	}
	return followed
}

// findNewHeirs returns, by file without text, the heirs that this import shows. Of two that come together, either may be the copy.
func (x *textlessMatcher) findNewHeirs() map[string][]string {
	heirs, byTrace := map[string][]string{}, map[traceset.Trace][]string{}
	byEnding, beside := map[string][]string{}, map[string][]string{}
	for _, id := range besides("", slices.AppendSeq(slices.Collect(maps.Keys(x.marks)), maps.Keys(x.before))) {
		own := traces.OfBytes(x.before[id].Mark, x.before[id].Pages)
		if _, isHere := x.marks[id]; isHere && !x.wasHere(id) {
			own = traces.OfBytes(x.marks[id], x.pagesOf(id))
		} else if !x.wasHere(id) {
			continue
		}
		beside[besideName(id)] = append(beside[besideName(id)], id)
		if x.cameFrom[id] != nil && !x.wasHere(id) && stem(id) == stem(x.cameFrom[id][0]) { // it is counted under its old id
			continue
		}
		for _, t := range own {
			byTrace[t] = append(byTrace[t], id)
		}
		for _, ending := range endings(id) {
			byEnding[ending] = append(byEnding[ending], id)
		}
	}
	for t, files := range x.byTrace() {
		for _, id := range byTrace[t] {
			if holders := len(byTrace[t]); holders < manyFiles && (x.wasHere(id) || holders <= 2) { // or else it is a logo, or a blank form
				heirs[id] = append(heirs[id], slices.DeleteFunc(slices.Clone(files), func(to string) bool { return x.isOnlyRenamed(to) })...)
			}
		}
	}
	x.addNamesakes(heirs, byEnding, beside)
	return heirs
}

func besideName(id string) string { return path.Dir(id) + "/" + stem(id) }

// addNamesakes adds the heirs by name. byEnding and beside have the files without text, by their endings and by besideName.
func (x *textlessMatcher) addNamesakes(heirs, byEnding, beside map[string][]string) {
	isNew := map[string]bool{}
	for _, id := range x.newFiles() {
		if isNew[id] = true; !x.Stock.Names[stem(id)] {
			// Two scans that come together under one name are two claims' scans, and neither is a conversion.
			from := nearestNamesake(id, byEnding)
			if from != "" && (x.wasHere(from) || x.hasText(id) || path.Ext(loose(from)) != path.Ext(loose(id))) {
				heirs[from] = append(heirs[from], id)
			}
		}
	}
	// Beside a scan, a namesake counts whenever it came: an edit may well be the transcript.
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(x.files)), maps.Keys(x.unsupported)) {
		for _, from := range beside[besideName(id)] {
			if from != id && !x.Stock.Folders[path.Dir(id)] && (isNew[id] || !x.wasHere(from) || !x.stays(from) || x.hasOtherContent(id)) {
				heirs[from] = append(heirs[from], id)
			}
		}
	}
}

func (x *textlessMatcher) isOnlyRenamed(id string) bool {
	return slices.ContainsFunc(x.cameFrom[id], func(from string) bool { return x.before[from].Mark == x.marks[id] && !x.before[from].Gone })
}

func (x *textlessMatcher) hasOtherContent(id string) bool {
	if x.hasText(id) {
		return !x.isUnchanged(id)
	}
	return x.hasChanged(id)
}

// endings returns an id's stem, then that with its folder's, and so on.
func endings(id string) (all []string) {
	for ending := ""; id != "." && id != "/"; id = path.Dir(id) {
		ending = stem(id) + "/" + ending
		all = append(all, ending)
	}
	return all
}

// nearestNamesake returns the one file that shares the most folders with another, and then the most of its path's end.
// It returns "" if two are as near. byEnding has the files in order.
func nearestNamesake(id string, byEnding map[string][]string) string {
	ends := endings(id)
	for folder := id; folder != "." && len(byEnding[ends[0]]) > 0; {
		folder = path.Dir(folder)
		for _, ending := range slices.Backward(ends) {
			near := byEnding[ending]
			if folder != "." {
				first, _ := slices.BinarySearch(near, folder+"/")
				end, _ := slices.BinarySearch(near, folder+"0") // the next byte after the slash
				near = near[first:end]
			}
			if near = besides(id, near[:min(len(near), 3)]); len(near) == 1 {
				return near[0]
			} else if len(near) > 1 {
				return ""
			}
		}
	}
	return ""
}

// followHeirs returns where some heirs are now. One that is deleted keeps its id, since it may turn up again.
func (x *textlessMatcher) followHeirs(heirs []string) (places []string) {
	for _, heir := range heirs {
		for _, id := range x.placesOf(heir) {
			places = append(places, x.became[id]...)
			for _, l := range x.linksFrom[id] {
				if l.is(left) || l.is(quotes) && x.hasTextOf(l.To, x.stored[id]) {
					places = append(places, l.To)
				}
			}
			if !x.isAnothers(id) {
				places = append(places, id)
			}
			if x.wasHere(id) {
				break
			}
		}
	}
	return places
}

// isAnothers reports whether the last file at an id has moved away, or was deleted and has an unrelated one in its place.
func (x *textlessMatcher) isAnothers(id string) bool {
	entry, doc := x.before[id], x.stored[id]
	switch {
	case x.wasHere(id):
		return x.isSure(id)
	case entry.Gone:
		return entry.Moved && !entry.Sought || x.isHere(id) && x.marks[id] != entry.Mark
	}
	return x.movedTo[id] != "" || doc.GetMovedTo() != "" || doc.GetWithdrawn() && x.hasText(id) && x.isUnrelated(id)
}

func withTheirHeirs(ids []string, heirs map[string][]string) []string {
	all := map[string]bool{}
	for queue := slices.Clone(ids); len(queue) > 0; queue = queue[1:] {
		if id := queue[0]; !all[id] {
			all[id], queue = true, append(queue, heirs[id]...)
		}
	}
	return slices.Collect(maps.Keys(all))
}

func (x *textlessMatcher) bequeath(from string, heirs []string) {
	for _, to := range heirs {
		if l := x.linked[Move{from, to}]; l == nil || !l.is(closes) {
			l = x.suspect(from, to, closes, picketv1.Suspicion_REASON_MISSING_FILE)
			if l.isBequest = true; stem(from) == stem(to) {
				l.name = stem(from)
			} else if mark := x.before[from].Mark; mark == x.marks[to] {
				l.traces = append(l.traces, traces.OfBytes(mark, nil)...)
			}
		}
	}
}

// fit returns as many of a file's heirs as its entry has room for, and bequeaths to the others.
func (x *textlessMatcher) fit(id string, heirs []string) []string {
	size := 0
	for i, heir := range heirs {
		if size += len(heir); size > mostHeirBytes {
			x.bequeath(id, heirs[i:])
			return heirs[:i]
		}
	}
	return heirs
}
