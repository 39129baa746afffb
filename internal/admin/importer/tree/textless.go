package tree

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/admin/importer/extract"
	"larkmoor.example/picket/internal/admin/importer/source"
	"larkmoor.example/picket/internal/validate"
)

// A scan, or a locked, empty or unsupported file, has no document, but its id can have restrictions. So imports keep a
// register of such files, and follow them by their bytes and names as they follow others by their text.

// A Textless is what the register has of one id.
type Textless struct {
	// Mark stands for the file's bytes. It is empty if they couldn't be read.
	Mark string `json:"mark,omitempty"`
	// Identity is the one that the file has on disk, if any. A folder's entry has nothing else.
	Identity string `json:"identity,omitempty"`
	// Pages has the hashes of some of a scan's pages.
	Pages []uint64 `json:"pages,omitempty"`
	// Version is that of the id's document, if it had one. Any later version makes the entry void.
	Version uint64 `json:"version,omitempty"`
	// Origins is the documents that the file was while it had text.
	Origins []string `json:"origins,omitempty"`
	// Copy says that another file had the mark when this one came.
	Copy bool `json:"copy,omitempty"`
	// Heirs is the files that seem to be made from this one. They get its restrictions when it goes.
	Heirs []string `json:"heirs,omitempty"`
	// Presumed has the heirs in other folders that only a trait speaks for, by that trait. They lapse if it becomes common.
	Presumed map[string][]string `json:"presumed,omitempty"`
	// Owed is the earlier ids whose restrictions have yet to be carried here, since an import's key could not.
	Owed []string `json:"owed,omitempty"`
	// Gone says that the file has left the id, and Moved that it was found elsewhere.
	Gone  bool `json:"gone,omitempty"`
	Moved bool `json:"moved,omitempty"`
	// Sought says that what was found is only made from the file, so that more heirs may come.
	Sought bool `json:"sought,omitempty"`
	// Folders is the names that the file's folder has got since it went.
	Folders []string `json:"folders,omitempty"`
	// Late is set if a catch-up brought the entry after imports had run without it.
	Late *Late `json:"late,omitempty"`
}

// markSize is how much of each end of a file its mark covers.
const markSize = 64 << 10

// markOf goes by the date of a file that has no bytes.
func markOf(name string) string {
	file, err := os.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return ""
	}
	size, hash := info.Size(), xxh3.New()
	if size == 0 {
		return fmt.Sprintf("0:%x", info.ModTime().UnixNano())
	}
	ends := io.MultiReader(io.NewSectionReader(file, 0, markSize), io.NewSectionReader(file, max(markSize, size-markSize), markSize))
	if _, err := io.Copy(hash, ends); err != nil {
		return ""
	}
	return fmt.Sprintf("%x:%x", size, hash.Sum64())
}

// isConvertible reports whether a file that no import reads is a document or a picture, and not a link.
func isConvertible(name string) bool {
	if !isPicture(name) && !isEditable(name) {
		return false
	}
	info, err := os.Lstat(name)
	return err == nil && info.Mode().IsRegular()
}

// Convertible returns the files that no import reads, and that could be turned into documents.
func (t *Tree) Convertible() (files []source.TextFile) {
	for _, id := range slices.Sorted(maps.Keys(t.unsupported)) {
		files = append(files, source.TextFile{ID: id, Path: t.unsupported[id]})
	}
	return files
}

func isPicture(name string) bool {
	return slices.Contains([]string{".tif", ".tiff", ".jpg", ".jpeg", ".png"}, loose(path.Ext(name)))
}

// isEditable reports whether a file without text is a workbook, or a document of a kind that isn't read.
func isEditable(name string) bool {
	documents, _ := source.NameUnread([]string{name})
	return len(documents) > 0 || slices.Contains([]string{".xls", ".xlsx"}, loose(path.Ext(name)))
}

func isValidID(id string) bool { return validate.ID("id", id) == nil }

// A textlessMatcher pairs the register's entries with files.
type textlessMatcher struct {
	*matcher
	// before is the register without its void entries, and changes what the import makes of it. A nil deletes an entry.
	before  map[string]Textless
	changes map[string]*Textless
	// marks has the import's files without text.
	marks map[string]string
	// isCommon is what findCommon returns.
	isCommon map[string]bool
	// pages has all scanned pages of the files that have changed. converted is what findConverted returns.
	pages     map[string]extract.Scans
	converted map[string][]string
	// left is what findLeft returns. renamedTo has the new ids of those that have kept their bytes.
	left      []string
	renamedTo map[string][]string
	// renamedFolders has the folders that have kept their identity under another id.
	renamedFolders map[Move]bool
	// isReceiver is the files that have the bytes of one that has left.
	isReceiver map[string]bool
	// bequests is the moves to heirs and from other hosts, which tell nothing of folders.
	bequests []Carry
	// carries is the moves that are found. givers has them by their new ids, and hasMoved has their old ones.
	carries  []Carry
	givers   map[string][]string
	hasMoved map[string]bool
	// linkedTo is the files that have taken over from a stored document.
	linkedTo map[string]bool
	scopeOf  func(id string) (scope, bool)
}

