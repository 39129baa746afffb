package tree

import (
	"context"
	"maps"
	"path"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// These are the first three rules for files without text, whose traces are their bytes and the pictures of their pages.
// OCR gives a scan other bytes, and often another name, but mostly leaves the pictures.

const movedText = picketv1.Suspicion_REASON_MOVED_TEXT

// A textlessMatcher pairs the register's entries with files.
type textlessMatcher struct {
	*matcher
	// before is the register without its void entries, and changes what the import makes of it. A nil deletes an entry.
	before  map[string]Textless
	changes map[string]*Textless
	// replaced has the register's Replaces, by id.
	replaced map[string][]string
	// marks has the import's files without text, and pages the scanned pages of the files that have changed.
	marks map[string]string
	pages map[string][]uint64
	// left is the entries whose bytes are no longer at their ids, in order.
	left []string
	// became has the files that each of those is taken to be now, and cameFrom is the reverse.
	became, cameFrom map[string][]string
	// sameFolders has the folders that have kept their identity under another id, and as false those that have kept only their
	// number. newFolders has all that rule 4 finds, by old id.
	sameFolders map[Move]bool
	// reusedFolders has the names that a folder has taken, and that another had last.
	reusedFolders map[string]bool
	newFolders    map[string][]string
	scopeOf       func(id string) (scope, bool)
}

// readRegister compares the register with the disk.
func (m *matcher) readRegister(ctx context.Context) (_ *textlessMatcher, err error) {
	x := &textlessMatcher{
		matcher: m, changes: map[string]*Textless{}, marks: map[string]string{}, pages: map[string][]uint64{},
		became: map[string][]string{}, cameFrom: map[string][]string{}, sameFolders: map[Move]bool{}, scopeOf: m.covering(),
	}
	if len(m.scopes) > 0 { // a key for permissions alone may not ask
		if x.before, err = m.catalog.Register(ctx); err != nil {
			return nil, err
		}
	}
	x.identifyFolders()
	for id, entry := range x.before {
		if m.stored[id].GetVersion() > entry.Version {
			delete(x.before, id)
			x.changes[id] = nil
		}
	}
	x.takeUnloaded()
	paths := maps.Clone(m.unsupported)
	for id, f := range m.files {
		if !m.hasText(id) {
			paths[id] = f.path
		}
	}
	for id, name := range paths {
		if f := m.files[id]; f != nil && f.mark != "" && isValidID(id) {
			x.marks[id] = f.mark
		} else if isValidID(id) {
			x.marks[id] = source.Mark(name)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(x.before)) {
		if entry := x.before[id]; (!entry.Moved || entry.Sought && !x.isHere(id)) && x.hasLeft(id) {
			x.left = append(x.left, id)
		}
	}
	x.readPages()
	return x, nil
}

func (x *textlessMatcher) hasLeft(id string) bool {
	entry := x.before[id]
	if x.isHere(id) {
		return x.marks[id] != entry.Mark
	}
	x.vanishedElsewhere[id] = entry.Gone && x.isOnOtherHost(id)
	return x.vanishedElsewhere[id] || x.isOffDisk(id)
}

func (x *textlessMatcher) covers(id string) bool {
	_, covered := x.scopeOf(id)
	return covered
}

func (x *textlessMatcher) isHere(id string) bool {
	_, isTextless := x.marks[id]
	return isTextless || x.hasText(id)
}

// wasHere reports whether the last import found a file without text at an id.
func (x *textlessMatcher) wasHere(id string) bool {
	entry, ok := x.before[id]
	return ok && !entry.Gone
}

// hasChanged reports whether a file without text is new at its id, or has other bytes.
func (x *textlessMatcher) hasChanged(id string) bool {
	return !x.wasHere(id) || x.before[id].Mark != x.marks[id]
}

// changedFiles returns the files without text for which hasChanged holds, and the arrivals, in order.
func (x *textlessMatcher) changedFiles() []string {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(x.marks)), func(id string) bool { return !x.hasChanged(id) })
	return besides("", append(ids, x.arrivals...))
}

// newFiles returns the files, with or without text, whose ids had none, and that succeed no other.
func (x *textlessMatcher) newFiles() []string {
	return slices.DeleteFunc(x.changedFiles(), func(id string) bool { return x.wasHere(id) || x.cameFrom[id] != nil || !x.isNew(id) })
}

// isSure reports whether rule 1 has found an entry's file.
func (x *textlessMatcher) isSure(id string) bool {
	return slices.ContainsFunc(x.linksFrom[id], func(l *link) bool { return l.isSure })
}

// readPages fills in pages for the files without text that have changed, and for the arrivals if any scan is known.
func (x *textlessMatcher) readPages() {
	read := func(ids []string) (anyScan bool) {
		pages := make([][]uint64, len(ids))
		var readers errgroup.Group
		readers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
		for i, id := range ids {
			readers.Go(func() error { pages[i] = source.ScannedPages(x.files[id].path).Hashes; return nil })
		}
		_ = readers.Wait() // none fails
		for i, id := range ids {
			x.pages[id], anyScan = pages[i], anyScan || len(pages[i]) > 0
		}
		return anyScan
	}
	anyScan := read(slices.DeleteFunc(x.changedFiles(), func(id string) bool { return !x.Has(id) || x.hasText(id) }))
	for _, entry := range x.before {
		anyScan = anyScan || len(entry.Pages) > 0 && (!entry.Moved || entry.Sought)
	}
	if anyScan {
		read(append(x.newTexts(), x.missedTexts()...))
	}
}

