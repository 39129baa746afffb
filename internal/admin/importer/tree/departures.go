package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// Transfers record copies and whole moves too. This file finds among them the text that has left a file for a new home.

// A departure is some text that has gone from one file to another.
type departure struct {
	Move
	passages fingerprint.Passages
	// isOutright is as in a transfer.
	isOutright bool
}

// departures is those of every import, this one included.
type departures struct {
	*matcher
	// bySentence leaves out boilerplate.
	bySentence map[uint32][]*departure
	// takenBack is, by document, the text that it has only as an old edition.
	takenBack map[string]fingerprint.Passages
}

func (m *matcher) findDepartures() *departures {
	x := &departures{matcher: m, bySentence: map[uint32][]*departure{}, takenBack: map[string]fingerprint.Passages{}}
	for id, doc := range m.stored {
		for _, t := range doc.GetTransfers() {
			if !t.GetLeft() || t.GetOutright() {
				continue
			}
			if from, to := m.lastName(id), m.lastName(t.GetTo()); from != to && !isVacant(m.stored[from]) {
				x.takenBack[to] = x.takenBack[to].Union(m.had(from).all.Among(t.GetPassages()))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		for _, t := range m.stored[id].GetTransfers() {
			x.add(id, t, x.departedIn(id, t).Union(m.departingIn(id, t)))
		}
	}
	for _, l := range m.links {
		if m.hasText(l.From) && !m.isUnchanged(l.From) {
			t := m.transferOf(l)
			x.add(l.From, t, m.departingIn(l.From, t))
		}
	}
	return x
}

func (x *departures) add(id string, t *picketv1.Transfer, passages fingerprint.Passages) {
	d := &departure{Move{id, t.GetTo()}, passages, t.GetOutright()}
	for _, hash := range passages {
		if !x.common[hash] {
			x.bySentence[hash] = append(x.bySentence[hash], d)
		}
	}
}

// namesOf returns a document's id, and then each that earlier imports saw its file move to.
func (m *matcher) namesOf(id string) (names []string) {
	for names = []string{id}; wasMovedOutright(m.stored[id]); names = append(names, id) {
		if id = m.stored[id].GetMovedTo(); m.stored[id] == nil || slices.Contains(names, id) {
			break
		}
	}
	return names
}

func (m *matcher) lastName(id string) string {
	names := m.namesOf(id)
	return names[len(names)-1]
}

// departedIn returns the sentences of a transfer that were cut out of the giver, and not just copied or moved with it.
func (x *departures) departedIn(id string, t *picketv1.Transfer) fingerprint.Passages {
	if t.GetTo() == "" || x.isPartlyKnown(id) && !isCutOut(x.stored[id], t) {
		return nil
	}
	stayed := x.had(id).all
	if isCutOut(x.stored[id], t) { // the giver may be an old edition by now, and closed for that
		stayed = stayed.Without(x.takenBack[x.lastName(id)])
		if last := x.lastName(id); last != id && !x.isPartlyKnown(last) { // it may have been renamed as it was cut
			stayed = stayed.Among(x.had(last).all)
			if sketchOf(x.stored[last]) == sketchOf(x.stored[id]) { // it is still whole, and more than a sample is known of it
				stayed = x.had(last).all.Without(x.takenBack[last])
			}
		}
	}
	return fingerprint.Passages(t.GetPassages()).Without(stayed)
}

// isCutOut reports whether a transfer is neither a copy, nor the move of the whole file.
func isCutOut(doc *picketv1.StoredDocument, t *picketv1.Transfer) bool {
	return t.GetTo() == "" || (t.GetLeft() || t.GetOutright()) && t.GetTo() != doc.GetMovedTo()
}

// departingIn returns the sentences of a transfer that this import sees cut out of the giver, for a file that is no
// edition of it. Of two editions that come together, neither is more the text's home than the other.
func (m *matcher) departingIn(id string, t *picketv1.Transfer) fingerprint.Passages {
	if !t.GetOutright() || !m.hasText(id) || m.isUnchanged(id) {
		return nil
	}
	staying := m.had(id).all.Among(m.has(id))
	isReplaced := len(staying) == 0 || 2*len(staying) < len(m.had(id).all.Without(t.GetPassages()))
	if isReplaced || m.hasMostOf(t.GetTo(), m.has(t.GetTo()), staying) {
		return nil
	}
	return fingerprint.Passages(t.GetPassages()).Without(m.has(id))
}

// wasMovedOutright tells a file that was moved from one that was deleted beside a copy. A plain rename leaves no transfer.
func wasMovedOutright(doc *picketv1.StoredDocument) bool {
	return doc.GetMovedTo() != "" && !slices.ContainsFunc(doc.GetTransfers(), func(t *picketv1.Transfer) bool {
		return t.GetTo() == doc.GetMovedTo() && !t.GetOutright()
	})
}

func (m *matcher) isPartlyKnown(id string) bool {
	return m.unread[id] || isVacant(m.stored[id]) && m.isSampled(id)
}
