package permissions

import "larkmoor.example/picket/internal/schema/keys"

// noteClosedAgain records a person's restriction or revocation that changes no fact of a restored cluster.
// A catch-up must neither undo it, nor advise that.
func (w *writer) noteClosedAgain(before, after *slot, e edit) {
	if !w.protocol3 && e.byHand() && !e.missing && before.isClosedBy(e) && after.sameFact(before) && w.has(keys.RestoredKey) {
		w.set(keys.Under(keys.ClosedHerePrefix, string(before.key)), nil)
	}
}