// mostPages is how many hashes an entry keeps, so that it fits in a page of the register. They are the lowest.
const mostPages = 4096

// pagesOf returns the Pages of a file's entry.
func (x *textlessMatcher) pagesOf(id string) []uint64 {
	if pages, hasChanged := x.pages[id]; hasChanged {
		return pages[:min(len(pages), mostPages)]
	}
	return x.before[id].Pages
}

// follow notes that an entry's file has become another, unless a person has said that it hasn't.
func (x *textlessMatcher) follow(l *link) {
	if l.From != "" && !slices.Contains(x.became[l.From], l.To) {
		x.became[l.From], x.cameFrom[l.To] = append(x.became[l.From], l.To), append(x.cameFrom[l.To], l.From)
	}
}

// matchIdentities is rule 1 for the files that have no text before their move, or none after it.
func (x *textlessMatcher) matchIdentities() {
	leavers := x.byIdentity()
	maps.DeleteFunc(leavers, func(_ uint64, ids []string) bool { return x.movedTo[ids[0]] != "" })
	for _, id := range x.left {
		if identity := traces.Identity(x.before[id].Identity); identity != 0 && !x.isOnOtherHost(id) {
			leavers[identity] = append(leavers[identity], id)
		}
	}
	if len(leavers) == 0 {
		return
	}
	for _, to := range x.changedFiles() {
		for _, from := range besides(to, leavers[traces.Identity(x.identityOf(to))]) {
			if mark := x.before[from].Mark; x.isUnwritten(to) && mark != "" && x.marks[to] != "" && mark != x.marks[to] {
				continue
			}
			if _, isEntry := x.before[from]; isEntry || !x.hasText(to) && !x.wasRenamed(from) {
				l := x.addLink(from, to, closes, nil)
				l.isSure, l.byIdentity = true, true
				x.follow(l)
			}
		}
	}
}

// matchBytes is the rest of rule 1. Unrelated files have the bytes of one logo or blank form. So it is a question if
// other files have them too, or if they have been away for an import.
func (x *textlessMatcher) matchBytes() {
	arrivals, leavers, holders := map[string][]string{}, map[string][]string{}, map[string]int{}
	for _, id := range x.changedFiles() {
		if mark := x.marks[id]; mark != "" && len(x.Stock.Traces.Among(traces.OfBytes(mark, nil))) == 0 {
			arrivals[mark] = append(arrivals[mark], id)
		}
	}
	for _, entry := range x.before {
		if !entry.Moved {
			holders[entry.Mark]++
		}
	}
	for _, id := range x.left {
		if entry := x.before[id]; !entry.Moved && arrivals[entry.Mark] != nil {
			leavers[entry.Mark] = append(leavers[entry.Mark], id)
		}
	}
	for _, mark := range slices.Sorted(maps.Keys(leavers)) {
		shared := traces.OfBytes(mark, nil)
		x.pairUp(leavers[mark], arrivals[mark], func(from, to string, isNearest bool) {
			switch {
			case isNearest && holders[mark] == 1 && !x.before[from].Gone:
				l := x.addLink(from, to, closes, nil)
				l.isSure = true
				x.follow(l)
			case isNearest:
				x.follow(x.suspect(from, to, closes, movedText, shared...))
			case x.mayRestrict(from, to):
				x.suspect(from, to, closes, movedText, shared...)
			}
		})
	}
}

// byTrace returns the changed files by their bytes and pages.
func (x *textlessMatcher) byTrace() map[traceset.Trace][]string {
	files := map[traceset.Trace][]string{}
	for _, id := range besides("", slices.AppendSeq(x.changedFiles(), maps.Keys(x.pages))) {
		for _, t := range traces.OfBytes(x.marks[id], x.pages[id]).Without(x.Stock.Traces) {
			files[t] = append(files[t], id)
		}
	}
	return files
}

// matchPages is rule 2: a file with a page of a scan that has left, or with a trace of one on another host, may be that scan.
func (x *textlessMatcher) matchPages() {
	files, holders := x.byTrace(), x.countHolders()
	for _, from := range slices.Sorted(maps.Keys(x.before)) {
		entry := x.before[from]
		_, hasLeft := slices.BinarySearch(x.left, from)
		isUnchecked := !entry.Gone && x.isOnOtherHost(from)
		if !isUnchecked && (!hasLeft || x.stays(from) || x.isSure(from) && len(x.renamedTo(from)) > 0) {
			continue
		}
		for _, t := range traces.OfBytes(entry.Mark, entry.Pages) {
			for _, to := range besides(from, files[t]) {
				switch {
				case isUnchecked && x.mayRestrict(from, to):
					x.suspect(from, to, closes, picketv1.Suspicion_REASON_UNCHECKED_FILE, t).count(x.isStricter(from, to))
				case isUnchecked, x.marks[to] == entry.Mark && !entry.Moved: // matchBytes has seen to it
				case entry.Gone && slices.Contains(entry.Heirs, to), entry.Moved && x.marks[to] == entry.Mark && holders[t] > 0:
					// It has had the restrictions, or is a copy of the file that has.
				case holders[t] <= 1:
					x.follow(x.suspect(from, to, closes, movedText, t))
				case x.mayRestrict(from, to):
					x.suspect(from, to, closes, movedText, t).count(x.isStricter(from, to))
				}
			}
		}
	}
}

