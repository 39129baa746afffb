package tree

import (
	"context"
	"maps"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// An old edition of a file may turn up under a name that no file has, as when an archive is unpacked. The text that
// has left the file since then brings it what it would bring that file. It takes nothing from the file itself.

// A Dater says when an import last saw text go from one file to another.
type Dater func(context.Context, Move) (time.Time, error)

// A departure is some text that has gone from one file to another.
type departure struct {
	Move
	passages fingerprint.Passages
}

// matchOldEditions links each new file that is an edition from before a departure to the places of that text.
func (m *matcher) matchOldEditions(ctx context.Context, dateOf Dater) error {
	isNew := map[string]bool{}
	for _, id := range m.newTexts() {
		if isVacant(m.stored[id]) {
			isNew[id] = true
		}
	}
	if len(isNew) == 0 {
		return nil
	}
	departures := m.indexDepartures()
	for _, f := range m.Files {
		if !isNew[f.ID] {
			continue
		}
		for _, d := range m.undoneBy(f.ID, departures) {
			date, err := dateOf(ctx, d.Move)
			if err != nil {
				return err
			}
			if f.Modified.Before(date) {
				m.linkOldEdition(f.ID, d, date)
			}
		}
	}
	return nil
}

func (m *matcher) linkOldEdition(id string, d departure, date time.Time) {
	for _, from := range m.placesOf(d.passages, m.stored[d.From]) {
		l := m.link(from, id, left)
		l.passages = l.passages.Union(d.passages.Among(m.had(from).all))
		if len(m.keptBy(l, d.passages)) > 0 && date.After(l.predates) {
			l.predates = date
		}
	}
}

// indexDepartures returns them by sentence. It leaves out boilerplate.
func (m *matcher) indexDepartures() map[uint32][]*departure {
	index := map[uint32][]*departure{}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		for _, t := range m.stored[id].GetTransfers() {
			d := &departure{Move{id, t.GetTo()}, m.departedIn(id, t)}
			for _, hash := range d.passages {
				if !m.common[hash] {
					index[hash] = append(index[hash], d)
				}
			}
		}
	}
	return index
}

// departedIn returns the sentences of a transfer that were cut out of the giver, and not just copied or moved with it.
func (m *matcher) departedIn(id string, t *picketv1.Transfer) fingerprint.Passages {
	doc := m.stored[id]
	if t.GetTo() == "" || m.isPartlyKnown(id) && (!t.GetLeft() || t.GetTo() == doc.GetMovedTo()) {
		return nil
	}
	stayed := m.had(id).all
	for _, back := range m.stored[t.GetTo()].GetTransfers() {
		if back.GetTo() == id && back.GetLeft() && t.GetLeft() { // the giver may be stale, and closed for that
			stayed = stayed.Without(back.GetPassages())
		}
	}
	return fingerprint.Passages(t.GetPassages()).Without(stayed)
}

// undoneBy returns what a file has of the departures from the documents of which it is an edition.
// Text that has been under its name before is left to that name's own history.
func (m *matcher) undoneBy(id string, index map[uint32][]*departure) (undone []departure) {
	seen := map[*departure]bool{}
	gained := m.has(id).Without(m.had(id).all).Without(cutFrom(m.stored[id])).Without(givenBy(m.stored[id]))
	for _, hash := range gained {
		for _, d := range index[hash] {
			if !seen[d] && m.isEdition(id, d) && !m.areForms(id, d) {
				undone = append(undone, departure{d.Move, gained.Among(d.passages)})
			}
			seen[d] = true
		}
	}
	return undone
}

// isEdition reports whether a file, apart from the departed text, has most of the giver, or is mostly what that once had.
func (m *matcher) isEdition(id string, d *departure) bool {
	doc, now, rest := m.stored[d.From], m.had(d.From).all, m.has(id).Without(d.passages)
	shared, ever := rest.Among(now), rest.Among(now.Union(cutFrom(doc)).Union(givenBy(doc)))
	o := overlap{old: len(now), new: len(rest), shared: len(shared), twice: m.countedTwice(id, shared)}
	return len(shared) > 0 && o.isCopy() || len(ever) > 0 && 3*len(ever) >= 2*len(rest)
}

// areForms reports whether a file and the taker were both made from the giver, as from a template: the taker has
// half of what the giver still has, and the file has text that neither is known to have had.
func (m *matcher) areForms(id string, d *departure) bool {
	doc, now, taker := m.stored[d.From], m.had(d.From).all, m.had(d.To).all.Without(d.passages)
	own, shared := m.has(id).Without(now).Without(cutFrom(doc)).Without(givenBy(doc)).Without(taker), taker.Among(now)
	o := overlap{old: len(now), new: len(taker), shared: len(shared), twice: m.countedTwice(id, shared)}
	return !m.isPartlyKnown(d.From) && len(own) > 0 && len(shared) > 0 && o.isTelling() && o.hasHalf()
}

func (m *matcher) isPartlyKnown(id string) bool {
	return m.unread[id] || isVacant(m.stored[id]) && m.isSampled(id)
}
