package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// A file can be split, merged, archived or copied, so an arrival may have text from several
// documents, and a document's text may be in several arrivals. Sentences show that. Retracted
// ones are no evidence, since the same clause may be in an unrelated document, and nor is boilerplate.
const (
	// A sentence that this many other documents have doesn't show what a file is made from.
	boilerplateDocuments = 2
	// A sentence that unrelatedFiles have or had, none of them by a move, links none.
	unrelatedFiles = 4
	// A sentence that stays in manyFiles links none.
	manyFiles = 16
	// severalSentences is more than most clauses have.
	severalSentences = 4
)

// passageIndex finds files by their sentences. It has only those that are new in some arrival.
type passageIndex struct {
	arrivals map[uint32][]string
	// families has the first ids of a few served documents with the sentence.
	families map[uint32][]string
	// placed has the sentences of the documents that haven't moved on.
	placed map[uint32]bool
	// common is the matcher's.
	common map[uint32]bool
}

func (m *matcher) indexPassages(arrivals []string) passageIndex {
	x := passageIndex{arrivals: map[uint32][]string{}, families: map[uint32][]string{}, placed: map[uint32]bool{}, common: m.common}
	for _, id := range arrivals {
		if isServed(m.stored[id]) && len(m.stored[id].GetSketch()) == 0 {
			continue // release 0.1.0 stored it, and it may well be unchanged
		}
		var had fingerprint.Passages
		if !isVacant(m.stored[id]) { // a file that is back may bring its text from anywhere
			had = m.had(id).all
		}
		for _, hash := range m.files[id].passages {
			if !had.Has(hash) && len(x.arrivals[hash]) < manyFiles {
				x.arrivals[hash] = append(x.arrivals[hash], id)
			}
		}
	}
	for id, doc := range m.stored {
		for _, hash := range m.had(id).kept {
			if x.arrivals[hash] == nil {
				continue
			}
			x.placed[hash] = x.placed[hash] || doc.GetMovedTo() == ""
			known := x.families[hash]
			if isServed(doc) && len(known) <= boilerplateDocuments && !slices.Contains(known, m.firstID(id)) {
				x.families[hash] = append(known, m.firstID(id))
			}
		}
	}
	return x
}

// shared returns, by arrival, the sentences that it has from a document. total leaves out boilerplate.
// An old place answers only for the text that no later one has, or else it would bring back what was lifted there.
func (x passageIndex) shared(
	sample fingerprint.Passages, family string, isOldPlace bool,
) (_ map[string]fingerprint.Passages, total int) {
	byArrival := map[string]fingerprint.Passages{}
	for _, hash := range sample {
		others := len(x.families[hash])
		if slices.Contains(x.families[hash], family) {
			others--
		}
		if x.common[hash] || others >= boilerplateDocuments || len(x.arrivals[hash]) >= manyFiles {
			continue
		}
		if total++; isOldPlace && x.placed[hash] {
			continue
		}
		for _, id := range x.arrivals[hash] {
			byArrival[id] = append(byArrival[id], hash)
		}
	}
	return byArrival, total
}

// matchParts links the arrivals to the documents that they are made from.
func (m *matcher) matchParts() {
	if x := m.indexPassages(m.newTexts()); len(x.arrivals) > 0 {
		for _, id := range slices.Sorted(maps.Keys(m.stored)) {
			m.matchPartsOf(x, m.stored[id], m.gone[id])
			m.matchGrownCopies(x, m.stored[id])
		}
		m.matchAlike(x)
	}
}

// matchPartsOf finds the arrivals that are made from a document, as it is or as it was at its last retraction.
func (m *matcher) matchPartsOf(x passageIndex, doc *picketv1.StoredDocument, gone bool) {
	from := doc.GetId()
	records := [][]byte{doc.GetSketch()}
	if doc.GetHasRetractions() && !slices.Equal(doc.GetRetractedSketch(), doc.GetSketch()) {
		records = append(records, doc.GetRetractedSketch())
	}
	for i, record := range records {
		sample, held := fingerprint.ParsePassages(record), fingerprint.RetractedPassages(record)
		if i == 0 {
			sample = m.had(from).kept
		}
		byArrival, total := x.shared(sample, m.firstID(from), m.hasArrived(doc))
		for _, id := range slices.Sorted(maps.Keys(byArrival)) {
			if id == from {
				continue
			}
			o := overlap{
				shared: len(byArrival[id]), old: total, new: m.files[id].passages.InRangeOf(sample),
				held: len(held), sharedHeld: m.files[id].passages.Count(held), retracted: doc.GetRetracted(),
				twice: m.countedTwice(id, byArrival[id]),
			}
			switch {
			case i == 0 && o.isPart() && m.hasLost(from, byArrival[id], gone):
				m.takePart(from, id)
				for _, part := range m.retractedParts(x, doc) {
					m.takePart(from, part)
				}
			case o.isCopy(), i > 0 && o.isPart() && m.hasLost(from, byArrival[id], gone):
				m.link(from, id, derives)
			case i == 0 && doc.GetHasRetractions() && o.isExcerpt(): // the original may be deleted on a later night
				for _, part := range append(m.retractedParts(x, doc), id) {
					m.link(from, part, derives)
				}
			}
		}
	}
}

