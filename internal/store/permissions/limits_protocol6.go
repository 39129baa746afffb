package permissions

import "larkmoor.example/picket/internal/schema/keys"

// endHoldsAsProtocol6 is how release 0.3.0 judged a viewer's end at a move. Its log entries keep their effect.
func (w *writer) endHoldsAsProtocol6(end folderFact, from, to *folder) bool {
	readsUntil := func(in *folder) (until int64) {
		for _, name := range w.grantPath(in) {
			for grantee := range w.grantees(end.target) {
				if w.load(keys.FactKey(name, keys.Viewer, grantee)).present {
					until = max(until, w.until(keys.FactKey(name, keys.ViewerEnd, grantee)))
				}
			}
		}
		return until
	}
	return readsUntil(to) <= max(w.until(end.keyAt(end.folder)), readsUntil(from))
}
