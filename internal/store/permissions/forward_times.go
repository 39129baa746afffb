package permissions

import (
	"encoding/binary"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A feed's links have times, so that they follow rule 2 of package feedmoves. A link whose old id is in service again
// stays, since the id's earlier ids still lead along it. A link without times is always followed.

// timesPrefix, an old id and a new one hold a linkTimes. The digit is the format's version.
const timesPrefix = "Times1/"

// linkTimes sums up the moves between two ids.
type linkTimes struct {
	// first is the earliest at which text came to the new id, or 0 if that is unknown. endsAt is the latest move's.
	first, endsAt int64
	// isPast says that the old id has stayed in service through them.
	isPast bool
	// keptBy is the feed that is about to keep the old id in service. Its text may never come, so the link is still followed,
	// but not by that feed's own parent, which is for the rest.
	keptBy string
}

func (t linkTimes) isPastFor(placer string) bool {
	return t.isPast || placer != "" && placer == t.keptBy
}

// noteStay takes what a copy says of the old id.
func (t *linkTimes) noteStay(c *picketv1.CopyRestrictions, source string) {
	t.isPast, t.keptBy = c.Stays, ""
	if c.WillStay && source != keys.ByHand {
		t.keptBy = source
	}
}

func (w *writer) timesOf(from, to string) (t linkTimes, ok bool) {
	if !isDocument(from) || w.tx.Protocol() < wire.RulesProtocol || !w.isUsed(keys.Derived.Key(timesPrefix)) {
		return t, false
	}
	value, ok := w.get(indexKey(timesPrefix, from, to))
	if !ok {
		return t, false
	}
	return linkTimes{int64(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:])), value[16] == 1, string(value[17:])}, true
}

func (w *writer) setTimes(from, to string, t linkTimes) {
	value := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(t.first)), uint64(t.endsAt)), 0)
	if t.isPast {
		value[16] = 1
	}
	w.setDerived(timesPrefix, from, to, append(value, t.keptBy...))
}

func (w *writer) forgetTimes(from, to string) {
	if _, ok := w.timesOf(from, to); ok {
		w.delete(indexKey(timesPrefix, from, to))
	}
}

// isFeedsOldID reports whether a feed has moved text from an id under protocol 8 or a later one.
func (w *writer) isFeedsOldID(name string) bool {
	return w.tx.Protocol() >= wire.RulesProtocol && w.hasPrefix(indexKey(timesPrefix, name, ""))
}

// noteTimes comes before a copy's link is made.
func (w *writer) noteTimes(c *picketv1.CopyRestrictions, source string) {
	switch {
	case !isDocument(c.From) || w.tx.Protocol() < wire.RulesProtocol:
	case c.From == c.To && (c.Stays || c.WillStay):
		for _, to := range w.linksFrom(c.From) {
			t, ok := w.timesOf(c.From, to.name)
			if !ok {
				t.endsAt = c.EndsAt
			}
			if t.endsAt <= c.EndsAt && !t.isPast {
				t.noteStay(c, source)
				w.setTimes(c.From, to.name, t)
			}
		}
	case c.Vacated && c.EndsAt == 0:
		w.forgetTimes(c.From, c.To)
	case c.Vacated:
		t, ok := w.timesOf(c.From, c.To)
		if !ok && !w.has(indexKey(forwardPrefix, c.From, c.To)) {
			t.first = c.MovedAt
		}
		if c.EndsAt >= t.endsAt || !c.Stays {
			t.noteStay(c, source)
		}
		t.first, t.endsAt = min(t.first, c.MovedAt), max(t.endsAt, c.EndsAt)
		w.setTimes(c.From, c.To, t)
	}
}

// linksInTime returns the links from some documents, and from all that they lead to, that the documents' text may have taken.
func (w *writer) linksInTime(placer string, names []string) map[string][]place {
	type visit struct {
		name  string
		since int64
		isOwn bool
	}
	found, isFound, earliest := map[string][]place{}, map[[2]string]bool{}, map[string]int64{}
	var queue []visit
	for _, name := range names {
		queue = append(queue, visit{name: name, isOwn: true})
	}
	for ; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		for _, to := range w.linksFrom(v.name) {
			t, isTimed := w.timesOf(v.name, to.name)
			if isTimed && (v.isOwn && t.isPastFor(placer) || t.first != 0 && t.endsAt < v.since) {
				continue
			}
			if ids := [2]string{v.name, to.name}; !isFound[ids] {
				isFound[ids], found[v.name] = true, append(found[v.name], to)
			}
			since := max(v.since, t.first)
			if known, ok := earliest[to.name]; !ok || since < known {
				earliest[to.name], queue = since, append(queue, visit{name: to.name, since: since})
			}
		}
	}
	return found
}
