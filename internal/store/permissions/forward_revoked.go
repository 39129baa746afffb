package permissions

import (
	"bytes"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// A revocation on a folder, of a viewer or of its parent, keeps somebody from what is in it. If a file or folder moves to
// a place that would undo that, its new parent is withheld. That is judged at the move alone, and writes only that slot.
// A folder's revocations are read once for a request, however many files leave it.

// withholdIfRevoked follows the carrying of a copy's restrictions.
func (w *writer) withholdIfRevoked(c *picketv1.CopyRestrictions, r restrictions, source string) (changed bool) {
	if w.protocol3 || w.noPins || r.folder == nil || c.Unchanged || c.Host == c.To || c.Named || w.isNamedMove(c.From, c.To) {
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
	if !w.undoesRevocation(from, w.tree.folder(to), had, c.Host) {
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

// undoesRevocation is for text that goes from one folder to another. own is its old id's own viewers, and host the copy's.
func (w *writer) undoesRevocation(from, to *folder, own []string, host string) bool {
	left, common := w.foldersLeft(from, to, host)
	if to == nil || !slices.ContainsFunc(left, w.hasPins) {
		return false
	}
	had := w.audiencesOf(from)
	for _, viewer := range own {
		had = append(had, memo(&w.revoked.audiences, viewer, func() *audience { return w.newAudience(viewer) }))
	}
	if common != nil && !slices.ContainsFunc(left, w.isCutOff) { // a feed may have moved its rows to this name already
		had = append(had, w.audiencesOf(common, w.foldersEntered(from, common)...)...)
	}
	readers := w.audiencesOf(to)
	awaitsReaders := len(readers) == 0 && !slices.ContainsFunc(slices.Collect(w.tree.chain(to)), w.isCutOff)
	return slices.ContainsFunc(left, func(f *folder) bool {
		letsBackIn := func(a *audience) bool { return w.regainersOf(f, a).anyOutside(had) }
		return w.hasPins(f) && (slices.ContainsFunc(readers, letsBackIn) || awaitsReaders && w.isFiledAway(f))
	})
}

// foldersLeft returns the folders at and above one place, up to the first that is also at or above another under any name.
// A host and the folders above it were there before, so they are no other name of one that is left.
func (w *writer) foldersLeft(from, to *folder, host string) (left []*folder, common *folder) {
	above := map[string]*folder{}
	for f := range w.tree.chain(to) {
		above[f.name] = f
	}
	older := slices.Collect(w.tree.chain(above[host]))
	for f := range w.tree.chain(from) {
		for _, later := range w.reach(f.name) {
			if common = above[later.name]; common != nil && (common == f || !slices.Contains(older, common)) {
				return left, common
			}
		}
		left = append(left, f)
	}
	return left, nil
}

// foldersEntered returns the folders above a common one that were not above the old place under any name.
// It stops at the old place's top, whose own parent may have been dropped since.
func (w *writer) foldersEntered(from, common *folder) (entered []*folder) {
	wasAbove := map[string]bool{}
	var top []place
	for f := range w.tree.chain(from) {
		top = w.reach(f.name)
		for _, later := range top {
			wasAbove[later.name] = true
		}
	}
	for f := range w.tree.chain(common) {
		if !wasAbove[f.name] {
			entered = append(entered, f)
		} else if slices.ContainsFunc(top, func(p place) bool { return p.name == f.name }) {
			break
		}
	}
	return entered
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
	return w.isCutOff(f) || s.has(keys.ByHand) && memo(&w.revoked.filedAway, f, func() bool {
		return w.hasOtherReaders(s.requestOf(keys.FolderSource).GetTarget(), w.viewers(folderID(f.name)))
	})
}

// revokedFrom returns a folder's revoked viewers. It leaves out suspended users, since a leaver often stays in their groups.
func (w *writer) revokedFrom(f *folder) *audience {
	return memo(&w.revoked.folders, f, func() *audience {
		pinned := w.suffixes(keys.PinKey(keys.FactKey(f.name, keys.Viewer, "")))
		return w.newAudience(slices.DeleteFunc(pinned, func(viewer string) bool {
			s := w.load(keys.FactKey(f.name, keys.Viewer, viewer))
			return s.present || !s.pin.GetClosed() || isUser(viewer) && w.has(keys.FactKey(viewer, keys.Suspended, ""))
		})...)
	})
}

// releaseIfBack ends the withholding of a file or folder that has returned, as it was, to where the revocations hold.
func (w *writer) releaseIfBack(original, s *slot) {
	if home := w.revokedHome(original); home != nil {
		s.releaseToFolders(home)
	}
}

// revokedHome returns the folder that an id's thing came from, if revocations are why its parent is withheld.
func (w *writer) revokedHome(s *slot) []byte {
	guess, name, lay := s.guess(), s.fact.Name(), s.requestOf(keys.FolderSource).GetTarget()
	if guess == nil || guess.Partial || len(lay) == 0 || w.oldIDsFeeds(s) != nil {
		return nil
	}
	home, away := w.tree.folder(guess.Target), w.tree.folder(lay)
	hasOwn := !isDocument(name) && len(w.revokedFrom(w.tree.folder(folderID(name))).viewers) > 0
	if (hasOwn || w.undoesRevocation(home, away, nil, "")) && !w.undoesRevocation(away, home, nil, "") {
		return guess.Target
	}
	return nil
}

// freeIfBack comes before an id is reused. If what was withheld there has gone back, the next to have the id owes it nothing.
func (w *writer) freeIfBack(name, source string) {
	before := w.load(keys.FactKey(name, keys.Parent, ""))
	home, next := w.revokedHome(before), w.linksFrom(name)
	if home == nil || before.present || len(next) != 1 || next[0].link != exactLink || len(before.feedsRequests()) > 0 {
		return
	}
	if now := w.load(keys.FactKey(next[0].name, keys.Parent, "")); now.grants() && bytes.Equal(now.target, home) && len(w.placers(now)) == 0 {
		after := before.clone()
		after.pin = nil
		w.saveCarried(before, after, source)
		if w.departures != nil {
			w.departures.setWaiting(name, nil)
		}
	}
}
