package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// The release of a feed's new id deletes its link, so that nothing passes from the old id any more. It says nothing of the
// other direction: the old id still serves the text, so whatever closes the new one must go on closing that. A move that a
// restore has lost is kept in the same way, until its feed repeats it.

// noteReleased follows the deletion of a link. If the old id had other text than arrived, it may be another document's,
// which is a question of its own.
func (w *writer) noteReleased(l link) {
	if w.noteRelinked(l); !w.isProtocol7() || l.Kind != named {
		return
	}
	for _, key := range keys.ReleasedMoveKeys(l.from, l.to, l.MoveRecord) {
		w.setMessage(key, l.MoveRecord)
	}
	if l.Doubted {
		w.noteLine(l.from)
	}
}

// newWalkWithReleased returns a walk that takes released moves for links.
func (w *writer) newWalkWithReleased() *walk {
	k := w.newWalk()
	k.released = map[string][]link{}
	return k
}

// waysFrom returns the links that a walk may follow from an id.
func (k *walk) waysFrom(id string) []link {
	if k.released == nil {
		return k.of(id).links
	}
	return slices.Concat(k.of(id).links, k.releasedMoves(id))
}

func (k *walk) releasedMoves(from string) []link {
	prefix := keys.ReleasedMovesPrefix(from)
	if _, isKnown := k.released[from]; !isKnown && k.hasPrefix(prefix) {
		for _, op := range k.scan(prefix) {
			_, to, _ := keys.ParseLinkKey(op.Key)
			if l := (link{from, to, k.parseMove(op.Value)}); !k.isFoundAgain(l) {
				k.released[from] = append(k.released[from], l)
			}
		}
	}
	return k.released[from]
}

func (w *writer) releasedMovesTo(id string) []link {
	return slices.DeleteFunc(w.scanLinksTo(keys.ReleasedMovesToPrefix(id)), w.isFoundAgain)
}

// lastTaken returns the last version of its old id that a move has taken. A lost one comes after all that is put there
// again, until the id is given to another document, here or by another lost move.
func (k *walk) lastTaken(l link) uint64 {
	replaces := func(arrival link) bool { return arrival.Lost && arrival.First > l.Last }
	if !l.Lost || slices.ContainsFunc(k.releasedMovesTo(l.from), replaces) {
		return l.Last
	}
	h := k.of(l.from)
	for _, last := range h.ends {
		if last >= l.Last && h.after[last] == otherFile {
			return last
		}
	}
	return max(l.Last, h.Number)
}

// isFoundAgain reports whether a feed has repeated a move that a restore had lost.
func (w *writer) isFoundAgain(l link) bool {
	return l.Lost && slices.ContainsFunc(w.declaredOver(l), func(m *wire.DeclaredMoves_Move) bool { return m.Last >= l.Last })
}
