package tree

import (
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A trait is what two files may share: an ending of their names, a mark or a page. One that many folders have, like a
// camera's name or a blank form's bytes, is no evidence that a file in one folder comes from a file in another.

func pageTrait(page uint64) string { return strconv.FormatUint(page, 16) }

func isPhoto(id string) bool { return slices.Contains([]string{".jpg", ".jpeg"}, loose(path.Ext(id))) }

// seriesOf returns a photo's id without the number that a camera counts up.
func seriesOf(id string) string {
	return strings.TrimRight(strings.TrimSuffix(id, path.Ext(id)), "0123456789") + "\x00"
}

// sharedName returns the longest ending of two files with one stem. Two photos have the same number by chance.
func sharedName(a, b string) string {
	length := commonEnd(a, b)
	if isPhoto(a) && isPhoto(b) {
		a = seriesOf(a)
	}
	return endings(a)[length-1]
}

// A spread has the folders with each trait, up to manyFiles.
type spread map[string][]string

func (s spread) add(id string, entry Textless) {
	traits := append(endings(id), entry.Mark)
	if isPhoto(id) {
		traits = append(traits, endings(seriesOf(id))...)
	}
	for _, page := range entry.Pages {
		traits = append(traits, pageTrait(page))
	}
	for _, trait := range traits {
		if folders := s[trait]; trait != "" && len(folders) < manyFiles && !slices.Contains(folders, path.Dir(id)) {
			s[trait] = append(folders, path.Dir(id))
		}
	}
}

func (s spread) addServed(t *Tree) {
	for id, doc := range t.stored {
		if !isVacant(doc) {
			s.add(id, Textless{})
		}
	}
}

// findCommon returns the traits of many folders. It counts before and after the import, so that no moved file counts twice.
func (x *textlessMatcher) findCommon() map[string]bool {
	if len(x.before)+len(x.marks) == 0 {
		return nil
	}
	before, after, common := spread{}, spread{}, map[string]bool{}
	for id, entry := range x.before {
		if !entry.Moved {
			before.add(id, entry)
		}
	}
	before.addServed(x.Tree)
	for id, mark := range x.marks {
		after.add(id, Textless{Mark: mark})
	}
	for id := range x.files {
		after.add(id, Textless{})
	}
	for _, s := range []spread{before, after} {
		for trait, folders := range s {
			if len(folders) == manyFiles {
				common[trait] = true
			}
		}
	}
	return common
}

// parting returns the innermost folders that differ in name above the two ends of a move.
func parting(m Move) Move {
	for range max(1, commonEnd(m.From, m.To)) {
		m = Move{path.Dir(m.From), path.Dir(m.To)}
	}
	return m
}

// A turnover tells a folder that is renamed from one that is deleted as another is made, by the files that are their own.
type turnover struct {
	*textlessMatcher
	// had and has are the folders with such files before and after the import. One has gone between each of paired.
	had, has map[string]bool
	paired   map[Move]bool
}

// newTurnover must come after the files with rare marks are matched.
func (x *textlessMatcher) newTurnover() *turnover {
	t := &turnover{textlessMatcher: x, had: map[string]bool{}, has: map[string]bool{}, paired: maps.Clone(x.renamedFolders)}
	note := func(id string, places ...string) {
		x.addFoldersOf(id, t.had)
		for _, place := range places {
			for _, pair := range x.above(Move{id, place}) {
				t.paired[pair] = true
			}
		}
	}
	for id, doc := range x.stored {
		if !isVacant(doc) && x.twins[sketchOf(doc)] < manyFiles {
			note(id, x.movedTo[id])
		}
	}
	for id, entry := range x.before {
		if !entry.Moved && !x.isCommon[entry.Mark] {
			note(id, x.renamedTo[id]...)
		}
	}
	for _, id := range x.newFiles() {
		if !x.isCommon[x.marks[id]] {
			x.addFoldersOf(id, t.has)
		}
	}
	for pair := range t.paired {
		t.has[pair.To] = true
	}
	return t
}

// goesWithFolder reports whether the two ends of a move have the same place in a folder that seems to be renamed.
func (t *turnover) goesWithFolder(m Move) bool {
	pair := parting(m)
	return pair.From != "." && pair.To != "." && (t.paired[pair] && t.isOffDisk(pair.From) || t.keepsName(pair))
}

// isChance reports whether the ends of a move only have a common name in unrelated folders, of which the first is gone.
func (t *turnover) isChance(m Move) bool {
	pair := parting(m)
	return stem(m.From) == stem(m.To) && t.isCommon[sharedName(m.From, m.To)] &&
		t.had[pair.From] && t.has[pair.To] && !t.had[pair.To] && t.isOffDisk(pair.From) && !t.goesWithFolder(m)
}
