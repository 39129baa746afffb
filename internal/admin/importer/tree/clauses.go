package tree

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/fingerprint"
)

// If a sentence leaves one file and enters another, the two are linked, however little else they share. One that is
// only copied links them too, but passes on little until it leaves. The exception is boilerplate.

// matchClauses links each file to those that its new sentences come from.
func (x *ledger) matchClauses(plan *Plan) {
	for _, to := range slices.Sorted(maps.Keys(x.gained)) {
		moved, copied := map[string]fingerprint.Passages{}, map[string]fingerprint.Passages{}
		own, isTemplated := cutFrom(x.stored[to]), false
		for _, hash := range x.gained[to] {
			w := x.of[hash]
			if len(w.keepers) < manyFiles && !x.common[hash] {
				for _, from := range w.keepers {
					copied[from] = append(copied[from], hash)
				}
			}
			if x.common[hash] || len(w.losers) >= manyFiles && w.takers >= manyFiles {
				isTemplated = isTemplated || len(w.losers) > 0 && len(w.keepers) < manyFiles
				continue
			}
			for _, from := range x.giversOf(hash, own) {
				moved[from] = append(moved[from], hash)
			}
		}
		if isTemplated {
			plan.Templated = append(plan.Templated, to)
		}
		for _, from := range slices.Sorted(maps.Keys(moved)) {
			if x.lost[from].Count(moved[from]) > 0 || x.linksAcrossImports(from, to, moved[from]) {
				x.takeClause(from, to, moved[from])
			}
		}
		for _, from := range slices.Sorted(maps.Keys(copied)) {
			x.copyClause(from, to, copied[from])
		}
	}
}

func (t *Tree) areSeveral(id string, passages fingerprint.Passages) bool {
	return len(passages)-t.countedTwice(id, passages) >= severalSentences
}

// countedTwice returns how many of some passages are the same sentence as another: a file has it as it stands, and as its core.
func (t *Tree) countedTwice(id string, passages fingerprint.Passages) int {
	return countTwice(t.files[id].numbered, passages)
}

func countTwice(numbered, passages fingerprint.Passages) int {
	n := numbered.Count(passages)
	return min(n, len(passages)-n)
}

// giversOf returns the documents that a sentence has left for a file. That is in this import, or else in an earlier
// one, unless it is among what was cut from the file itself.
func (x *ledger) giversOf(hash uint32, cut fingerprint.Passages) (ids []string) {
	w := x.of[hash]
	for _, id := range w.losers {
		if x.tellsWhereItWent(hash, id) {
			ids = append(ids, id)
		}
	}
	if len(w.losers) > 0 || cut.Has(hash) || len(w.keepers) >= manyFiles {
		return ids
	}
	for _, id := range w.cutters {
		alike, strangers := x.others(w.cutters, id, w)
		if alike+strangers < manyFiles && strangers < boilerplateDocuments && x.isKeptOnlyByDrafts(w, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isKeptOnlyByDrafts reports whether a sentence that was cut from a file is nowhere but in drafts of it.
// From any other file it may as well have been copied.
func (x *ledger) isKeptOnlyByDrafts(w *whereabouts, id string) bool {
	return !slices.ContainsFunc(w.keepers, func(keeper string) bool {
		theirs, own := x.had(keeper).all, x.had(id).all
		return isVacant(x.stored[id]) || !x.isAlike(keeper, id) && 2*theirs.Count(own) <= max(len(theirs), len(own))
	})
}

// takeClause links a document to a file that has some sentences which it has lost.
func (m *matcher) takeClause(from, to string, passages fingerprint.Passages) {
	if from == to {
		return
	}
	l := m.link(from, to, left)
	l.passages = l.passages.Union(passages)
	// Retracted sentences don't show that a file is made from another.
	doc, shared := m.stored[from], len(l.passages.Without(fingerprint.RetractedPassages(m.stored[from].GetSketch())))
	if 2*shared > len(m.has(to)) && !doc.GetRetracted() || shared > 0 && shared == len(m.has(to)) {
		m.takePart(from, to)
	}
}

// copyClause links a document to a file that has some of its sentences.
func (x *ledger) copyClause(from, to string, passages fingerprint.Passages) {
	own := slices.DeleteFunc(slices.Clone(passages), func(hash uint32) bool { return !x.isOwn(hash, from) })
	if !x.areSeveral(to, passages) {
		passages = own
	}
	if !x.linksAcrossImports(from, to, passages) {
		return
	}
	l := x.link(from, to, 0)
	l.passages = l.passages.Union(passages)
	// Unrelated files often share a clause, and its retraction from one of them leaves the others alone.
	own = slices.DeleteFunc(own, func(hash uint32) bool { return len(x.of[hash].keepers) > boilerplateDocuments })
	if x.areSeveral(to, own.Among(x.had(from).kept)) {
		l.bond |= quotes
	}
}
