package versions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
	"larkmoor.example/picket/internal/wording"
)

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

// A feed or a program may still know a document by an id that it has moved from. One rule says what its date reaches:
//
//	A put is of the document that moved if its text, less any note at its ends, is an edit of a text that the link knows.
//
// The link learns each such text, whether or not it has a date. Package wording says what notes and edits are.

// isOfMove applies the rule to a put on a link's old id, which has the record latest.
func (w *writer) isOfMove(p *wire.VersionCommand_Put, latest *wire.Version, l link) bool {
	matches := wording.IsEdit
	if l.Kind != named || len(p.MovedFrom) > 0 || !w.hasMovedText(latest, l) && w.isRefilled(l) {
		matches = bytes.Equal // the file has left, or the feed has said that this text is from elsewhere
	}
	return wording.AnyCore(p.Cores, append(slices.Clip(l.Wordings), w.load(l.to).Wording), matches)
}

// isRefilled reports whether a document has moved to a link's old id since.
func (w *writer) isRefilled(l link) bool {
	return slices.ContainsFunc(w.linksTo(l.from), func(in link) bool { return in.First > l.Last })
}

// forwardExpiries follows a command's puts. The date that one names binds the present places of its document.
// It postpones none, and confirms them all.
func (w *writer) forwardExpiries(puts []*wire.VersionCommand_Put) {
	for _, p := range puts {
		if p.NamedExpiry == nil || w.protocol3 {
			continue
		}
		old, k := w.load(p.Id), w.newWalk()
		isNews, counts := old.ExpiryWritten == w.tx.Revision(), p.NamedBy != "" || old.Written == w.tx.Revision()
		for _, l := range w.linksFrom(p.Id) {
			reaches := l.isMove() && (w.hasMovedText(old, l) || w.isOfMove(p, old, l))
			if reaches {
				k.follow(l, true)
				isNews = isNews || l.Displaced
			}
			if l.isMove() && counts && l.Displaced == reaches {
				w.changeLink(l, func() { l.Displaced = !reaches })
			}
		}
		for _, place := range presentAmong(k.onward()) {
			if place.id == p.Id || k.isNewcomer(place, p.Id) {
				continue
			}
			if counts { // or source_version has kept a plain put out
				w.bindExpiry(place.id, p, isNews)
			}
			w.confirm(place.id)
		}
	}
}

// hasMovedText reports whether a record of a link's old id has a text that the link has learned, or that of its new id.
func (w *writer) hasMovedText(v *wire.Version, l link) bool {
	return l.Last == v.Number || isAmong(l.TextDigests, v.TextDigest) || haveSameWords(v, w.load(l.to))
}

func isAmong(known [][]byte, text []byte) bool {
	return slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, text) })
}

func (l link) addTextOf(v *wire.Version) {
	l.TextDigests, l.Wordings = withText(l.TextDigests, v.TextDigest), withText(l.Wordings, v.Wording)
}

// mostTexts bounds a link whose old id is edited without end. It keeps the first texts, and the latest.
const mostTexts = 32

func withText(known [][]byte, text []byte) [][]byte {
	if len(text) > 0 && !isAmong(known, text) {
		known = append(known, text)
	}
	if len(known) > mostTexts {
		known = slices.Delete(known, mostTexts/2, mostTexts/2+1)
	}
	return known
}

// haveSameWords reports false where it can't tell.
func haveSameWords(a, b *wire.Version) bool {
	return isSameDigest(a, b) || len(a.TextDigest) > 0 && bytes.Equal(a.TextDigest, b.TextDigest)
}

// isNewcomer reports whether a place is an id that the text of another has passed through, and that has other text now.
func (k *walk) isNewcomer(p place, start string) bool {
	if p.sure || len(p.latest.Digest)+len(p.latest.TextDigest) == 0 || haveSameWords(p.latest, k.load(start)) {
		return false
	}
	return slices.ContainsFunc(k.of(p.id).links, func(l link) bool {
		return l.Kind == named && !l.Doubted && !k.isRefilled(l) && !k.hasMovedText(p.latest, l)
	})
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

// keepNamedMoves is for a put that replaces a version which a feed has moved. The link remembers that version's text.
// If a load has changed nothing, the new version has moved too. Purges rely on that, so the same words aren't enough.
func (w *writer) keepNamedMoves(p *wire.VersionCommand_Put, latest *wire.Version) {
	if latest.Number == 0 {
		return
	}
	links := w.linksFrom(p.Id)
	if len(links) > 0 && bringsNewDate(p, latest) {
		p.Version.ExpiryWritten = w.tx.Revision() // for forwardExpiries
	}
	for _, l := range links {
		if l.Kind == named && l.Last == latest.Number {
			wasPlainPut := len(latest.Digest) == 0
			isSame := isSameDigest(latest, p.Version) || wasPlainPut && p.NamedExpiry != nil && isSameDigest(w.load(l.to), p.Version)
			w.changeLink(l, func() {
				if l.addTextOf(latest); isSame && len(p.MovedFrom) == 0 {
					l.Last, l.Doubted = p.Version.Number, l.Doubted || wasPlainPut
				}
			})
		}
		if l.Kind == named && w.isOfMove(p, latest, l) {
			w.changeLink(l, func() { l.addTextOf(p.Version) })
		}
	}
}
