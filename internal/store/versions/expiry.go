package versions

import (
	"bytes"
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
		for _, place := range w.placesOfText(p.Id) {
			w.bindExpiry(place.id, p)
			w.confirm(place.id)
		}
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
	return slices.DeleteFunc(presentAmong(k.onward()), func(p place) bool { return p.id == id })
}

// bindExpiry gives a document the date that a load has named for one of its earlier ids.
func (w *writer) bindExpiry(id string, p *wire.VersionCommand_Put) {
	v, old := w.load(id), w.load(p.Id)
	own, isNews := v.ExpirySource == p.NamedBy, max(old.Written, old.ExpiryWritten) == w.tx.Revision()
	if own && !isNews {
		return // the source's word on the new id is the later one
	}
	if keys.Postpones(p.NamedExpiry, v.Expires) || !own && v.ExpirySource != "" {
		w.joinExpiry(v, &wire.Version{Expires: p.NamedExpiry, ExpirySource: p.NamedBy, ExpiryShortened: true})
		w.save(id, v)
	}
}

// keepNamedMoves is for a load that gives an old id a new version with the text that it had. That text has still moved.
// If the old text is unknown, a date is taken to be meant for it.
func (w *writer) keepNamedMoves(p *wire.VersionCommand_Put, latest *wire.Version) {
	isSame := bytes.Equal(latest.Digest, p.Version.Digest)
	if len(latest.Digest) == 0 {
		isSame = p.NamedExpiry != nil
	}
	if !isSame || latest.Number == 0 || len(p.MovedFrom) > 0 {
		return
	}
	for _, l := range w.linksFrom(p.Id) {
		if l.Kind == named && l.Last == latest.Number {
			w.changeLink(l, func() { l.Last, l.Doubted = p.Version.Number, l.Doubted || len(latest.Digest) == 0 })
		}
	}
}
