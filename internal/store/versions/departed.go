package versions

import (
	"bytes"
	"cmp"
	"slices"
)

// Departures are the moves from an id whose documents it no longer stands for, since a feed has given it to another.
type Departures struct {
	// digests has those of the versions that left, and of those that they became. Only the first bytes may be known, or none.
	digests [][]byte
	// latestFirst has the versions in which they arrived.
	latestFirst []departure
}

type departure struct {
	versionName
	until int64
}

// Took reports whether a version with a digest is known to be one that has left.
func (d Departures) Took(digest []byte) bool {
	return slices.ContainsFunc(d.digests, func(known []byte) bool { return len(known) > 0 && bytes.HasPrefix(digest, known) })
}

// ReadDepartures returns those of some ids.
func ReadDepartures(get Getter, ids []string) (map[string]Departures, error) {
	declared, err := readDeclared(get, ids)
	found := map[string]Departures{}
	for _, p := range declared.sortedPairs() {
		record, d := declared[p], found[p.from]
		for i, m := range record.Moves {
			if m.Until == 0 {
				continue
			}
			if d.latestFirst = append(d.latestFirst, departure{versionName{p.to, m.First}, m.Until}); i == len(record.Moves)-1 {
				d.digests = append(d.digests, record.From.GetDigest(), record.From.GetReplacedDigest(), record.To.GetDigest())
			}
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

// PlacesOf returns where the documents of the latest few departures are now. It leaves out the ids that they have only passed.
func (t *Tracer) PlacesOf(d Departures, most int) []Place {
	k := t.w.newWalk()
	for _, arrival := range d.latestFirst[:min(len(d.latestFirst), most)] {
		k.add(step{id: arrival.id, number: arrival.number})
	}
	places := slices.DeleteFunc(k.present(k.onward()), Place.IsPending)
	return slices.DeleteFunc(places, func(p Place) bool {
		return slices.ContainsFunc(k.of(p.ID).movesAt(p.Record.Number), k.isSure)
	})
}
