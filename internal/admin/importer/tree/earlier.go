package tree

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/fingerprint"
)

// Text may be copied into its new files before one import, and leave the old file before a later one.
// By then the new files are no arrivals, so the text that a document loses is also sought in the stored ones.

// matchEarlierParts gives a document's restrictions to the served files that keep text which it has lost.
func (m *matcher) matchEarlierParts() {
	lost := m.lostPassages()
	m.matchEarlierCopies()
	if len(lost) == 0 {
		return
	}
	holders := m.findHolders(lost)
	for _, from := range slices.Sorted(maps.Keys(lost)) {
		for _, id := range m.keepers(from, lost[from], holders) {
			if 2*len(lost[from]) > len(m.had(from).kept) || m.gone[from] {
				m.move(from, id)
			} else {
				m.link(from, id, derives|left)
			}
		}
	}
}

// lostPassages returns, by document, the sentences that are no longer in its file, nor in one that it is moving to.
func (m *matcher) lostPassages() map[string]fingerprint.Passages {
	lost := map[string]fingerprint.Passages{}
	for id, doc := range m.stored {
		if !m.isCovered(id) || m.isUnchanged(id) || doc.GetMovedTo() != "" {
			continue
		}
		passages := m.had(id).kept.Without(m.has(id))
		for _, l := range m.linksFrom[id] {
			if l.is(left) {
				passages = passages.Without(m.has(l.To))
			}
		}
		if len(passages) > 0 {
			lost[id] = passages
		}
	}
	return lost
}

// findHolders returns, for each sentence of the documents that have lost some, a few served documents that have it.
func (m *matcher) findHolders(lost map[string]fingerprint.Passages) map[uint32][]string {
	holders := map[uint32][]string{}
	for id := range lost {
		for _, hash := range m.had(id).kept {
			holders[hash] = nil
		}
	}
	for id, doc := range m.stored {
		if isServed(doc) && m.isRenamed(id) {
			id = m.movedTo[id]
		} else if !isServed(doc) || m.gone[id] {
			continue
		}
		for _, hash := range m.passagesOf(id) {
			if known, sought := holders[hash]; sought && len(known) < manyFiles {
				holders[hash] = append(known, id)
			}
		}
	}
	return holders
}

// passagesOf returns all the sentences of a file in this import, and the served ones of any other.
func (m *matcher) passagesOf(id string) fingerprint.Passages {
	if m.hasText(id) {
		return m.files[id].passages
	}
	return m.had(id).kept
}

// keepers returns the documents that are made from another, and mostly from what that one has lost.
func (m *matcher) keepers(from string, lost fingerprint.Passages, holders map[uint32][]string) (ids []string) {
	sample := m.had(from).kept
	shared := map[string]fingerprint.Passages{}
	for _, hash := range sample {
		if m.common[hash] || m.isBoilerplate(holders[hash], from) {
			continue
		}
		for _, id := range holders[hash] {
			shared[id] = append(shared[id], hash)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shared)) {
		has := m.passagesOf(id)
		o := overlap{
			shared: len(shared[id]), old: len(sample), new: has.InRangeOf(sample),
			retracted: m.stored[from].GetRetracted(),
		}
		if !m.hasText(id) {
			o.old = sample.InRangeOf(has)
		}
		if id == from || 2*lost.Count(shared[id]) <= o.shared || !m.isMadeFrom(id, o) {
			continue
		}
		doc, _ := m.readOutside(id) // an unchanged file's numbered sentences aren't noted
		_, numbered := fingerprint.Phrases(doc.GetChunks())
		if o.twice = countTwice(numbered, shared[id]); m.isMadeFrom(id, o) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isMadeFrom is for two files that may always have stood side by side. One clause counts only in a file that began as little else.
func (m *matcher) isMadeFrom(id string, o overlap) bool {
	shared, has := o.shared-o.twice, len(m.passagesOf(id))-o.twice
	beganAsClause := m.isAsFirstLoaded(id) && 2*o.shared > o.new && (shared > 1 || has == 1)
	return o.isCopy() || o.isExcerpt() && shared >= severalSentences || beganAsClause
}

// isAsFirstLoaded reports whether a document has had one version, and its file hasn't changed since.
func (m *matcher) isAsFirstLoaded(id string) bool {
	return m.stored[id].GetVersion() == 1 && (!m.hasText(id) || m.ownLikeness(id) == 1)
}

// isBoilerplate reports whether a sentence's holders are too many to be a document's own copies and parts.
func (t *Tree) isBoilerplate(holders []string, of string) bool {
	families := map[string]bool{}
	for _, id := range holders {
		families[t.firstID(id)] = true
	}
	delete(families, t.firstID(of))
	return len(families) > boilerplateDocuments || len(holders) == manyFiles
}
