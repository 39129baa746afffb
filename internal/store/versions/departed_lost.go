package versions

import (
	"errors"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A catch-up that can't replay a departure doesn't record it as applied, since the feed's repeat of it must still bring
// the old id's restrictions. Until that repeat, a wire.LostDeparture tells a replay from the id's next document.

// LostDepartureOf takes another cluster's moves between two ids, and its record of the old one.
// It returns nil unless the last of them is a departure. It leaves the present ids to the caller.
func LostDepartureOf(from, to string, record *wire.DeclaredMoves, old *wire.Version) *wire.LostDeparture {
	if len(record.Moves) == 0 {
		return nil
	}
	last := record.Moves[len(record.Moves)-1]
	if !isDeparture(idPair{from, to}, last, old.StayedAt) {
		return nil
	}
	return &wire.LostDeparture{
		From: from, To: to, At: last.At, Until: max(old.MovedAt, old.StayedAt), Outdated: digestsOf(record), Successor: old.Digest,
	}
}

// ReadLostDepartures returns those from some ids that no feed has repeated with the text that left.
func ReadLostDepartures(get Getter, ids []string) (map[string][]*wire.LostDeparture, error) {
	var prefixes [][]byte
	for _, id := range ids {
		prefixes = append(prefixes, keys.LostDeparturesPrefix(id))
	}
	ops, err := get(nil, prefixes)
	if err != nil || len(ops) == 0 {
		return nil, err
	}
	declared, err := readDeclared(get, ids)
	found := map[string][]*wire.LostDeparture{}
	for _, op := range ops {
		lost := &wire.LostDeparture{}
		err = errors.Join(err, lost.UnmarshalVT(op.Value))
		isRepeat := func(m *wire.DeclaredMoves_Move) bool { return m.At == lost.At }
		record := declared[idPair{lost.From, lost.To}]
		if arrived := record.GetTo().GetDigest(); len(arrived) > 0 && slices.ContainsFunc(record.Moves, isRepeat) {
			if IsAmong(arrived, lost.Outdated) {
				continue
			}
			lost.PresentIds = nil // there is text to compare with, but not the version that left
		}
		found[lost.From] = append(found[lost.From], lost)
	}
	return found, err
}