// findTextlessMoves finds the files without text that have moved on this host. It leaves the matcher as it is.
func (m *matcher) findTextlessMoves(ctx context.Context) (_ *textlessMatcher, err error) {
	var register map[string]Textless
	if len(m.scopes) > 0 { // a key for permissions alone may not ask
		if register, err = m.catalog.Register(ctx); err != nil {
			return nil, err
		}
	}
	x := &textlessMatcher{
		matcher: m, before: register, changes: map[string]*Textless{}, marks: map[string]string{}, pages: map[string]extract.Scans{},
		givers: map[string][]string{}, hasMoved: map[string]bool{}, linkedTo: map[string]bool{}, scopeOf: m.covering(),
		renamedTo: map[string][]string{}, isReceiver: map[string]bool{}, renamedFolders: map[Move]bool{},
	}
	x.identifyFolders()
	for id, entry := range register {
		if m.stored[id].GetVersion() > entry.Version {
			delete(x.before, id)
			x.changes[id] = nil
		}
	}
	paths := maps.Clone(m.unsupported)
	for id, f := range m.files {
		if !m.hasText(id) {
			paths[id] = f.path
		}
	}
	for id, name := range paths {
		if isValidID(id) {
			x.marks[id] = markOf(name)
		}
	}
	for _, l := range m.links {
		x.linkedTo[l.To] = x.linkedTo[l.To] || l.is(succeeds)
	}
	x.readPages()
	x.converted = x.findConverted(x.before, math.MaxInt)
	x.left = x.findLeft()
	x.isCommon = x.findCommon()
	x.matchByMarkAndName()
	x.matchByPages(x.left)
	x.matchByIdentity()
	x.matchLate()
	return x, nil
}

