package permissions

import "larkmoor.example/picket/internal/schema/keys"

// An exclusion is a viewer's end, or a standing revocation of a viewer or of a folder's parent.

// isRevoked reports whether a viewer's or parent's slot has a standing revocation.
func (s *slot) isRevoked() bool { return !s.grants() && s.pin.GetClosed() }

// excludes reports whether a slot is an exclusion of a viewer.
func (s *slot) excludes() bool {
	return s.fact.Relation == keys.ViewerEnd && s.present || s.fact.Relation == keys.Viewer && s.isRevoked()
}

// isSuspectedRevoked reports whether a viewer's slot has a provisional revocation. That shows only if there is a grant to end.
func (s *slot) isSuspectedRevoked() bool {
	return s.fact.Relation == keys.Viewer && len(s.provisional) > 0
}

// exclusionsOf returns the viewers that have an end or are revoked at a document or folder, provisionally or not.
// The time of a revoked one is 0.
func (w *writer) exclusionsOf(object string) *viewerSet {
	return memo(&w.access.exclusions, object, func() *viewerSet {
		until := map[string]int64{}
		w.scan(keys.FactKey(object, keys.ViewerEnd, ""), func(key, value []byte) {
			end := w.parse(key, value)
			until[string(end.Target)] = end.Until
		})
		for _, viewer := range w.suffixes(keys.PinKey(keys.FactKey(object, keys.Viewer, ""))) {
			if w.load(keys.FactKey(object, keys.Viewer, viewer)).shown().isRevoked() {
				until[viewer] = 0
			}
		}
		for _, s := range w.provisionalSlots(object) {
			if s.isSuspectedRevoked() {
				until[string(s.fact.Target)] = 0
			}
		}
		return newViewerSet(until)
	})
}

// excludesOthers reports whether a folder's parent is revoked. That excludes all who don't view the folder itself.
func (w *writer) excludesOthers(name string) bool {
	s := w.load(parentKey(name))
	return s.isRevoked() && s.guess() == nil && !s.pin.Reopened && w.oldIDsFeeds(s) == nil
}

// servedIn returns the folder whose grants reach an object, or would once it has text, and what it has only kept is lifted.
func (w *writer) servedIn(object string) *folder {
	parent := w.load(parentKey(object))
	if !parent.grants() && !parent.mirrorMayGrant() || len(w.load(noInheritKey(object)).others(keys.Kept)) > 0 {
		return nil
	}
	return w.tree.folder(parent.target)
}
