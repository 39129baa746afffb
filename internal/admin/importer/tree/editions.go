package tree

import (
	"cmp"
	"context"
	"path"
	"time"

	"larkmoor.example/picket/internal/fingerprint"
)

// Text that has gone from one file to another lives there. An old edition of the first file may bring it to any id, as
// when an archive is unpacked. That id then gets what the text would bring the first file, and nothing of that file's own.

// A Dater says when an import last saw text go from one file to another.
type Dater func(context.Context, Move) (time.Time, error)

// matchOldEditions links each arrival that is an edition from before a departure to the places of that text.
func (m *matcher) matchOldEditions(ctx context.Context, dateOf Dater) error {
	if len(m.arrivals()) == 0 {
		return nil
	}
	x := m.findDepartures()
	for _, f := range m.Files {
		for _, d := range x.undoneBy(f.ID) {
			date, err := dateOf(ctx, d.Move)
			if err != nil {
				return err
			}
			if !f.Modified.After(date) || x.predatesCut(f.ID, d) {
				m.linkOldEdition(f.ID, d, cmp.Or(date.UTC(), f.Modified))
			}
		}
	}
	return nil
}

func (m *matcher) linkOldEdition(id string, d departure, date time.Time) {
	places := m.placesOf(d.passages, m.stored[d.From])
	if m.linked[d.Move] != nil {
		places = append(places, d.To)
	}
	for _, from := range besides(id, places) {
		l := m.link(from, id, left)
		l.passages = l.passages.Union(d.passages.Among(m.had(from).all))
		if len(m.keptBy(l, d.passages)) > 0 && date.After(l.predates) {
			l.predates = date
		}
	}
}

// undoneBy returns what a file gains of the departures from the documents of which it is an edition.
func (x *departures) undoneBy(id string) (undone []departure) {
	seen, gained := map[*departure]bool{}, x.gainedAt(id)
	for _, hash := range gained {
		for _, d := range x.bySentence[hash] {
			if !seen[d] && d.To != id && !x.hasKept(id, d) && x.isEdition(id, d) && !x.areForms(id, d) {
				undone = append(undone, departure{d.Move, gained.Among(d.passages), d.isOutright})
			}
			seen[d] = true
		}
	}
	return undone
}

// gainedAt leaves out the text that matchReturningText follows, and what a deleted file is back with.
func (m *matcher) gainedAt(id string) fingerprint.Passages {
	doc := m.stored[id]
	switch {
	case !m.hasText(id):
		return nil
	case wasMovedOutright(doc):
		return m.has(id)
	case m.isUnchanged(id):
		return nil
	case len(m.files[id].succeeds) > 0:
		return m.has(id).Without(m.had(id).all)
	}
	return m.has(id).Without(m.had(id).all).Without(cutFrom(doc)).Without(givenBy(doc))
}

// hasKept reports whether a renamed file just goes on having some departed text, as open or closed as it was. It doesn't
// if it is the giver's last version, nor if it takes another file's place, and grants, with text whose home is elsewhere.
func (x *departures) hasKept(id string, d *departure) bool {
	former := x.formerName(id)
	if former == "" || former == d.From && x.hasText(former) && x.takenBack[former].Count(d.passages) == 0 {
		return false
	}
	return isVacant(x.stored[id]) || !x.isPasted(d) && x.takenBack[former].Count(d.passages) == 0
}

// isPasted reports whether text was cut out of a file and pasted into one that is no edition of it.
func (m *matcher) isPasted(d *departure) bool {
	taker := m.lastName(d.To)
	return d.isOutright && !m.hasMostOf(taker, m.had(taker).all, m.had(d.From).all.Without(d.passages))
}

// predatesCut reports whether a file is a plain copy of the giver from before an edit that this import is the first to see.
// One in the giver's own folder is its author's backup.
func (m *matcher) predatesCut(id string, d departure) bool {
	isCutNow := m.hasText(d.From) && m.had(d.From).all.Count(d.passages) > m.has(d.From).Count(d.passages)
	return isCutNow && path.Dir(id) != path.Dir(d.From) && !m.files[id].modified.After(m.files[d.From].modified) &&
		len(m.ownText(m.has(id), d.From)) == 0 && m.hasMostOf(id, m.has(id), m.had(d.From).all.Without(d.passages))
}

