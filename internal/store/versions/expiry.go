package versions

import (
	"slices"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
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

// forwardExpiries follows a command's puts. A feed may still know a document by an id that it has moved from, so the
// date that a load names binds the document's present places too. It postpones none, and confirms them all.
func (w *writer) forwardExpiries(puts []*wire.VersionCommand_Put) {
	for _, p := range puts {
		if p.NamedExpiry == nil || w.protocol3 {
			continue
		}
		old := w.load(p.Id)
		w.forwardExpiry(p, max(old.Written, old.ExpiryWritten) == w.tx.Revision())
	}
}

// forwardExpiry forwards one put's date. isNews says that the put changes its own document.
func (w *writer) forwardExpiry(p *wire.VersionCommand_Put, isNews bool) {
	for _, place := range w.placesOfText(p.Id) {
		w.bindExpiry(place.id, p, isNews)
		w.confirm(place.id)
	}
}

// placesOfText returns where the text that an id has now has moved to. An id that has got other text since a move
// may be another document's.
func (w *writer) placesOfText(id string) []place {
	k := w.newWalk()
	for _, l := range w.linksFrom(id) {
		if v := w.load(id); l.isMove() && (l.Last == v.Number || isSameDigest(v, w.load(l.to))) {
			k.follow(l, true)
		}
	}
	return slices.DeleteFunc(presentAmong(k.onward()), func(p place) bool { return p.id == id || k.isNewcomer(p, id) })
}

// isNewcomer reports whether a place is an id that the text of another has passed through, and that has other text now.
func (k *walk) isNewcomer(p place, start string) bool {
	if p.sure || len(p.latest.Digest) == 0 || isSameDigest(p.latest, k.load(start)) {
		return false
	}
	return slices.ContainsFunc(k.of(p.id).links, func(l link) bool {
		isBack := slices.ContainsFunc(k.linksTo(p.id), func(in link) bool { return in.First > l.Last })
		return l.Kind == named && !l.Doubted && l.Last < p.latest.Number && !isBack && !isSameDigest(p.latest, k.load(l.to))
	})
}

// bindExpiry gives a document the date that a load has named for one of its earlier ids.
func (w *writer) bindExpiry(id string, p *wire.VersionCommand_Put, isNews bool) {
	v := w.load(id)
	own := v.ExpirySource == p.NamedBy
	if own && !isNews {
		return // the source's word on the new id is the later one
	}
	if keys.Postpones(p.NamedExpiry, v.Expires) || !own && v.ExpirySource != "" {
		w.joinExpiry(v, &wire.Version{Expires: p.NamedExpiry, ExpirySource: p.NamedBy, ExpiryShortened: true})
		w.save(id, v)
	}
}

// keepNamedMoves is for a load that gives an old id a new version with the text that it had. That text has still moved.
// Purges rely on links, so only equal digests move one. If just the chunks are the same, the date alone follows it.
// The gateway says so by sending the new digest as the replaced one.
func (w *writer) keepNamedMoves(p *wire.VersionCommand_Put, latest *wire.Version) {
	if latest.Number == 0 || len(p.MovedFrom) > 0 {
		return
	}
	if p.NamedExpiry != nil && len(p.Version.ReplacedDigest) > 0 {
		w.forwardExpiry(p, true)
	}
	if !isSameDigest(latest, p.Version) && (len(latest.Digest) > 0 || p.NamedExpiry == nil) {
		return
	}
	for _, l := range w.linksFrom(p.Id) {
		isSame := len(latest.Digest) > 0 || isSameDigest(w.load(l.to), p.Version)
		if l.Kind == named && l.Last == latest.Number && isSame {
			w.changeLink(l, func() { l.Last, l.Doubted = p.Version.Number, l.Doubted || len(latest.Digest) == 0 })
		}
	}
}
