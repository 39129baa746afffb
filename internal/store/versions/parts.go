package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A host is a document that has taken a part of a file, and is mostly another. The store can't tell which of its
// chunks those are, so a gateway adds them to a retraction of the file's old id.

// MayHaveHosts reports whether Hosts is worth asking about the document with a record.
func MayHaveHosts(v *wire.Version) bool {
	return hasGone(v) && (v.MovedTo != "" || slices.ContainsFunc(v.Transfers, func(t *wire.Transfer) bool { return t.To != "" }))
}

// Hosts returns the served hosts of the file that has left an id, and the sentences that went to any of them.
func (t *Tracer) Hosts(id string) (hosts []Place, given fingerprint.Passages) {
	whole, wasFile := map[string]bool{}, map[string]bool{id: true}
	for _, p := range t.w.newWalk().later(id) {
		whole[p.id], wasFile[p.id] = whole[p.id] || p.isPresent(), true
	}
	k, strict, undoubted := t.w.newWalk(), t.w.newWalk(), map[string]bool{}
	k.parts, strict.parts, strict.undoubted = true, true, true
	for _, p := range presentAmong(strict.later(id)) {
		undoubted[p.id] = true
	}
	for _, p := range presentAmong(k.later(id)) {
		if p.isLive() && !whole[p.id] {
			hosts = append(hosts, Place{ID: p.id, First: p.first, Record: p.latest, IsDoubted: !undoubted[p.id]})
		}
	}
	for _, l := range k.partsFollowed {
		if !wasFile[l.from] { // a host may pass on the part, but also text of its own
			continue
		}
		giver := k.of(l.from).Version
		if transfer := transferOver(l, giver); transfer != nil {
			given = append(given, transfer.Passages...)
		} else {
			given = append(given, sentences(giver)...)
		}
	}
	return hosts, given.Union(nil)
}
