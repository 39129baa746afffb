package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// A feed may name an old id before it has loaded it. The store remembers that, and the id's first put makes the link.

// expectGivers follows a command's puts, and records the old ids that they name and that have no document yet.
func (w *writer) expectGivers(cmd *wire.VersionCommand) {
	for _, p := range cmd.Puts {
		if len(p.AbsentGivers) == 0 {
			continue
		}
		h := w.history(p.Id)
		isOfThisStay := func(op *wire.Op) bool { return keys.KeptNumber(op.Key) >= h.startOf(h.Number) }
		for _, from := range p.AbsentGivers {
			first, isLate := h.Number, false
			if m := w.linking.moves[idPair{from, p.Id}]; m != nil && m.First != nil {
				first, isLate = *m.First, true
			}
			if h.Number > 0 && (isLate || !slices.ContainsFunc(w.scan(keys.ExpectedByPrefix(from, p.Id)), isOfThisStay)) {
				w.set(keys.IsExpectedKey(from), nil)
				w.set(keys.ExpectedKey(from, p.Id, first), nil)
			}
		}
	}
}

// expectedLinks returns the links that await an id's first version.
func (w *writer) expectedLinks(id string) (links []link) {
	if _, ok := w.get(keys.IsExpectedKey(id)); !ok {
		return nil
	}
	for _, op := range w.scan(keys.ExpectedPrefix(id)) {
		_, to, first := keys.ParseLinkKey(op.Key)
		links = append(links, link{id, to, &wire.MoveRecord{Kind: named, First: first, Belated: true}})
	}
	return links
}

// belatedLinks returns the links that a put's version is owed. Their Last is still to be set.
func (w *writer) belatedLinks(p *wire.VersionCommand_Put) []link {
	links := w.expectedLinks(p.Id)
	for _, to := range p.EarlierTakers { // only in entries of protocol 4
		for _, l := range w.standingLinks(p.Id, to) {
			if l.Kind == named {
				links = append(links, link{p.Id, to, &wire.MoveRecord{Kind: named, First: l.First, Belated: true}})
			}
		}
	}
	return links
}

// linkBelated makes the links that await a put, unless the command has made them. They pass on its holds and its expiry.
func (w *writer) linkBelated(p *wire.VersionCommand_Put) {
	for _, l := range w.belatedLinks(p) {
		if l.Last = w.afterPut(p).Number; !w.protocol4 {
			w.noteLoaded(l)
		}
		w.delete(keys.IsExpectedKey(p.Id))
		w.delete(keys.ExpectedKey(p.Id, l.to, l.First))
		if _, isMade := w.get(keys.LinkKeys(l.from, l.to, l.MoveRecord)[0]); isMade {
			continue
		}
		w.linking.putLate = append(w.linking.putLate, p.Id)
		l.Doubted = !isSameDigest(p.Version, w.load(l.to))
		if w.protocol4 {
			l.addTextOf(p.Version)
		}
		w.saveLink(l)
		w.holdOver(l, w.holds(p.Id))
		if v := p.Version; v.Expires != nil { // for forwardExpiries
			p.NamedExpiry, p.NamedBy, v.ExpiryWritten = v.Expires, v.ExpirySource, w.tx.Revision()
		}
	}
}
