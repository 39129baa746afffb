package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
)

// The store records each link's sentences as a transfer, before any file is put. So a later import can finish a move
// that was interrupted, or made in two steps. And sentences that come back to a file bring the restrictions of
// every file that they have been in, whatever the folder's age. What leaves a file for no other is recorded as a cut.

// cutFrom returns the sentences that earlier imports have found gone from a document's file, and nowhere else.
func cutFrom(doc *picketv1.StoredDocument) (cut fingerprint.Passages) {
	for _, transfer := range doc.GetTransfers() {
		if transfer.GetTo() == "" {
			cut = cut.Union(transfer.GetPassages())
		}
	}
	return cut
}

// rewordedIn returns the retracted sentences that a document lacks, if it holds back as many new ones in their place.
// Their text is then still in its file, as when another cell of a table's row has changed. A new sentence in a chunk
// that has a retracted one unchanged is in no other's place: it may be held back just for standing there.
func (t *Tree) rewordedIn(doc *picketv1.StoredDocument) fingerprint.Passages {
	then, now := fingerprint.RetractedPassages(doc.GetRetractedSketch()), fingerprint.RetractedPassages(doc.GetSketch())
	missing, added := then.Without(now), now.Without(then)
	if len(missing) == 0 || len(missing) > len(added) {
		return nil
	}
	if len(missing) == len(then) {
		return missing
	}
	file, _ := t.readOutside(doc.GetId())
	var apart fingerprint.Passages
	for chunk := range slices.Chunk(file.GetChunks(), 1) {
		_, has := fingerprint.Outline(chunk)
		_, numbered := fingerprint.Phrases(chunk)
		if isRelabelled := len(has.Among(added).Without(numbered)) == 0; isRelabelled || then.Count(has) == 0 {
			apart = apart.Union(has.Among(added))
		}
	}
	if len(missing) > len(apart) {
		return nil
	}
	return missing
}

// givenBy returns the sentences that earlier imports saw go from a document to others.
func givenBy(doc *picketv1.StoredDocument) fingerprint.Passages {
	var given fingerprint.Passages
	for _, transfer := range doc.GetTransfers() {
		if transfer.GetTo() != "" {
			given = append(given, transfer.GetPassages()...)
		}
	}
	return given.Union(nil)
}

// onlyCopiedFrom returns those of them that no import saw leave.
func onlyCopiedFrom(doc *picketv1.StoredDocument) fingerprint.Passages {
	copied := givenBy(doc)
	for _, transfer := range doc.GetTransfers() {
		if transfer.GetLeft() {
			copied = copied.Without(transfer.GetPassages())
		}
	}
	return copied
}

// recordCuts adds the cuts to a plan.
func (m *matcher) recordCuts(plan *Plan) {
	for _, id := range slices.Sorted(maps.Keys(m.lost)) {
		passages := m.lost[id]
		for _, l := range m.linksFrom[id] {
			if l.is(left) && (m.hasText(id) || m.movedTo[id] != "") {
				passages = passages.Without(m.has(l.To))
			}
		}
		if len(passages) == 0 || len(m.dropped[id]) > 0 { // a file outside the import is left to its own
			continue
		}
		plan.Transfers = append(plan.Transfers, &picketv1.Transfer{From: id, Passages: passages})
		if len(cutFrom(m.stored[id]).Without(passages)) > keys.EarlierCuts {
			plan.Forgetful = append(plan.Forgetful, id)
		}
	}
}

// finishTransfers links the files that gain text which was recorded as theirs, and has left its giver since.
func (m *matcher) finishTransfers(gained map[string]fingerprint.Passages) {
	for _, from := range slices.Sorted(maps.Keys(m.stored)) {
		for _, transfer := range m.stored[from].GetTransfers() {
			to := transfer.GetTo()
			if transfer.GetLeft() && m.joins(Move{from, to}) {
				m.link(from, to, left)
			}
			if gained[to] == nil {
				continue
			}
			arriving := gained[to].Among(transfer.GetPassages()).Without(cutFrom(m.stored[to]))
			if passages := m.leaving(from, arriving); len(passages) > 0 {
				m.takeClause(from, to, passages)
			}
		}
	}
}

// followCopies links each document to the files that keep sentences which they copied from it, and which it now loses.
func (x *ledger) followCopies(plan *Plan) {
	places := x.placesByFirstID()
	for _, from := range slices.Sorted(maps.Keys(x.lost)) {
		copied := map[string]fingerprint.Passages{}
		for _, place := range append(places[x.firstID(from)], x.firstID(from)) {
			// Another place that still has the text is a copy, and its takers are its own.
			given := x.lost[from].Among(givenBy(x.stored[place])).Without(x.has(place))
			for _, id := range x.placesOf(given, x.stored[place]) {
				copied[id] = copied[id].Union(given)
			}
		}
		delete(copied, from)
		for _, id := range slices.Sorted(maps.Keys(copied)) {
			passages := slices.DeleteFunc(slices.Clone(copied[id]), func(hash uint32) bool {
				return !x.tellsWhereItWent(hash, from)
			})
			passages = slices.DeleteFunc(passages, func(hash uint32) bool {
				if x.common[hash] && x.has(id).Has(hash) && !slices.Contains(plan.Templated, id) {
					plan.Templated = append(plan.Templated, id)
				}
				return x.common[hash]
			})
			x.leaveTo(from, id, passages)
			for _, l := range x.linksFrom[id] { // it may give them away in this very import
				if l.is(left) {
					x.leaveTo(from, l.To, passages)
				}
			}
		}
	}
}

