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

// forwardExpiries follows a command's puts. A feed or a program may still know a document by an id that it has moved
// from, so the date that a put names binds the document's present places too. It postpones none, and confirms them all.
func (w *writer) forwardExpiries(puts []*wire.VersionCommand_Put) {
	for _, p := range puts {
		if p.NamedExpiry == nil || w.protocol3 {
			continue
		}
		old := w.load(p.Id)
		if old.Written == w.tx.Revision() {
			w.rememberNotedText(p, old)
		}
		for _, place := range w.placesOfText(p.Id, p.ShorterTexts) {
			w.bindExpiry(place.id, p, old)
			w.confirm(place.id)
		}
	}
}

// rememberNotedText tells the links of a put's id that its record has their text with a note. Only the put shows that,
// and the next one would otherwise take the record for a newcomer's, and the same date for news.
func (w *writer) rememberNotedText(p *wire.VersionCommand_Put, v *wire.Version) {
	for _, l := range w.linksFrom(p.Id) {
		if l.isMove() && !w.hasMovedText(v, l) && w.isAnyMovedText(p.ShorterTexts, l) {
			w.changeLink(l, func() { l.addTextOf(v) })
		}
	}
}

// placesOfText returns where the text that an id has now has moved to. An id that has got other text since a move
// may be another document's, unless one of the shorter texts shows that a note has only been added.
func (w *writer) placesOfText(id string, shorter [][]byte) []place {
	k := w.newWalk()
	for _, l := range w.linksFrom(id) {
		if l.isMove() && (w.hasMovedText(w.load(id), l) || w.isAnyMovedText(shorter, l)) {
			k.follow(l, true)
		}
	}
	return slices.DeleteFunc(presentAmong(k.onward()), func(p place) bool { return p.id == id || k.isNewcomer(p, id) })
}

// hasMovedText takes the record of a link's old id.
func (w *writer) hasMovedText(v *wire.Version, l link) bool {
	return l.Last == v.Number || w.isMovedText(v, l)
}

// isMovedText reports whether a record has a link's text as it left, as it arrived, or as it is now.
func (w *writer) isMovedText(v *wire.Version, l link) bool {
	return l.knowsTextOf(v) || haveSameWords(v, w.load(l.to))
}

func (w *writer) isAnyMovedText(digests [][]byte, l link) bool {
	return slices.ContainsFunc(digests, func(text []byte) bool { return w.isMovedText(&wire.Version{TextDigest: text}, l) })
}

func (l link) knowsTextOf(v *wire.Version) bool {
	return slices.ContainsFunc(l.TextDigests, func(digest []byte) bool { return bytes.Equal(digest, v.TextDigest) })
}

// mostTexts bounds a link whose old id is edited without end. It keeps the first texts, and the latest.
const mostTexts = 128

func (l link) addTextOf(v *wire.Version) {
	if len(v.TextDigest) > 0 && !l.knowsTextOf(v) {
		l.TextDigests = append(l.TextDigests, v.TextDigest)
	}
	if len(l.TextDigests) > mostTexts {
		l.TextDigests = slices.Delete(l.TextDigests, mostTexts/2, mostTexts/2+1)
	}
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
		isBack := slices.ContainsFunc(k.linksTo(p.id), func(in link) bool { return in.First > l.Last })
		return l.Kind == named && !l.Doubted && !isBack && !k.hasMovedText(p.latest, l)
	})
}

// bindExpiry gives a document the date that a put has named for one of its earlier ids, which has the record old.
func (w *writer) bindExpiry(id string, p *wire.VersionCommand_Put, old *wire.Version) {
	v := w.load(id)
	own := v.ExpirySource == p.NamedBy
	switch {
	case old.ExpiryWritten == w.tx.Revision(): // the date is news
	case own:
		return // the source's word on the new id is the later one
	case p.NamedBy == "" && (old.Written != w.tx.Revision() || keys.Postpones(p.NamedExpiry, v.Expires)):
		return // source_version has kept a plain put out, or the new id has been renewed since it first named the date
	}
	if keys.Postpones(p.NamedExpiry, v.Expires) || !own && v.ExpirySource != "" {
		w.joinExpiry(v, &wire.Version{Expires: p.NamedExpiry, ExpirySource: p.NamedBy, ExpiryShortened: p.NamedBy != ""})
		w.save(id, v)
	}
}

// bringsNewDate reports whether a put brings an expiry forward, or is a plain one with a date that its text didn't have.
func (w *writer) bringsNewDate(p *wire.VersionCommand_Put, latest *wire.Version, links []link) bool {
	if keys.Postpones(p.Version.Expires, latest.Expires) {
		return true
	}
	if p.NamedExpiry == nil || p.NamedBy != "" {
		return false
	}
	wasNewcomer := !haveSameWords(latest, p.Version) &&
		slices.ContainsFunc(links, func(l link) bool { return l.isMove() && !w.hasMovedText(latest, l) })
	return wasNewcomer || keys.Postpones(latest.Expires, p.NamedExpiry)
}

// editsMovedText reports whether the next version of a link's old id is an edit of the text that moved, at either id.
func (w *writer) editsMovedText(l link, latest, next *wire.Version) bool {
	return wording.IsEdit(latest.Wording, next.Wording) && w.hasMovedText(latest, l) || wording.IsEdit(w.load(l.to).Wording, next.Wording)
}

// keepNamedMoves is for a put that replaces a version which a feed has moved. The link remembers that version's text.
// If a load has changed nothing, the new version has moved too. Purges rely on that, so the same words aren't enough.
func (w *writer) keepNamedMoves(p *wire.VersionCommand_Put, latest *wire.Version) {
	if latest.Number == 0 {
		return
	}
	links := w.linksFrom(p.Id)
	if len(links) > 0 && w.bringsNewDate(p, latest, links) {
		p.Version.ExpiryWritten = w.tx.Revision() // for forwardExpiries
	}
	for _, l := range links {
		if l.Kind == named && len(p.MovedFrom) == 0 && w.editsMovedText(l, latest, p.Version) {
			w.changeLink(l, func() { l.addTextOf(p.Version) })
		}
		if l.Kind != named || l.Last != latest.Number {
			continue
		}
		wasPlainPut := len(latest.Digest) == 0
		isSame := isSameDigest(latest, p.Version) || wasPlainPut && p.NamedExpiry != nil && isSameDigest(w.load(l.to), p.Version)
		w.changeLink(l, func() {
			if l.addTextOf(latest); isSame && len(p.MovedFrom) == 0 {
				l.Last, l.Doubted = p.Version.Number, l.Doubted || wasPlainPut
			}
		})
	}
}
