package versions

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// Departures are the moves from an id whose documents it no longer stands for, since a feed has given it to another,
// or has left it only the rest of a split.
type Departures struct {
	from        string
	latestFirst []departure
}

type departure struct {
	// versionName is that in which the document arrived.
	versionName
	until int64
	// digests has those of the version that left, and of the one that it became. Only the first bytes may be known, or none.
	digests [][]byte
}

// IsAmong reports whether a digest begins as one of some others, which may be cut short or empty.
func IsAmong(digest []byte, others [][]byte) bool {
	return slices.ContainsFunc(others, func(known []byte) bool { return len(known) > 0 && bytes.HasPrefix(digest, known) })
}

func isDeparture(ids idPair, m *wire.DeclaredMoves_Move, stayedAt int64) bool {
	return m.Until != 0 || m.At != 0 && m.At <= stayedAt && ids.to != ids.from
}

// digestsOf returns those of the document that the last of some moves took.
func digestsOf(record *wire.DeclaredMoves) [][]byte {
	return [][]byte{record.From.GetDigest(), record.From.GetReplacedDigest(), record.To.GetDigest()}
}

// ReadDepartures takes some ids, each with the time at which it was last the rest of a split, or 0.
func ReadDepartures(get Getter, stayedAt map[string]int64) (map[string]Departures, error) {
	declared, err := readDeclared(get, slices.Sorted(maps.Keys(stayedAt)))
	found := map[string]Departures{}
	for _, p := range declared.sortedPairs() {
		record, d := declared[p], found[p.from]
		for i, m := range record.Moves {
			if !isDeparture(p, m, stayedAt[p.from]) {
				continue
			}
			one := departure{versionName: versionName{p.to, m.First}, until: cmp.Or(m.Until, m.At)}
			if i == len(record.Moves)-1 && m.Until != 0 {
				one.digests = digestsOf(record)
			}
			d.from, d.latestFirst = p.from, append(d.latestFirst, one)
		}
		if len(d.latestFirst) > 0 {
			found[p.from] = d
		}
	}
	for _, d := range found {
		slices.SortStableFunc(d.latestFirst, func(a, b departure) int { return cmp.Compare(b.until, a.until) })
	}
	return found, err
}

// HasTaken reports whether a version with a digest is known to be one that has left, with a document that is still away.
func (t *Tracer) HasTaken(d Departures, digest []byte) bool {
	k := t.w.newWalk()
	return slices.ContainsFunc(d.latestFirst, func(one departure) bool { return IsAmong(digest, one.digests) && !k.isBack(one, d.from) })
}

// PlacesOf returns where the documents of the latest few departures are now. It leaves out the ids that they have only passed.
func (t *Tracer) PlacesOf(d Departures, most int) []Place {
	k := t.w.newWalk()
	latest := slices.Clone(d.latestFirst[:min(len(d.latestFirst), most)])
	away := slices.DeleteFunc(latest, func(one departure) bool { return k.isBack(one, d.from) })
	return slices.DeleteFunc(k.placesAfter(away...), func(p Place) bool {
		return slices.ContainsFunc(k.of(p.ID).movesAt(p.Record.Number), k.isSure)
	})
}

func (k *walk) placesAfter(departures ...departure) []Place {
	clear(k.taken)
	for _, arrival := range departures {
		k.add(step{id: arrival.id, number: arrival.number})
	}
	return slices.DeleteFunc(k.present(k.onward()), Place.IsPending)
}

// isBack reports whether a document has returned to the id that it left, and no part of it has stayed elsewhere.
func (k *walk) isBack(d departure, id string) bool {
	ends := slices.DeleteFunc(k.placesAfter(d), func(p Place) bool { return p.ID != id && len(k.of(p.ID).movesAt(p.Record.Number)) > 0 })
	return len(ends) == 1 && ends[0].ID == id
}