// followCopiesOfFound is for the files that passed for deleted, and turn up edited. Their takers may have got nothing then.
func (m *matcher) followCopiesOfFound(plan *Plan) {
	lost := map[string]fingerprint.Passages{}
	for id, links := range m.linksFrom {
		if doc := m.stored[id]; doc.GetWithdrawn() && doc.GetMovedTo() == "" && m.livesOn(id) {
			passages := onlyCopiedFrom(doc).Among(cutFrom(doc)).Without(m.has(id))
			for _, l := range links {
				passages = passages.Without(m.has(l.To))
			}
			if len(passages) > 0 {
				lost[id] = passages
			}
		}
	}
	if len(lost) > 0 {
		x := m.ledgerOf(lost)
		maps.Copy(m.common, x.findCommon())
		x.followCopies(plan)
	}
}

// leaveTo links a document to a file, if that has some of the sentences.
func (x *ledger) leaveTo(from, to string, passages fingerprint.Passages) {
	switch {
	case x.unread[to]:
	case !x.isCovered(to) && isServed(x.stored[to]) && x.movedTo[to] == "": // wherever its file is now
		passages = passages.Among(x.had(to).all)
	default:
		passages = passages.Among(x.has(to))
	}
	if len(passages) > 0 && from != to && (!x.deleted[from] || x.linksAcrossImports(from, to, passages)) {
		l := x.link(from, to, left)
		l.passages = l.passages.Union(passages)
	}
}

// matchReturningText links each arrival to the files that its sentences have been in since they left it.
// A file that is only renamed back has had them all along.
func (m *matcher) matchReturningText() {
	for _, id := range m.newTexts() {
		doc, regained := m.stored[id], m.files[id].passages
		if !isVacant(doc) {
			regained = regained.Without(m.had(id).all)
		}
		for _, from := range m.placesOf(regained, doc) {
			m.takeClause(from, id, regained.Among(m.had(from).all))
		}
	}
}

// regains reports whether a link brings a file sentences that were cut out of it, and that the giver's file keeps.
// What a file had when it was deleted was not cut out of it.
func (m *matcher) regains(l *link) bool {
	doc := m.stored[l.To]
	if !m.hasText(l.To) || m.isUnchanged(l.To) || len(doc.GetTransfers()) == 0 {
		return false
	}
	gained := m.keptBy(l, m.has(l.To).Without(m.had(l.To).all))
	return slices.ContainsFunc(doc.GetTransfers(), func(t *picketv1.Transfer) bool {
		isWhole := isVacant(doc) && m.isSampled(l.To) && (t.GetTo() == doc.GetMovedTo() || !isCutOut(doc, t)) // had knows only part of it
		return !isWhole && gained.Count(t.GetPassages()) > 0
	})
}

// keptBy returns those of some sentences that a link's giver still has in its file, or may have if it can't be read.
func (m *matcher) keptBy(l *link, passages fingerprint.Passages) fingerprint.Passages {
	if m.unread[l.From] && !m.isCovered(l.From) {
		return passages
	}
	kept := m.has(l.From)
	if next := m.movedTo[l.From]; next != "" && next != l.To {
		kept = kept.Union(m.has(next))
	}
	return passages.Among(kept)
}

// transfersOf counts a move as the transfer of all that is known of the file.
func transfersOf(doc *picketv1.StoredDocument) []*picketv1.Transfer {
	if doc.GetMovedTo() == "" {
		return doc.GetTransfers()
	}
	passages := fingerprint.ParsePassages(doc.GetSketch()).Union(fingerprint.RetractedPassages(doc.GetSketch()))
	return append(slices.Clone(doc.GetTransfers()), &picketv1.Transfer{To: doc.GetMovedTo(), Passages: passages})
}

// placesOf returns the documents that some sentences have been in since they left one. It leaves out those whose
// files have moved on, since their restrictions have moved too, and may have been lifted since.
func (m *matcher) placesOf(sentences fingerprint.Passages, start *picketv1.StoredDocument) (ids []string) {
	seen := map[string]bool{start.GetId(): true}
	for queue := []*picketv1.StoredDocument{start}; len(queue) > 0; queue = queue[1:] {
		doc := queue[0]
		var next []string
		for _, transfer := range transfersOf(doc) {
			if transfer.GetTo() != "" && sentences.Count(transfer.GetPassages()) > 0 {
				next = append(next, transfer.GetTo())
			}
		}
		switch movedOn := m.stored[doc.GetMovedTo()] != nil; {
		case doc == start:
		case !movedOn:
			ids = append(ids, doc.GetId())
		case !slices.Contains(next, doc.GetMovedTo()):
			next = append(next, doc.GetMovedTo())
		}
		for _, id := range next {
			if !seen[id] && m.stored[id] != nil {
				seen[id], queue = true, append(queue, m.stored[id])
			}
		}
	}
	return ids
}
