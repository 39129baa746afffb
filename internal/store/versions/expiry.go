package versions

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// setExpiries gives documents the date that a person has named, or none.
func (w *writer) setExpiries(expire *wire.VersionCommand_Expire) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(expire.GetIds()))) { // a record may be long
		if v := w.existing(id); v != nil {
			w.guardExpiry(id, v, expire.Expires)
			if w.protocol6 || v.MovedTo != "" || v.Origin != wire.Version_ORIGIN_NAMED { // a feed's old id passes it on, even if withdrawn
				w.refuseMoved(id, v)
			}
			v.Expires, v.ExpiryWritten = expire.Expires, w.tx.Revision()
			v.ExpirySource, v.ExpiryShortened = "", false
			w.save(id, v)
		}
	}
}

// shareExpiries leaves it to people to postpone an expiry that a second source has named.
func (w *writer) shareExpiries(notes []*wire.VersionCommand_Note) {
	for _, note := range notes {
		if note.Learned.GetExpiryShared() {
			v := w.load(note.Id)
			v.ExpirySource, v.ExpiryWritten = "", w.tx.Revision()
			w.save(note.Id, v)
		}
	}
}

// forwardExpiries follows a command's puts. A feed or a program may still know a document by an id that it has moved from,
// so the date that a put names binds the places that the id stands for. It postpones none, and confirms them all.
func (w *writer) forwardExpiries(puts []*wire.VersionCommand_Put) {
	if w.protocol4 {
		w.forwardExpiriesAsProtocol4(puts)
		return
	}
	for _, p := range puts {
		if p.NamedExpiry == nil {
			continue
		}
		w.placeHeirsOf(p.Id)
		old, k := w.load(p.Id), w.newWalk()
		k.addFeedMoves(p.Id, true)
		isNews, counts := old.ExpiryWritten == w.tx.Revision(), p.NamedBy != "" || old.Written == w.tx.Revision()
		for _, l := range w.linksFrom(p.Id) {
			if l.Kind == named && followsTimes(old) || !w.mayBeMeantFor(k.of(p.Id), l) {
				continue
			}
			if k.follow(l, true); counts && isNews && (l.Kind == named || !w.hasMovedText(old, l)) {
				w.askAboutOldID(l)
			}
		}
		for _, place := range presentAmong(k.onward()) {
			if place.id == p.Id {
				continue
			}
			if counts { // or source_version has kept a plain put out
				w.bindExpiry(place.id, p, isNews)
			}
			w.confirm(place.id)
		}
	}
}

// askAboutOldID makes a question of a date that may be meant for another document. A move of this release has asked already.
func (w *writer) askAboutOldID(l link) {
	w.declaredFrom(l.from) // a release deletes the link, and the move must still be known
	w.linking.newlyDated[l.from] = w.load(l.from).Number > 1
	w.ask(&picketv1.Suspicion{Giver: "doc:" + l.from, Taker: "doc:" + l.to, Reason: picketv1.Suspicion_REASON_OLD_ID})
}

// mayBeMeantFor reports whether a date on an old id may be meant for the document that has left it by a link.
// A file's name stands for the file that has it, which an import follows by its text.
func (w *writer) mayBeMeantFor(old *history, l link) bool {
	mayBeSame := l.Last >= old.startOf(old.Number)
	if l.Kind == named {
		return mayBeSame
	}
	return l.isMove() && (w.hasMovedText(old.Version, l) || mayBeSame && old.Origin != wire.Version_ORIGIN_FILE)
}

// hasMovedText reports whether a record of a link's old id has a text that the link has learned, or that of its new id.
func (w *writer) hasMovedText(v *wire.Version, l link) bool {
	return l.Last == v.Number || isAmong(l.TextDigests, v.TextDigest) || haveSameWords(v, w.load(l.to))
}

func isAmong(known [][]byte, text []byte) bool {
	return slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, text) })
}

// haveSameWords reports false where it can't tell.
func haveSameWords(a, b *wire.Version) bool {
	return isSameDigest(a, b) || len(a.TextDigest) > 0 && bytes.Equal(a.TextDigest, b.TextDigest)
}

// bindExpiry gives a document the date that a put has named for one of its earlier ids. The date is news unless
// the document already had it there.
func (w *writer) bindExpiry(id string, p *wire.VersionCommand_Put, isNews bool) {
	v := w.load(id)
	own := v.ExpirySource == p.NamedBy
	switch {
	case isNews:
	case own:
		return // the source's word on the new id is the later one
	case p.NamedBy == "" && keys.Postpones(p.NamedExpiry, v.Expires):
		return // the new id has been renewed since a plain put first named the date
	}
	if keys.Postpones(p.NamedExpiry, v.Expires) || !own && v.ExpirySource != "" {
		w.joinExpiry(v, &wire.Version{Expires: p.NamedExpiry, ExpirySource: p.NamedBy, ExpiryShortened: p.NamedBy != ""})
		w.save(id, v)
	}
}

// bringsNewDate reports whether a put brings an expiry forward, or is a plain one that postpones it.
func bringsNewDate(p *wire.VersionCommand_Put, latest *wire.Version) bool {
	return keys.Postpones(p.Version.Expires, latest.Expires) ||
		p.NamedExpiry != nil && p.NamedBy == "" && keys.Postpones(latest.Expires, p.NamedExpiry)
}

// keepNamedMoves is for a put that replaces a version which a feed has moved. If a load has changed nothing, the new version
// has moved too. Purges rely on that, so the same words aren't enough.
func (w *writer) keepNamedMoves(p *wire.VersionCommand_Put, latest *wire.Version) {
	if w.protocol4 {
		w.keepNamedMovesAsProtocol4(p, latest)
		return
	}
	if latest.Number == 0 {
		return
	}
	links := w.linksFrom(p.Id)
	if len(links) > 0 && bringsNewDate(p, latest) {
		p.Version.ExpiryWritten = w.tx.Revision() // for forwardExpiries
	}
	for _, l := range links {
		if !w.protocol7 || l.Kind != named || l.Last != latest.Number || len(p.MovedFrom) > 0 || p.ReusesAt != 0 {
			continue
		}
		wasPlainPut := len(latest.Digest) == 0 && !p.Patch
		if p.Patch || isSameDigest(latest, p.Version) || wasPlainPut && p.NamedExpiry != nil && isSameDigest(w.load(l.to), p.Version) {
			w.changeLink(l, func() { l.Last, l.Doubted = p.Version.Number, l.Doubted || wasPlainPut })
		}
	}
}