// matchTextless must come after findLinks.
func (m *matcher) matchTextless(ctx context.Context) (*textlessMatcher, error) {
	x, err := m.findTextlessMoves(ctx)
	if err != nil {
		return nil, err
	}
	x.matchOtherHosts()
	for _, id := range x.left {
		if entry := x.before[id]; !x.isHere(id) && (!entry.Gone || x.hasMoved[id]) && (x.hasMoved[id] || x.covers(id)) {
			entry.Gone, entry.Moved, entry.Sought = true, x.hasMoved[id], x.hasMoved[id] && x.renamedTo[id] == nil
			x.changes[id] = &entry
		}
	}
	x.linkOrigins()
	return x, nil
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

// isNew reports whether the last import found no file at an id, and nothing is known to have moved there.
func (x *textlessMatcher) isNew(id string) bool {
	return !x.wasHere(id) && isVacant(x.stored[id]) && !x.linkedTo[id] && x.givers[id] == nil
}

// isFirstSeen is like isNew, but allows a file that is only guessed to be made from another.
func (x *textlessMatcher) isFirstSeen(id string) bool {
	return x.isHere(id) && !x.wasHere(id) && isVacant(x.stored[id]) && !x.linkedTo[id] && !x.isReceiver[id]
}

// findLeft returns the entries whose bytes are no longer at their ids, and haven't been found at another.
func (x *textlessMatcher) findLeft() (ids []string) {
	for id, entry := range x.before {
		if (!entry.Moved || entry.Sought && !x.isHere(id)) && (x.isHere(id) && x.marks[id] != entry.Mark || !x.isHere(id) && (entry.Gone && x.isOnOtherHost(id) || x.isOffDisk(id))) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (x *textlessMatcher) carry(from, to string, exact bool) {
	x.carries = append(x.carries, Carry{Move: Move{from, to}, Exact: exact, Vacated: !x.isHere(from)})
	x.givers[to], x.hasMoved[from] = append(x.givers[to], from), true
}

// matchByMarkAndName begins with the rare marks, which show what has become of the folders.
func (x *textlessMatcher) matchByMarkAndName() {
	if len(x.left) == 0 {
		return
	}
	var rare, common []string
	for _, id := range x.left {
		if x.isCommon[x.before[id].Mark] {
			common = append(common, id)
		} else {
			rare = append(rare, id)
		}
	}
	x.matchByMark(rare, func(Move) bool { return false })
	folders := x.newTurnover()
	x.matchByMark(common, folders.isChance)
	x.matchByName(x.left, folders)
}

// matchByMark finds the files that are only renamed, or were copied before an earlier import. That is always a guess,
// since unrelated files have the bytes of one logo or blank form.
func (x *textlessMatcher) matchByMark(left []string, isChance func(Move) bool) {
	arrivals, copies := map[string][]string{}, map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(x.marks)) {
		switch mark := x.marks[id]; {
		case mark == "":
		case x.hasChanged(id):
			arrivals[mark] = append(arrivals[mark], id)
		case x.before[id].Copy:
			copies[mark] = append(copies[mark], id)
		}
	}
	leavers, wasHeld := map[string]int{}, map[string]bool{}
	for _, entry := range x.before {
		wasHeld[entry.Mark] = wasHeld[entry.Mark] || !entry.Gone
	}
	for _, from := range left {
		if x.wasHere(from) {
			leavers[x.before[from].Mark]++
		}
	}
	for _, from := range left {
		entry := x.before[from]
		if entry.Moved && wasHeld[entry.Mark] { // a copy has taken over
			continue
		}
		for _, to := range nearestTo(from, arrivals[entry.Mark]) {
			if isChance(Move{from, to}) {
				continue
			}
			x.carry(from, to, false)
			x.isReceiver[to] = true
			if spare := len(arrivals[entry.Mark]) - leavers[entry.Mark]; spare > 0 || spare == 0 && !entry.Gone { // or else it may be one that is deleted
				x.renamedTo[from] = append(x.renamedTo[from], to)
			}
		}
		if !x.hasMoved[from] && !entry.Gone && !entry.Copy && !x.isHere(from) && len(copies[entry.Mark]) < manyFiles {
			for _, to := range copies[entry.Mark] {
				x.carry(from, to, false)
			}
		}
	}
}

// matchByName finds the files that were changed as they moved, such as by OCR. The name must tell as in score.
func (x *textlessMatcher) matchByName(left []string, folders *turnover) {
	left = slices.DeleteFunc(slices.Clone(left), func(id string) bool { return x.hasMoved[id] || x.before[id].Gone || x.isHere(id) })
	if len(left) == 0 {
		return
	}
	arrivals, namesakes := map[string][]string{}, map[string]int{}
	for _, id := range x.newFiles() {
		arrivals[stem(id)] = append(arrivals[stem(id)], id)
	}
	for id := range x.before {
		if x.wasHere(id) {
			namesakes[stem(id)]++
		}
	}
	mayBeRenamed := x.mayBeRenamed()
	for _, from := range left {
		beside := x.inRenamedFolder(from, arrivals[stem(from)], mayBeRenamed)
		for _, to := range nearestTo(from, arrivals[stem(from)]) {
			if x.isCommon[sharedName(from, to)] && !folders.goesWithFolder(Move{from, to}) {
				continue
			}
			if namesakes[stem(from)]+x.namesakes[stem(from)] == 1 || commonEnd(from, to) > 1 || slices.Contains(beside, to) {
				x.carry(from, to, false)
			}
		}
	}
}

func (x *textlessMatcher) newFiles() []string {
	ids := slices.AppendSeq(x.arrivals(), maps.Keys(x.marks))
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id string) bool { return !x.isNew(id) })
}

// originsOf returns the documents that a file has been, as far as the register tells.
func (x *textlessMatcher) originsOf(id string) (origins []string) {
	for _, place := range append([]string{id}, x.givers[id]...) {
		if entry := x.before[place]; place != id || !entry.Moved && !x.hasMoved[id] {
			origins = append(origins, entry.Origins...)
		}
		if doc := x.stored[place]; doc != nil && doc.GetMovedTo() == "" && x.movedTo[place] == "" {
			origins = append(origins, place)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(origins)))
}

// linkOrigins gives a file that has text again the holds, retractions and expiry of what it was under earlier ids.
func (x *textlessMatcher) linkOrigins() {
	for _, id := range x.arrivals() {
		for _, from := range x.originsOf(id) {
			if doc := x.stored[from]; from != id && doc != nil && doc.GetMovedTo() == "" && !isServed(doc) && !x.hasText(from) {
				x.link(from, id, derives)
			}
		}
	}
}

