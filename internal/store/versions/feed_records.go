package versions

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An idPair is an old id and a new one.
type idPair struct{ from, to string }

// declaredMoves has the records of some old ids.
type declaredMoves map[idPair]*wire.DeclaredMoves

// readDeclared returns the moves from some ids. Releases up to 0.2.0 kept only links, so an id without a record has those.
func readDeclared(get Getter, ids []string) (declaredMoves, error) {
	found, hasRecord := declaredMoves{}, map[string]bool{}
	var prefixes [][]byte
	for _, id := range ids {
		prefixes = append(prefixes, keys.DeclaredFromPrefix(id))
	}
	ops, err := get(nil, prefixes)
	if err != nil {
		return nil, err
	}
	for _, op := range ops {
		from, to := keys.ParseDeclaredKey(op.Key)
		record := &wire.DeclaredMoves{}
		if err := record.UnmarshalVT(op.Value); err != nil {
			return nil, fmt.Errorf("the moves from %q to %q: %w", from, to, err)
		}
		found[idPair{from, to}], hasRecord[from] = record, true
	}
	prefixes = nil
	for _, id := range ids {
		if !hasRecord[id] {
			prefixes = append(prefixes, keys.LinksFromPrefix(id), keys.ExpectedPrefix(id))
		}
	}
	if len(prefixes) == 0 {
		return found, nil
	}
	if ops, err = get(nil, prefixes); err != nil {
		return nil, err
	}
	return found, found.addLinks(ops)
}

// addLinks takes links, and the keys of those that await their old id. It passes over the links of files.
func (d declaredMoves) addLinks(ops []*wire.Op) error {
	for _, op := range ops {
		from, to, first := keys.ParseLinkKey(op.Key)
		link := &wire.MoveRecord{}
		if bytes.HasPrefix(op.Key, keys.AllExpectedPrefix) {
			link.Kind, link.Belated = named, true
		} else if err := link.UnmarshalVT(op.Value); err != nil {
			return fmt.Errorf("the link from %q to %q: %w", from, to, err)
		}
		if link.Kind == named {
			record := cmp.Or(d[idPair{from, to}], &wire.DeclaredMoves{})
			record.Moves = append(record.Moves, &wire.DeclaredMoves_Move{Last: link.Last, First: first, Awaited: link.Belated})
			record.Whole = !link.Doubted
			record.From, record.To, d[idPair{from, to}] = &wire.Version{Number: link.Last}, &wire.Version{Number: first}, record
		}
	}
	return nil
}

func (d declaredMoves) sortedPairs() []idPair {
	pairs := make([]idPair, 0, len(d))
	for p := range d {
		pairs = append(pairs, p)
	}
	slices.SortFunc(pairs, func(a, b idPair) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	return pairs
}

// ReadMoves returns the moves that feeds have declared from some ids.
func ReadMoves(get Getter, ids []string) (moves []*picketv1.Move, _ error) {
	found, err := readDeclared(get, ids)
	for _, p := range found.sortedPairs() {
		for _, m := range found[p].Moves {
			moves = append(moves, &picketv1.Move{
				From: p.from, To: p.to, At: m.At, EndsAt: max(m.EndsAt, m.At, 1), Pending: m.Pending,
				Until: m.Until, Last: m.Last, First: m.First, Awaited: m.Awaited, Whole: found[p].Whole,
			})
		}
	}
	return moves, err
}

// scanAll is a Getter of prefixes.
func (w *writer) scanAll(_, prefixes [][]byte) (ops []*wire.Op, _ error) {
	for _, prefix := range prefixes {
		ops = append(ops, w.scan(prefix)...)
	}
	return ops, w.err
}

// feedGraph reads each id's moves once, so it must not outlast a change to them.
func (w *writer) feedGraph() feedmoves.Graph {
	known := map[string][]*picketv1.Move{}
	return func(from string) []*picketv1.Move {
		moves, isKnown := known[from]
		if !isKnown {
			var err error
			moves, err = ReadMoves(w.scanAll, []string{from})
			known[from], w.err = moves, cmp.Or(w.err, err)
		}
		return moves
	}
}

// declaredPair returns an empty record if there has been no move between two ids.
func (w *writer) declaredPair(from, to string) *wire.DeclaredMoves {
	record := &wire.DeclaredMoves{}
	value, _ := w.get(keys.DeclaredKey(from, to))
	w.err = cmp.Or(w.err, record.UnmarshalVT(value))
	return record
}