// matchGrownCopies holds back the text of a short retracted file from the arrivals that have all of it, as a third of theirs.
func (m *matcher) matchGrownCopies(x passageIndex, doc *picketv1.StoredDocument) {
	if !doc.GetHasRetractions() || m.hasArrived(doc) {
		return
	}
	from := doc.GetId()
	all := m.had(from).all
	byArrival, _ := x.shared(all, m.firstID(from), false)
	for _, id := range slices.Sorted(maps.Keys(byArrival)) {
		if id != from && len(byArrival[id]) == len(all) && 3*len(all) >= len(m.files[id].passages) {
			m.link(from, id, quotes)
		}
	}
}

// retractedParts returns the arrivals that have little but the retracted text of a document that is being split.
func (m *matcher) retractedParts(x passageIndex, doc *picketv1.StoredDocument) (ids []string) {
	retracted := fingerprint.RetractedPassages(doc.GetSketch())
	for _, hash := range retracted {
		for _, id := range x.arrivals[hash] {
			if has := m.files[id].passages; id != doc.GetId() && 3*has.Count(retracted) >= 2*len(has) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// An overlap counts sentences: those of a stored document, those of an arrival, and those that both have.
type overlap struct {
	old, new, shared int
	// twice is how many of shared repeat another. Shares are taken with those, since old and new have them too.
	twice int
	// held counts the document's retracted sentences, which are not in old. The arrival has sharedHeld of them.
	held, sharedHeld int
	// retracted says that the document is wholly retracted, so that its sentences include the clause at fault.
	retracted bool
}

// isPart reports whether the arrival has half of the document, or a third of the arrival is from it.
func (o overlap) isPart() bool {
	return o.isTelling() && (o.hasHalf() || 3*o.shared >= o.new)
}

// hasHalf doesn't take one clause for half of a document just because the rest of that is retracted.
func (o overlap) hasHalf() bool {
	return 2*o.shared >= o.old && (o.shared-o.twice >= severalSentences || 2*(o.shared+o.sharedHeld) >= o.old+o.held)
}

// isCopy asks for more than isPart, since the document still has the text too.
func (o overlap) isCopy() bool {
	return o.isTelling() && 3*o.shared >= 2*o.old && (o.shared-o.twice >= severalSentences || 3*o.shared >= o.new)
}

// isExcerpt reports whether the arrival is a part of a document that still has the text. A wholly
// retracted document takes the arrival out of service, so there a third of the arrival is not enough.
func (o overlap) isExcerpt() bool {
	if o.retracted {
		return o.isPart() && (2*o.shared > o.new || o.hasHalf())
	}
	return o.isPart() && (o.shared-o.twice >= severalSentences || 3*o.shared >= o.new || o.sharedHeld > 0)
}

// isTelling reports whether the two have more in common than one clause.
func (o overlap) isTelling() bool {
	if o.retracted {
		return o.shared-o.twice >= severalSentences || 2*o.shared > o.new
	}
	return o.shared-o.twice >= 2 || 2*o.shared >= o.new
}

// hasLost reports whether most of some sentences have left a document's file.
func (m *matcher) hasLost(id string, sentences fingerprint.Passages, gone bool) bool {
	if m.hasText(id) {
		return 2*m.files[id].passages.Count(sentences) < len(sentences)
	}
	return gone || m.stored[id].GetWithdrawn() || m.isOffDisk(id) || 2*m.dropped[id].Count(sentences) > len(sentences)
}

// matchEarlierCopies finds the files that were moved in two steps: copied before one import, and deleted since.
func (m *matcher) matchEarlierCopies() {
	copies := map[string][]string{}
	for _, f := range m.Files {
		if m.hasText(f.ID) && !isVacant(m.stored[f.ID]) && m.stored[f.ID].GetFirstId() != "" {
			copies[m.firstID(f.ID)] = append(copies[m.firstID(f.ID)], f.ID)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(m.gone)) {
		doc := m.stored[from]
		if m.movedTo[from] != "" || doc.GetMovedTo() != "" {
			continue
		}
		sample := m.had(from).kept
		for _, id := range copies[m.firstID(from)] {
			if 2*m.files[id].passages.Count(sample) >= len(sample) {
				m.move(from, id)
			}
		}
	}
}
