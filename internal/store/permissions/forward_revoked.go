package permissions

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
)

// A revocation on a folder, of a viewer or of its parent, keeps somebody from what is in it. If a file or folder moves to
// a place that would undo that, its new parent is withheld. That is judged at the move alone, and writes only that slot.
// A folder's revocations are read once for a request, however many files leave it.

// withholdIfRevoked follows the carrying of a copy's restrictions.
func (w *writer) withholdIfRevoked(c *picketv1.CopyRestrictions, r restrictions, source string) (changed bool) {
	if w.protocol3 || w.noPins || r.folder == nil || c.Unchanged || c.Named || w.isNamedMove(c.From, c.To) {
		return false
	}
	before := w.load(keys.FactKey(c.To, keys.Parent, ""))
	if len(w.placers(before)) > 0 && (r.link != mergedLink || r.hearing == repeated) { // somebody has chosen its place
		return false
	}
	from, to, had := r.folder, before.target, w.targets(c.From, keys.Viewer)
	if !isDocument(c.From) {
		from, had = w.tree.folder(folderID(c.From)), append(had, w.targets(c.To, keys.Viewer)...)
	}
	if guess := before.guess(); guess != nil && !bytes.Equal(guess.Target, folderID(r.folder.name)) {
		to = guess.Target
	} else if !before.grants() && !before.mirrorMayGrant() {
		return false
	}
	if !w.undoesRevocation(from, w.tree.folder(to), had) {
		return false
	}
	after := before.clone()
	if guess := after.guess(); guess != nil && !after.present {
		guess.Partial = true
	} else {
		w.withhold(after, folderID(r.folder.name), nil)
	}
	return w.saveCarried(before, after, source)
}

func folderID(name string) []byte { return []byte(strings.TrimPrefix(name, "folder:")) }

// undoesRevocation is for text that goes from one folder to another. had is its old id's own viewers.
func (w *writer) undoesRevocation(from, to *folder, had []string) bool {
	left, common := w.foldersLeft(from, to)
	if to == nil || !slices.ContainsFunc(left, w.hasPins) {
		return false
	}
	had = append(had, w.viewers(folderID(from.name))...)
	if common != nil && !slices.ContainsFunc(left, w.isCutOff) { // a feed may have moved its rows to this name already
		had = append(had, w.viewers(folderID(common.name))...)
	}
	readers := w.viewers(folderID(to.name))
	awaitsReaders := len(readers) == 0 && !slices.ContainsFunc(slices.Collect(w.tree.chain(to)), w.isCutOff)
	return slices.ContainsFunc(left, func(f *folder) bool {
		if !w.hasPins(f) {
			return false
		}
		key := fmt.Sprintf("%q%q%q", f.name, had, readers)
		if _, known := w.revoked.verdicts[key]; !known {
			put(&w.revoked.verdicts, key, w.letsBackIn(f, had, readers))
		}
		return w.revoked.verdicts[key] || awaitsReaders && w.isFiledAway(f)
	})
}

// foldersLeft returns the folders at and above one place, up to the first that is also at or above another under any name.
func (w *writer) foldersLeft(from, to *folder) (left []*folder, common *folder) {
	above := map[string]*folder{}
	for f := range w.tree.chain(to) {
		above[f.name] = f
	}
	for f := range w.tree.chain(from) {
		for _, later := range w.reach(f.name) {
			if common = above[later.name]; common != nil {
				return left, common
			}
		}
		left = append(left, f)
	}
	return left, nil
}

// letsBackIn reports whether some readers include one whom a folder's revocations kept from text that others had.
func (w *writer) letsBackIn(f *folder, had, readers []string) bool {
	revoked := w.revokedFrom(f)
	return slices.ContainsFunc(readers, func(reader string) bool {
		if !w.isKeptOut(reader, had) {
			return false
		}
		for principal := range w.principals(reader) {
			if revoked.viewers[principal] {
				return true
			}
		}
		// Files with viewers of their own differ in had, but seldom in the part that bears on those who were revoked.
		bearing := slices.DeleteFunc(slices.Clone(had), func(viewer string) bool { return revoked.within[viewer] == nil })
		key := fmt.Sprintf("%q%q%q", f.name, bearing, reader)
		if _, known := w.revoked.verdicts[key]; !known {
			put(&w.revoked.verdicts, key, w.isFiledAway(f) ||
				slices.ContainsFunc(revoked.within[reader], func(viewer string) bool { return w.isKeptOut(viewer, bearing) }))
		}
		return w.revoked.verdicts[key]
	})
}

func (w *writer) hasPins(f *folder) bool { return w.hasPrefix(keys.PinKey(keys.FactPrefix(f.name))) }

// isCutOff reports whether a folder's parent is revoked or withheld.
func (w *writer) isCutOff(f *folder) bool {
	s := w.load(keys.FactKey(f.name, keys.Parent, ""))
	return !s.grants() && s.pin.GetClosed()
}

// isFiledAway reports whether a folder is cut off, or a person has put it where its directory's readers can't read it.
func (w *writer) isFiledAway(f *folder) bool {
	s := w.load(keys.FactKey(f.name, keys.Parent, ""))
	return w.isCutOff(f) || s.has(keys.ByHand) && w.hasOtherReaders(s.requestOf(keys.FolderSource).GetTarget(), w.viewers(folderID(f.name)))
}

// A revokedCache is what one command has learned about the folders that its copies leave.
type revokedCache struct {
	folders  map[*folder]revokedViewers
	verdicts map[string]bool
}

// revokedViewers are those of one folder. within has them under their own names, and under each group above them.
type revokedViewers struct {
	viewers map[string]bool
	within  map[string][]string
}

// revokedFrom leaves out suspended users, since a leaver often stays in their groups.
func (w *writer) revokedFrom(f *folder) revokedViewers {
	if r, known := w.revoked.folders[f]; known {
		return r
	}
	r := revokedViewers{viewers: map[string]bool{}, within: map[string][]string{}}
	for _, viewer := range w.suffixes(keys.PinKey(keys.FactKey(f.name, keys.Viewer, ""))) {
		s := w.load(keys.FactKey(f.name, keys.Viewer, viewer))
		if s.present || !s.pin.GetClosed() || isUser(viewer) && w.has(keys.FactKey(viewer, keys.Suspended, "")) {
			continue
		}
		r.viewers[viewer] = true
		for principal := range w.principals(viewer) {
			r.within[principal] = append(r.within[principal], viewer)
		}
	}
	if w.revoked.folders == nil {
		w.revoked.folders = map[*folder]revokedViewers{}
	}
	w.revoked.folders[f] = r
	return r
}

// releaseIfBack ends the withholding of a file that has returned, as it was, to the folder whose revocations it had left.
func (w *writer) releaseIfBack(original, s *slot) {
	guess, lay := original.guess(), original.requestOf(keys.FolderSource).GetTarget()
	if guess == nil || guess.Partial || len(lay) == 0 || w.oldIDsFeeds(original) != nil {
		return
	}
	home, away := w.tree.folder(guess.Target), w.tree.folder(lay)
	if w.undoesRevocation(home, away, nil) && !w.undoesRevocation(away, home, nil) {
		s.releaseToFolders(guess.Target)
	}
}
