package permissions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A feed's sync may drop an old id's rows before its import names the move. The new id's rows are then already for that
// text, and need no comparison. But if the sync may have been cut short, or the old id is private, the new id is compared
// with the readers that the old one had last.

// droppedPrefix, a document, and a relation with its target stand for a grant that the last sync to drop any has dropped.
// The value is 1 if that sync was in doubt, or else 0, and then its export id. The prefix's digit is the format's version.
const droppedPrefix = "Dropped1/"

// noteDropped follows an edit to a slot.
func (w *writer) noteDropped(before, after *slot, e edit) {
	name, relation := after.fact.Name(), after.fact.Relation
	isGrant := relation == keys.Viewer || relation == keys.Parent
	if w.tx.Protocol() < wire.RulesProtocol || !e.missing || !isDocument(name) || !isGrant || !before.grants() || after.present {
		return
	}
	prefix := indexKey(droppedPrefix, name, "")
	if earlier := w.suffixes(prefix); len(earlier) > 0 {
		if value, _ := w.get(indexKey(droppedPrefix, name, earlier[0])); string(value[1:]) != w.req.ExportId {
			for _, grant := range earlier {
				w.delete(indexKey(droppedPrefix, name, grant))
			}
		}
	}
	value, target := append([]byte{0}, w.req.ExportId...), after.fact.Target
	if w.req.KeepPins {
		value[0] = 1
	}
	if relation == keys.Parent {
		target = before.target
	}
	w.set(indexKey(droppedPrefix, name, string(append([]byte{byte(relation)}, target...))), value)
}

// hasLostItsRows reports whether a document has had rows, and has none left.
func (w *writer) hasLostItsRows(name string) bool {
	return w.has(keys.Seen.Key(name)) && len(w.restrictionsOf(name).own) == 0
}

// hasOnlyDroppedGrants reports whether a sync has dropped a document's last grants, and nobody has revoked one.
func (w *writer) hasOnlyDroppedGrants(name string) bool {
	if w.tx.Protocol() < wire.RulesProtocol || !w.hasPrefix(indexKey(droppedPrefix, name, "")) {
		return false
	}
	return !slices.ContainsFunc(w.restrictionsOf(name).own, func(s *slot) bool { return !s.fact.Restricts() && !s.isOnlyReserved() })
}

func (s *slot) isOnlyReserved() bool {
	return !s.present && len(s.provisional) == 0 && len(s.pin.GetWishes()) == 1 && s.isReserved() && !s.pin.Closed
}

// lastReaders returns whom a document's dropped grants let in, and whether its new id must be compared with them.
func (w *writer) lastReaders(name string) (last readers, mustCompare bool) {
	var folder []byte
	own, prefix := w.restrictionsOf(name).own, indexKey(droppedPrefix, name, "")
	w.scan(prefix, func(key, value []byte) {
		mustCompare = mustCompare || value[0] == 1
		relation, target := keys.Relation(key[len(prefix)]), slices.Clone(key[len(prefix)+1:])
		if relation == keys.Parent {
			folder = target
		} else {
			own = append(own, &slot{fact: keys.Fact{Relation: relation, Target: target}, present: true})
		}
	})
	last = readers{w.viewersAmong(own)}
	isPrivate := w.isPrivate(name)
	// A document that has left a private folder is kept private, though it had that folder's readers.
	if folder != nil && (!isPrivate || len(w.load(noInheritKey(name)).others(keys.Kept)) == 0) {
		last = append(last, w.viewers(folder)...)
	}
	return last, mustCompare || isPrivate
}
