package permissions

import "larkmoor.example/picket/internal/schema/keys"

// An authoritative load is the mirror of a system that owns its rules. What that source alone has restricted follows its
// rows both ways. What a person or another source has a part in is held back, as for any load.

// isAuthoritative reports whether a source's change is the word of such a load. One that may be stale or cut short is not,
// and nor is what a change brings about under other names.
func (w *writer) isAuthoritative(source string) bool {
	return w.req.Authoritative && source == w.req.Source && !w.req.KeepPins && !w.overtaken && !w.carrying && !w.links.repeating
}

// ownerOfLink returns the source if it is authoritative, and ends a membership or parent that only it had. Otherwise it returns "".
func (w *writer) ownerOfLink(link *slot, source string) string {
	if w.isAuthoritative(source) && link.has(source) && len(link.others(source, keys.FolderSource)) == 0 {
		return source
	}
	return ""
}

// isOwnedBy reports whether nobody but a source has any claim on a restriction. Nothing is owned by "".
func (w *writer) isOwnedBy(source string, key []byte) bool {
	if source == "" {
		return false
	}
	s := w.load(key)
	return s.present && len(s.others(source))+len(s.pin.GetBeneath())+len(s.provisional) == 0
}