// countHolders counts the entries with each trace, but for those whose files are known to be others.
func (x *textlessMatcher) countHolders() map[traceset.Trace]int {
	holders := map[traceset.Trace]int{}
	for _, entry := range x.before {
		if !entry.Moved {
			for _, t := range traces.OfBytes(entry.Mark, entry.Pages) {
				holders[t]++
			}
		}
	}
	return holders
}

// stays reports whether an entry's file is still at its id. With other bytes it is if it keeps its pages, if it is of
// a kind that people edit, or if it was no scan and can now be read. Any other may have been overwritten.
func (x *textlessMatcher) stays(id string) bool {
	if _, hasLeft := slices.BinarySearch(x.left, id); !x.wasHere(id) || !hasLeft {
		return x.wasHere(id)
	}
	pages := traces.OfBytes("", x.before[id].Pages)
	keepsPages := len(pages) > 0 && len(pages.Without(traces.OfBytes("", x.pages[id]))) == 0
	return x.isHere(id) && !x.isSure(id) && (keepsPages || isEditable(id) || x.hasText(id) && len(pages) == 0)
}

// foldersOf returns a file's folder, under all the names that it has had since the file was last seen.
func (x *textlessMatcher) foldersOf(id string) []string {
	folders := append([]string{path.Dir(id)}, x.before[id].Folders...)
	for _, folder := range folders {
		folders = append(folders, x.newFolders[folder]...)
	}
	return folders
}

// findMissing is rule 3. A conversion may have nothing of its original, so a new file in its folder counts too.
// Its name counts even once it has a successor by rule 2, which may be another conversion or a copy.
func (x *textlessMatcher) findMissing() {
	byName, byFolder := map[string][]string{}, map[string][]string{}
	newFiles := x.newFiles()
	for _, id := range newFiles {
		byName[stem(id)], byFolder[path.Dir(id)] = append(byName[stem(id)], id), append(byFolder[path.Dir(id)], id)
	}
	missing := slices.DeleteFunc(slices.Clone(x.left), func(id string) bool {
		entry := x.before[id]
		return x.isHere(id) || x.isSure(id) || entry.Gone && x.isAnswered(id, entry.Version, entry.GoneAt)
	})
	if len(missing) == 0 || len(newFiles) == 0 {
		return
	}
	x.readAccess(slices.Concat(missing, newFiles))
	for _, from := range missing {
		found := map[string]evidence{}
		for _, folder := range x.foldersOf(from) {
			for _, to := range byFolder[folder] {
				if !x.Stock.Folders[folder] && !x.before[from].Moved && len(x.became[from]) == 0 {
					found[to] = evidence{folder: folder}
				}
			}
		}
		for _, to := range byName[stem(from)] {
			if !x.Stock.Names[stem(from)] {
				found[to] = evidence{name: stem(from)}
			}
		}
		for _, to := range slices.Sorted(maps.Keys(found)) {
			if x.mayRestrict(from, to) {
				x.suspectOfMissing(from, to, closes, found[to])
			}
			x.linkOrigins(x.originsOf(from), to)
		}
	}
}

// linkOrigins gives a file that has text the holds, retractions and expiry of the documents that it may once have been.
func (x *textlessMatcher) linkOrigins(origins []string, to string) {
	for _, from := range besides(to, origins) {
		if doc := x.stored[from]; doc != nil && doc.GetMovedTo() == "" && !isServed(doc) && !x.hasText(from) && x.hasText(to) {
			x.suspect(from, to, quotes|derives, picketv1.Suspicion_REASON_MISSING_FILE)
		}
	}
}

// followFolders takes a new file in a moved folder for the one that had its name there. That needs no entry, which a
// file lacks if no import of this release has seen it.
func (x *textlessMatcher) followFolders(folderMoves []Carry) {
	into := map[string][]string{}
	for _, carry := range folderMoves {
		into[carry.To] = append(into[carry.To], carry.From)
	}
	for _, id := range x.newFiles() {
		for _, folder := range into[path.Dir(id)] {
			from := folder + "/" + path.Base(id)
			_, isKnown := x.before[from]
			if isValidID(from) && !isKnown && x.stored[from] == nil && x.isOffDisk(from) && x.mayRestrict(from, id) {
				x.suspectOfMissing(from, id, closes, evidence{name: stem(id)})
			}
		}
	}
}
