package versions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/wording"
)

// Release 0.2.0 judged by the text whether a date on an old id was meant for the document that had moved. This file gives
// the entries that it left in the log the effect that they had then. Its rule was:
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

// forwardExpiriesAsProtocol4 follows a command's puts. The date that one names binds the present places of its document.
// It postpones none, and confirms them all.
func (w *writer) forwardExpiriesAsProtocol4(puts []*wire.VersionCommand_Put) {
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

// isNewcomer reports whether a place is an id that the text of another has passed through, and that has other text now.
func (k *walk) isNewcomer(p place, start string) bool {
	if p.sure || len(p.latest.Digest)+len(p.latest.TextDigest) == 0 || haveSameWords(p.latest, k.load(start)) {
		return false
	}
	return slices.ContainsFunc(k.of(p.id).links, func(l link) bool {
		return l.Kind == named && !l.Doubted && !k.isRefilled(l) && !k.hasMovedText(p.latest, l)
	})
}

// keepNamedMovesAsProtocol4 is for a put that replaces a version which a feed has moved. The link remembers that version's text.
// If a load has changed nothing, the new version has moved too. Purges rely on that, so the same words aren't enough.
func (w *writer) keepNamedMovesAsProtocol4(p *wire.VersionCommand_Put, latest *wire.Version) {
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
