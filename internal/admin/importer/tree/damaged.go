package tree

import (
	"errors"
	"maps"
	"path"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/admin/importer/extract"
	"larkmoor.example/picket/internal/admin/importer/source"
)

// A damaged file, such as one that is half copied, says nothing of its text. It has not lost any, as an emptied file has.

// IsDamage takes the error of a file that gave no text. A scan, a locked file and one with only doubtful text count as empty.
func IsDamage(err error) bool {
	return !errors.Is(err, extract.ErrScan) && !errors.Is(err, extract.ErrLocked) && !errors.Is(err, extract.ErrUnclear)
}

// NoteDamaged must come after Note and before Plan. It returns the paths of the files whose documents stay as they are.
func (t *Tree) NoteDamaged(paths map[string]bool) (kept map[string]bool) {
	t.damaged, kept = map[string]bool{}, map[string]bool{}
	t.Files = slices.DeleteFunc(slices.Clone(t.Files), func(f source.TextFile) bool {
		if !paths[f.Path] {
			return false
		}
		t.damaged[f.ID] = true
		if doc := t.stored[f.ID]; doc != nil && !doc.GetWithdrawn() {
			kept[f.Path] = true
			delete(t.files, f.ID)
		}
		return kept[f.Path]
	})
	return kept
}

// BesideDamaged returns the files of the new folders that may be old ones renamed, since a damaged file in them is
// called like one that has gone. Which walls they need is only a guess until that file can be read.
func (t *Tree) BesideDamaged() (ids []string) {
	if len(t.damaged) == 0 {
		return nil
	}
	inUse, goneNames := map[string]bool{}, map[string]bool{}
	for id, doc := range t.stored {
		if !doc.GetWithdrawn() {
			t.addFoldersOf(id, inUse)
		}
		if doc.GetMovedTo() == "" && t.isOffDisk(id) {
			goneNames[path.Base(id)] = true
		}
	}
	doubted := map[string]bool{}
	for id := range t.damaged {
		if t.Has(id) && goneNames[path.Base(id)] {
			t.addFoldersOf(id, doubted)
		}
	}
	maps.DeleteFunc(doubted, func(folder string, _ bool) bool { return inUse[folder] })
	for _, f := range t.Files {
		for folder := t.Parent(f.ID); folder != "" && t.hasText(f.ID); folder = t.Parent(folder) {
			if doubted[folder] {
				ids = append(ids, f.ID)
				break
			}
		}
	}
	return ids
}

// aboveUnreadable returns the pairs of folders that would have moved, if a new file without text were a served one of its name
// that has gone. It may never be mended, and no later import would see that move.
func (x *textlessMatcher) aboveUnreadable() (pairs []Move) {
	byName, folders := map[string][]string{}, sync.OnceValue(x.newTurnover)
	for id := range x.marks {
		if x.isNew(id) {
			byName[path.Base(id)] = append(byName[path.Base(id)], id)
		}
	}
	for from := range x.gone {
		if isServed(x.stored[from]) && x.movedTo[from] == "" {
			for _, to := range byName[path.Base(from)] {
				if !folders().isChance(Move{from, to}) {
					pairs = append(pairs, x.above(Move{from, to})...)
				}
			}
		}
	}
	return pairs
}
