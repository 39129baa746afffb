package versions

import (
	"bytes"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// Earlier releases left moves in two forms: a record's moved_to, and since 0.1.2 a record under keys.AllMovesPrefix.
// A restore or a catch-up may bring either at any time. A command converts those from each document that it looks at,
// so nothing that closes or holds waits. Only a purge, which also looks back, needs all of them converted.

// recordsAStep is about how many records one step of the upgrade reads or converts.
const recordsAStep = 10_000

// NeedsUpgrade implements state.Upgrader.
func (Machine) NeedsUpgrade(view *state.View) (bool, error) {
	found, err := view.Get([][]byte{keys.RestoringKey, keys.LinkedKey}, nil)
	if err != nil || len(found) > 0 && bytes.Equal(found[0].Key, keys.RestoringKey) {
		return false, err
	}
	if len(found) > 0 && keys.BucketOf(found[0].Value) < keys.Partitions {
		return true, nil
	} else if len(found) > 0 {
		if view.Position.ProtocolInForce() >= wire.RulesProtocol {
			return needsEndedIDs(view)
		}
		return needsPresentIDs(view)
	}
	documents, _, err := view.Scan(keys.Through(keys.Partitions-1), nil, 1)
	return len(documents) > 0, err // an empty store may yet be restored into
}

// Upgrade implements state.Upgrader. It does nothing if a restore has begun since it was proposed.
func (Machine) Upgrade(tx state.Txn) error {
	w := writer{tx: tx, protocol6: tx.Protocol() < wire.LoadsProtocol, protocol7: tx.Protocol() < wire.RulesProtocol}
	_, restoring := w.get(keys.RestoringKey)
	switch {
	case restoring || !w.convertSome() || w.protocol6:
	case w.protocol7:
		w.locateSome()
	default:
		w.endSome()
	}
	return w.err
}

func mayLackLinks(v *wire.Version) bool {
	return v.MovedTo != "" || slices.ContainsFunc(v.Transfers, mayBeUnlinked)
}

// noticeRawMoves starts the upgrade again if a restore or a catch-up has written a move that may have no link.
func (w *writer) noticeRawMoves(raw *wire.RawWrite) {
	if slices.ContainsFunc(raw.GetEntries(), func(e *wire.RawWrite_Entry) bool {
		var v wire.Version
		return w.err == nil && (bytes.HasPrefix(e.Key, keys.AllMovesPrefix) ||
			keys.BucketOf(e.Key) < keys.Partitions && v.UnmarshalVT(e.Value) == nil && mayLackLinks(&v))
	}) {
		w.delete(keys.LinkedKey)
	}
}

// beginUpgrade takes the first step with a put, if nothing has yet. In a new store that is the only step, so the store
// makes no write of its own just after its first document.
func (w *writer) beginUpgrade() {
	if _, begun := w.get(keys.LinkedKey); !begun {
		w.convertSome()
	}
}

// convertSome takes a step of the upgrade, and reports whether that has ended.
func (w *writer) convertSome() (done bool) {
	next := keys.Bucket(0)
	if value, ok := w.get(keys.LinkedKey); ok {
		next = keys.BucketOf(value)
	}
	moved := slices.Sorted(maps.Keys(w.readEarlierMoves()))
	for _, id := range moved[:min(len(moved), recordsAStep)] {
		w.convertMoves(id)
	}
	for read := len(moved); next < keys.Partitions && read < recordsAStep && w.err == nil; next++ {
		for _, op := range w.scan(next.Key("")) {
			var v wire.Version
			if read++; v.UnmarshalVT(op.Value) == nil && mayLackLinks(&v) {
				w.convertMoves(string(keys.Name(op.Key)))
			}
		}
	}
	w.set(keys.LinkedKey, next.Key(""))
	return next == keys.Partitions && len(moved) <= recordsAStep
}

func (w *writer) readEarlierMoves() map[string][]string {
	if w.linking.earlierMoves == nil {
		w.linking.earlierMoves, w.linking.converted = map[string][]string{}, map[string]bool{}
		for _, op := range w.scan(keys.AllMovesPrefix) {
			from, to := keys.ParseMoveKey(op.Key)
			w.linking.earlierMoves[from] = append(w.linking.earlierMoves[from], to)
		}
	}
	return w.linking.earlierMoves
}

// convertMoves makes links of the moves and transfers from a document that have none.
func (w *writer) convertMoves(id string) {
	recorded := w.readEarlierMoves()[id]
	if w.linking.converted[id] {
		return
	}
	w.linking.converted[id] = true
	v := w.load(id)
	transfers := w.unlinkedTransfers(id, v)
	var converted []link
	for _, to := range recorded {
		key := keys.Under(keys.MovesPrefix(to), id)
		value, _ := w.get(key)
		move := w.parseMove(value)
		move.MayRepeat = mayRepeat(move, v, w.load(to))
		converted = w.convert(converted, link{id, to, move}, v)
		w.delete(key)
	}
	for _, to := range nextPlaces(v) {
		converted = w.convert(converted, link{id, to, &wire.MoveRecord{Last: v.Number}}, v)
	}
	if len(converted)+len(transfers) == 0 {
		return
	}
	known, moves := w.history(id), map[string]*wire.MoveRecord{}
	for _, l := range converted {
		w.linkOtherStays(l, v)
		moves[l.to] = l.MoveRecord
	}
	for _, t := range transfers {
		w.convertTransfer(id, known, t, moves[t.To])
	}
}

// mayRepeat reports whether a record of release 0.1.2 could have been written over that of an earlier move.
func mayRepeat(move *wire.MoveRecord, giver, taker *wire.Version) bool {
	return move.Last > 1 && taker.Number > max(move.First, 1) && (!isTimed(move, giver, taker) || taker.FirstWritten < giver.Written)
}

// isTimed reports whether the first move between two ids made the new one, and both that and the last have known revisions.
func isTimed(move *wire.MoveRecord, giver, taker *wire.Version) bool {
	return move.First == 0 && giver.Number == move.Last && taker.FirstWritten > 0
}

// convert stores a link for a move that has none, and appends the move. The link is exact only if both ids still have
// the versions that it joins, with the same text.
func (w *writer) convert(converted []link, move link, giver *wire.Version) []link {
	isKnown := func(known link) bool { return known.isMove() && known.Last == move.Last }
	if move.from == move.to || keys.IsCopy(move.to) || slices.ContainsFunc(w.linksBetween(move.from, move.to), isKnown) {
		return converted
	}
	taker := w.load(move.to)
	l := link{move.from, move.to, &wire.MoveRecord{Kind: guessed, Last: move.Last, First: max(move.First, 1), MayRepeat: move.MayRepeat}}
	if giver.Number == l.Last && taker.Number <= l.First && isSameText(giver, taker) {
		l.Kind = exact
	}
	l.Awaited = l.First > taker.Number
	w.saveLink(l)
	return append(converted, move)
}

// linkOtherStays guesses that a move also joined other files of its two ids, where its record leaves that open.
// One record stood for all moves between the ids, and its first version could be one that the file then replaced.
func (w *writer) linkOtherStays(move link, giver *wire.Version) {
	taker, firsts, lasts := w.history(move.to), []uint64{max(move.First, 1)}, []uint64{move.Last}
	isRuledOut := len(taker.movesAt(taker.Number)) == 0 && giver.Number == move.Last && isUnrelated(giver, taker.Version)
	var through uint64
	if isRuledOut { // which says nothing of the versions before the latest
		through = taker.Number - 1
	}
	for _, end := range taker.ends {
		if (!isRuledOut || end < through) && (end == move.First || end > move.First && move.Last > 1) {
			firsts = append(firsts, end+1)
		}
	}
	if len(firsts) > 1 || move.MayRepeat && isTimed(move.MoveRecord, giver, taker.Version) {
		lasts = append(lasts, slices.DeleteFunc(w.history(move.from).ends, func(end uint64) bool { return end >= move.Last })...)
	}
	for i, last := range lasts {
		for j, first := range firsts {
			if i+j > 0 {
				w.saveLink(link{move.from, move.to, &wire.MoveRecord{Kind: guessed, Last: last, First: first, Through: through}})
			}
		}
	}
}
