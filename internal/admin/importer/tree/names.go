package tree

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// A conversion often has nothing of its original but the name. In the original's folder that is enough. In another, the
// name, or its end with the folders above, must be one that tells.

// A nameIndex finds files by their names, without the formats.
type nameIndex struct {
	*textlessMatcher
	// inFolder has the files by folder and stem. bearers has them by each of their endings, and newcomers the new ones.
	// Each list is sorted.
	inFolder           map[[2]string][]string
	bearers, newcomers map[string][]string
	// originals has the files without text by stem and by each name of their folders.
	originals  map[[2]string][]string
	newFolders map[string][]string
}

// endings returns an id's stem, then that with its folder's, and so on.
func endings(id string) (all []string) {
	for ending := ""; id != "." && id != "/"; id = path.Dir(id) {
		ending = stem(id) + "/" + ending
		all = append(all, ending)
	}
	return all
}

func (x *textlessMatcher) indexNames(folderMoves []Carry) *nameIndex {
	n := &nameIndex{
		textlessMatcher: x, inFolder: map[[2]string][]string{}, originals: map[[2]string][]string{},
		bearers: map[string][]string{}, newcomers: map[string][]string{}, newFolders: map[string][]string{},
	}
	for _, carry := range folderMoves {
		n.newFolders[carry.From] = append(n.newFolders[carry.From], carry.To)
	}
	files, stems := map[string]bool{}, map[string]bool{}
	addOriginal := func(id string, entry Textless) {
		files[id], stems[stem(id)] = true, true
		for _, folder := range n.foldersOf(id, entry) {
			name := [2]string{folder, stem(id)}
			n.originals[name] = append(n.originals[name], id)
		}
	}
	for id, entry := range x.before {
		if stems[stem(id)] = true; x.renamedTo[id] == nil && x.lendsName(id, entry) {
			addOriginal(id, entry)
		}
	}
	for id := range x.marks {
		addOriginal(id, Textless{})
	}
	for id := range x.files {
		files[id] = true
	}
	for id, doc := range x.stored {
		if !isVacant(doc) && x.movedTo[id] == "" {
			files[id] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(files)) {
		if stems[stem(id)] {
			n.add(id, x.isFirstSeen(id))
		}
	}
	return n
}

func (n *nameIndex) add(id string, isNew bool) {
	if name := [2]string{path.Dir(id), stem(id)}; n.isHere(id) || !n.before[id].Gone {
		n.inFolder[name] = append(n.inFolder[name], id)
	}
	for _, ending := range endings(id) {
		if n.bearers[ending] = append(n.bearers[ending], id); isNew {
			n.newcomers[ending] = append(n.newcomers[ending], id)
		}
	}
}

// lendsName reports whether an entry's file is there, or has gone and no document has taken its name yet.
func (x *textlessMatcher) lendsName(id string, entry Textless) bool {
	return !entry.Gone || entry.Mark != "" && (!entry.Moved || entry.Sought) &&
		!slices.ContainsFunc(entry.Heirs, func(heir string) bool { return x.stored[heir] != nil && stem(heir) == stem(id) })
}

// foldersOf returns a file's folder, under all the names that it has had since the file was last seen.
func (n *nameIndex) foldersOf(id string, entry Textless) []string {
	folders := append([]string{path.Dir(id)}, entry.Folders...)
	for _, folder := range folders {
		folders = append(folders, n.newFolders[folder]...)
	}
	return folders
}

// namedAfter returns the files in an original's folder whose names say that they are made from it.
func (n *nameIndex) namedAfter(o original) (ids []string) {
	if !n.lendsName(o.id, o.Textless) {
		return nil
	}
	comesOrGoes := o.isFresh && !n.wasHere(o.id) || !o.isFresh && !o.Gone && !n.isHere(o.id)
	for i, folder := range n.foldersOf(o.id, o.Textless) {
		for _, id := range n.inFolder[[2]string{folder, stem(o.id)}] {
			if id != o.id && n.isHere(id) && (n.isFirstSeen(id) || i == 0 && (comesOrGoes || n.hasOtherContent(id))) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// namedElsewhere returns the new files that end like an original as no unrelated file does. Unless they are common, two
// names are enough for one that the last import found.
func (n *nameIndex) namedElsewhere(o original, heirs []string) (ids []string) {
	if !n.lendsNameElsewhere(o) {
		return nil
	}
	for i, ending := range endings(o.id) {
		tells := i > 0 && !o.isFresh && !o.Gone
		if n.isCommon[ending] {
			continue
		}
		for _, id := range n.newcomers[ending] {
			isRival := func(other string) bool { return other != id && !slices.Contains(heirs, other) && n.isRival(o, other) }
			if n.isOtherFormat(o.id, id) && !n.hasOriginalBeside(id) && (tells || !slices.ContainsFunc(n.bearers[ending], isRival)) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// homeOf returns the innermost folder whose name makes a file's common name rare, such as its claim's, and that ending.
// Both are empty if the name is rare by itself.
func (n *nameIndex) homeOf(id string) (home, ending string) {
	names := endings(id)
	if isPhoto(id) {
		names = endings(seriesOf(id))
	}
	rare := slices.IndexFunc(names, func(name string) bool { return !n.isCommon[name] })
	if rare < 1 {
		return "", ""
	}
	for range rare {
		id = path.Dir(id)
	}
	return id, names[rare]
}

// namedAtHome returns the new files beneath an original's home that end like it as no unrelated file there does, and the
// trait that speaks for them.
func (n *nameIndex) namedAtHome(o original, heirs []string) (trait string, ids []string) {
	home, trait := n.homeOf(o.id)
	if home == "" || !n.lendsNameElsewhere(o) {
		return "", nil
	}
	near := n.bearers[endings(o.id)[0]]
	first, _ := slices.BinarySearch(near, home+"/")
	near = slices.Clone(near[first:min(first+manyFiles, len(near))])
	near = slices.DeleteFunc(near, func(id string) bool { return !strings.HasPrefix(id, home+"/") })
	if len(near) == manyFiles {
		return "", nil
	}
	vanishes := !o.Gone && !n.isHere(o.id) && !n.hasMoved[o.id]
	for _, id := range near {
		isRival := func(other string) bool {
			return other != id && commonEnd(o.id, other) >= commonEnd(o.id, id) && !slices.Contains(heirs, other) && n.isRival(o, other)
		}
		if n.isFirstSeen(id) && (vanishes || n.isOtherFormat(o.id, id)) && !n.hasOriginalBeside(id) && !slices.ContainsFunc(near, isRival) {
			ids = append(ids, id)
		}
	}
	return trait, ids
}

func (n *nameIndex) lendsNameElsewhere(o original) bool {
	return n.lendsName(o.id, o.Textless) && (!o.Gone || !isEditable(o.id))
}

// isRival reports whether a file shows that an original's name is a common one.
func (n *nameIndex) isRival(o original, id string) bool {
	entry, isKnown := n.before[id]
	switch {
	case id == o.id, o.Mark != "" && (n.marks[id] == o.Mark || entry.Mark == o.Mark):
		return false
	case entry.Gone && !n.isHere(id):
		return o.Gone
	}
	return o.isFresh || isKnown || !n.isFirstSeen(id)
}

func (n *nameIndex) hasOriginalBeside(id string) bool {
	return slices.ContainsFunc(n.originals[[2]string{path.Dir(id), stem(id)}], func(other string) bool {
		return other != id && n.wasHere(other)
	})
}

func (x *textlessMatcher) hasOtherContent(id string) bool {
	if x.hasText(id) {
		return isVacant(x.stored[id]) || !x.isUnchanged(id)
	}
	return x.hasChanged(id)
}

// isOtherFormat reports whether a file could be a conversion of one without text.
func (x *textlessMatcher) isOtherFormat(from, to string) bool {
	return x.hasText(to) || loose(path.Ext(from)) != loose(path.Ext(to))
}

// mayBeRenamed returns a function that reports whether one folder has vanished as another appeared, and either a file or
// the name went from one to the other, or the first had no text to tell by.
func (x *textlessMatcher) mayBeRenamed() func(Move) bool {
	existed, canTell, paired := map[string]bool{}, map[string]bool{}, map[Move]bool{}
	note := func(id string, places ...string) {
		x.addFoldersOf(id, existed)
		for _, place := range places {
			canTell[path.Dir(id)], paired[Move{path.Dir(id), path.Dir(place)}] = true, true
		}
	}
	for id, doc := range x.stored {
		if !isVacant(doc) {
			note(id, x.movedTo[id])
		}
	}
	for id := range x.before {
		if x.wasHere(id) {
			note(id, x.renamedTo[id]...)
		}
	}
	return func(pair Move) bool {
		return pair.To != "." && !existed[pair.To] && x.isOffDisk(pair.From) && (paired[pair] || !canTell[pair.From] || x.keepsName(pair))
	}
}

// inRenamedFolder returns those of a file's namesakes that may be in its folder, under a new name.
func (x *textlessMatcher) inRenamedFolder(from string, namesakes []string, mayBeRenamed func(Move) bool) []string {
	var all, named []string
	for _, id := range namesakes {
		if pair := (Move{path.Dir(from), path.Dir(id)}); x.isOtherFormat(from, id) && mayBeRenamed(pair) {
			if all = append(all, id); x.keepsName(pair) {
				named = append(named, id)
			}
		}
	}
	if len(named) > 0 {
		return named
	}
	return all
}
