package versions

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A move takes effect when this store records it. Whatever closed the old id until then must reach the new one, and only a
// copy that the permission store makes afterwards is sure to have it all. So a recorded move owes that copy, and its new id
// takes no text until a command says that the copy is made. Whoever next puts the id finishes a move that was cut off.

type feedMove = wire.VersionCommand_FeedMove

// ReadOwedCopies returns the moves to some ids that owe their copies, and those that lead to their old ids in turn.
func ReadOwedCopies(get Getter, ids []string) (owed []*wire.VersionCommand_FeedMove, _ error) {
	isAsked := map[string]bool{}
	for len(ids) > 0 {
		var wanted [][]byte
		for _, id := range ids {
			if !isAsked[id] {
				isAsked[id], wanted = true, append(wanted, keys.OwedCopiesKey(id))
			}
		}
		if len(wanted) == 0 {
			break
		}
		ops, err := get(wanted, nil)
		if err != nil {
			return nil, err
		}
		ids = nil
		for _, op := range ops {
			var record wire.OwedCopies
			if err := record.UnmarshalVT(op.Value); err != nil {
				return nil, fmt.Errorf("the moves under %q: %w", keys.Name(op.Key), err)
			}
			for _, m := range record.Moves {
				owed, ids = append(owed, m), append(ids, m.From)
			}
		}
	}
	return owed, nil
}

func (w *writer) owedCopies(to string) []*feedMove {
	var record wire.OwedCopies
	value, _ := w.get(keys.OwedCopiesKey(to))
	w.err = cmp.Or(w.err, record.UnmarshalVT(value))
	return record.Moves
}

// trackOwedCopies takes the moves that a command has just recorded. It sends the command back if a put comes before its copies.
func (w *writer) trackOwedCopies(cmd *wire.VersionCommand, recorded []*feedMove) {
	if w.tx.Protocol() < wire.MendsProtocol {
		return
	}
	w.payCopies(cmd.Copied)
	byNewID := groupMoves(recorded, (*feedMove).GetTo)
	for _, to := range slices.Sorted(maps.Keys(byNewID)) {
		w.setOwedCopies(to, append(w.owedCopies(to), byNewID[to]...))
	}
	for _, p := range cmd.Puts {
		bringsText := p.Version != nil && !p.Version.Retracted && !p.Patch && p.CopyOf == nil
		if bringsText && !cmd.DryRun && len(w.owedCopies(p.Id)) > 0 {
			w.unseen = append(w.unseen, strconv.Quote(p.Id))
		}
	}
}

// payCopies ends the debts of some moves. A move from an id that is still owed a copy has not passed that on, and goes on owing.
func (w *writer) payCopies(copied []*feedMove) {
	type key struct {
		from, to string
		at       int64
	}
	isPaid := map[key]bool{}
	for _, m := range copied {
		isPaid[key{m.From, m.To, m.At}] = true
	}
	paid := func(m *feedMove) bool { return isPaid[key{m.From, m.To, m.At}] }
	byOldID := groupMoves(copied, (*feedMove).GetFrom)
	var stillOwed []string
	for from := range byOldID {
		if slices.ContainsFunc(w.owedCopies(from), func(m *feedMove) bool { return !paid(m) }) {
			stillOwed = append(stillOwed, from)
		}
	}
	for ; len(stillOwed) > 0; stillOwed = stillOwed[1:] {
		for _, m := range byOldID[stillOwed[0]] {
			isPaid[key{m.From, m.To, m.At}], stillOwed = false, append(stillOwed, m.To)
		}
		delete(byOldID, stillOwed[0])
	}
	for _, to := range slices.Sorted(maps.Keys(groupMoves(copied, (*feedMove).GetTo))) {
		if owed := w.owedCopies(to); slices.ContainsFunc(owed, paid) {
			w.setOwedCopies(to, slices.DeleteFunc(owed, paid))
		}
	}
}

func (w *writer) setOwedCopies(to string, moves []*feedMove) {
	if len(moves) == 0 {
		w.delete(keys.OwedCopiesKey(to))
		return
	}
	w.setMessage(keys.OwedCopiesKey(to), &wire.OwedCopies{Moves: moves})
}

func groupMoves(moves []*feedMove, idOf func(*feedMove) string) map[string][]*feedMove {
	groups := map[string][]*feedMove{}
	for _, m := range moves {
		groups[idOf(m)] = append(groups[idOf(m)], m)
	}
	return groups
}
