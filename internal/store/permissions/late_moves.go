package permissions

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A move brings new grants, and so could give back any that its object has lost. A person's move is therefore late if a grant
// has since been taken from the object, or from any folder above it. A load's move needs no such guard, since it takes the
// revocations along. See journal/late-moves.md.

// narrowedKey is closed along with whatever can take a grant away at a document or folder.
func narrowedKey(object string) []byte { return []byte("grants of " + object) }

// A narrowingTxn closes narrowedKeys.
type narrowingTxn struct{ store.Txn }

func (t narrowingTxn) Closes(key []byte) {
	t.Txn.Closes(key)
	t.noteNarrowing(key)
}

func (t narrowingTxn) Sets(key, value []byte, name string, changed bool) {
	t.Txn.Sets(key, value, name, changed)
	t.noteNarrowing(key)
}

func (t narrowingTxn) noteNarrowing(key []byte) {
	fact, err := keys.ParseFact(key, nil)
	if err != nil {
		return
	}
	switch fact.Relation {
	case keys.Viewer, keys.ViewerEnd, keys.NoInherit:
		t.Txn.Closes(narrowedKey(fact.Name()))
	case keys.Parent:
		if !isDocument(fact.Name()) { // nothing lies below a document, and its own moves share a key already
			t.Txn.Closes(narrowedKey(fact.Name()))
		}
	default:
	}
}

// guardLostGrants comes before an object changes its parent.
func (w *writer) guardLostGrants(before, after *slot, source string) {
	if w.tx.Protocol() < wire.RulesProtocol || !after.grants() || source != keys.ByHand && w.keepsWalls(source) {
		return
	}
	w.tx.Opens(narrowedKey(before.fact.Name()), before.fact.Name())
	for above := range w.tree.chain(w.tree.folder(before.target)) {
		w.tx.Opens(narrowedKey(above.name), above.name)
	}
}