// ownText returns those of some sentences that a document is not known to have ever had, there or under a later name.
func (m *matcher) ownText(text fingerprint.Passages, id string) fingerprint.Passages {
	for _, name := range m.namesOf(id) {
		text = text.Without(m.had(name).all).Without(cutFrom(m.stored[name])).Without(givenBy(m.stored[name]))
	}
	return text
}

// hasMostOf reports whether some text of a file is a copy of most of another text.
func (m *matcher) hasMostOf(id string, text, other fingerprint.Passages) bool {
	shared := text.Among(other)
	o := overlap{old: len(other), new: len(text), shared: len(shared)}
	if m.hasText(id) {
		o.twice = m.countedTwice(id, shared)
	}
	return len(shared) > 0 && o.isCopy()
}

// isEdition reports whether a file, apart from the departed text, has most of the giver, or is mostly what that once had.
func (m *matcher) isEdition(id string, d *departure) bool {
	if d.isOutright && m.hasMostOf(id, m.has(id), m.had(d.From).all) { // the giver may have taken all of the text back
		return true
	}
	rest := m.has(id).Without(d.passages)
	// A giver that ended as it was cut has had no rewriting since, and a copy of one of its parts is no edition.
	endedWithCut := isVacant(m.stored[d.From]) && !m.isSampled(d.From) && m.had(d.From).all.Count(d.passages) == len(d.passages)
	return m.hasMostOf(id, rest, m.had(d.From).all.Without(d.passages)) ||
		!endedWithCut && len(rest) > 0 && 3*len(m.ownText(rest, d.From)) <= len(rest)
}

// areForms reports whether a file and the taker were both made from the giver, as from a template. The file is filled
// in: it has text that neither is known to have had, and not just their own sentences with typos.
// The taker has half of the giver, and is filled in too, or else is a blank that was copied before the giver was reworded.
func (m *matcher) areForms(id string, d *departure) bool {
	now, taker := m.had(d.From).all, m.had(d.To).all.Without(d.passages)
	own, shared := m.ownText(m.has(id), d.From).Without(taker), taker.Among(now)
	o := overlap{old: len(now), new: len(taker), shared: len(shared), twice: m.countedTwice(id, shared)}
	return !m.isPartlyKnown(d.From) && len(own) > 0 && len(shared) > 0 && o.isTelling() && o.hasHalf() &&
		(len(m.ownText(taker, d.From)) > 0 || !d.isOutright && len(shared) < len(now)) &&
		(len(own) != len(shared.Without(m.has(id))) || m.hasOwnWord(id, m.lastName(d.To)))
}

// undoesMove reports whether a file is back at an id from which it was moved, while a link's giver keeps it.
// A later edition is not, and nor is a blank form.
func (m *matcher) undoesMove(l *link) bool {
	doc := m.stored[l.To]
	if !m.hasText(l.To) || !wasMovedOutright(doc) || len(m.files[l.To].succeeds) > 0 || l.From != m.lastName(l.To) {
		return false
	}
	kept := m.keptBy(l, m.has(l.To))
	return 2*len(kept) > len(m.has(l.To)) && m.twins[m.files[l.To].sketch] < manyFiles &&
		(m.isUnchanged(l.To) || !m.hasText(l.From) || !m.files[l.To].modified.After(m.files[l.From].modified) && !m.replacesArchived(l))
}

// replacesArchived reports whether a file has sentences that no edition had, and the link's giver is a plain copy of the
// last one. Such a copy bears the date of the move, which says nothing of which edition is the later.
func (m *matcher) replacesArchived(l *link) bool {
	archived := m.files[l.From]
	return archived.sketch == sketchOf(m.stored[l.To]) && len(m.ownText(m.has(l.To), l.To)) > 0 && wasWrittenAt(archived.path)
}