// followFolders takes a new file in a moved folder for the one that had its name there. That needs no entry, which a
// file lacks if no import of this release has seen it.
func (x *textlessMatcher) followFolders(folderMoves []Carry) {
	if len(folderMoves) == 0 {
		return
	}
	into := map[string][]Carry{}
	for _, carry := range folderMoves {
		into[carry.To] = append(into[carry.To], carry)
	}
	for _, id := range x.newFiles() {
		for _, folder := range into[path.Dir(id)] {
			from := folder.From + "/" + path.Base(id)
			doc := x.stored[from]
			isElsewhere := x.hasMoved[from] || x.before[from].Moved || x.movedTo[from] != "" || doc.GetMovedTo() != ""
			if isValidID(from) && !isElsewhere && (doc == nil || !x.hasText(id) || x.isInRenamedFolder(Move{from, id})) && x.isOffDisk(from) {
				x.carry(from, id, folder.Exact)
				x.changes[from] = &Textless{Version: doc.GetVersion(), Gone: true, Moved: true}
			}
		}
	}
}

// finish adds the moves to a plan, and what the register must learn.
func (x *textlessMatcher) finish(plan *Plan) {
	for _, carry := range x.carries {
		if x.hasText(carry.To) { // it may fail to be put
			x.changes[carry.To] = &Textless{Version: x.stored[carry.To].GetVersion(), Origins: x.originsOf(carry.To)}
		}
	}
	known := map[string]bool{}
	for id, entry := range x.before {
		known[entry.Mark] = known[entry.Mark] || !entry.Gone && !x.hasMoved[id]
		if (entry.Moved || entry.Gone && len(entry.Heirs) > 0) && x.isHere(id) {
			plan.Reused = append(plan.Reused, id)
			x.changes[id] = cmp.Or(x.changes[id], &Textless{Version: x.stored[id].GetVersion()})
		}
	}
	for id, mark := range x.marks {
		old, next := x.before[id], Textless{Mark: mark, Pages: x.pagesToStore(id), Version: x.stored[id].GetVersion(), Origins: x.originsOf(id)}
		isSame := !x.hasChanged(id)
		if next.Copy = x.givers[id] == nil && (isSame && old.Copy || !isSame && known[mark]); !isSame || x.givers[id] != nil {
			x.changes[id] = &next
		}
		if identity := x.identityOf(id); x.changes[id] != nil || identity != old.Identity {
			x.change(id).Identity = identity
		}
	}
	x.inherit(plan.FolderMoves)
	for _, carry := range slices.Concat(x.owedMoves(), x.carries, x.bequests) {
		carry.Exact = carry.Exact && len(x.givers[carry.To]) == 1
		x.noteOwed(&carry)
		if plan.Moves = append(plan.Moves, carry); !carry.Exact {
			plan.Guesses = append(plan.Guesses, Guess{Move: carry.Move})
		}
	}
	x.noteCompared()
	plan.Register = x.changes
}

// census adds the files without text to the others'. One that an earlier import found gone speaks only for a folder of the same name.
func (x *textlessMatcher) census(texts folderCensus) folderCensus {
	c := folderCensus{before: maps.Clone(texts.before), after: maps.Clone(texts.after), moved: maps.Clone(texts.moved), exact: texts.exact}
	for id, entry := range x.before {
		if !entry.Gone || x.hasMoved[id] {
			x.count(id, c.before)
		}
		if !entry.Gone && !x.Has(id) && !x.hasMoved[id] && !x.covers(id) {
			x.count(id, c.after)
		}
	}
	for id := range x.unsupported {
		x.count(id, c.after)
	}
	x.countMoves(texts, c.moved)
	return c
}

// countMoves passes over bytes that stay beside other text, as a template's, if the folder had text and none of that has
// moved. They count if the new folder is named after the old, or if there are several files that only one other place has.
func (x *textlessMatcher) countMoves(texts folderCensus, moved map[Move]int) {
	keepers := map[string]int{}
	for id, entry := range x.before {
		if x.wasHere(id) && !x.hasMoved[id] && texts.before[path.Dir(id)] > 0 {
			keepers[entry.Mark]++
		}
	}
	rare, counted := map[Move]int{}, map[Move]bool{}
	for _, carry := range x.carries {
		kept := keepers[x.before[carry.From].Mark]
		for _, pair := range x.above(carry.Move) {
			if x.before[carry.From].Gone && stem(pair.From) != stem(pair.To) && !x.keepsName(pair) {
				continue
			}
			leaving, entering := Move{carry.From, pair.To}, Move{pair.From, carry.To}
			if counted[leaving] || counted[entering] { // files with the same bytes are each paired with all
				continue
			}
			counted[leaving], counted[entering] = true, true
			switch {
			case kept == 0 || texts.before[pair.From] == 0 || texts.moved[pair] > 0 || x.keepsName(pair):
				moved[pair]++
			case kept == 1:
				rare[pair]++
			}
		}
	}
	for pair, files := range rare {
		if files > templateFiles {
			moved[pair] += files
		}
	}
}

// templateFiles is how many files without text two folders may share by chance: a logo and a blank form.
const templateFiles = 2
