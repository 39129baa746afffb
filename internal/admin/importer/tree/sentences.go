package tree

import (
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// A record has only a sample of a long file's sentences. So before files are matched by their sentences, all of them
// are had from the disk, where a file is unchanged, or else from the cluster.

// sentences is those of a stored version. all has the retracted ones too.
type sentences struct{ kept, all fingerprint.Passages }

// readSentences reads the served documents whose files don't tell what they have. It also records the cut that an
// earlier release left out for a deleted file, if a hold has kept the text.
func (m *matcher) readSentences(ctx context.Context, plan *Plan) error {
	var ids []string
	for id, doc := range m.stored {
		if isServed(doc) && !m.isUnchanged(id) && !m.isRenamed(id) && (m.isCovered(id) || m.isSampled(id)) || m.lacksCut(id) {
			ids = append(ids, id)
		}
	}
	docs, err := m.catalog.WholeSketches(ctx, ids)
	for _, doc := range docs {
		id, whole := doc.GetId(), fingerprint.ParsePassages(doc.GetSketch())
		if doc.GetUnread() && m.isSampled(id) {
			m.unread[id] = true
		}
		if stored := m.stored[id]; isServed(stored) {
			m.whole[id] = whole
		} else if doc.GetVersion() == stored.GetVersion() && len(whole) > len(fingerprint.ParsePassages(stored.GetSketch())) {
			cut := &picketv1.Transfer{From: id, Passages: whole}
			stored.Transfers, plan.Transfers = append(stored.Transfers, cut), append(plan.Transfers, cut)
		}
	}
	return err
}

// lacksCut reports whether only a sample is known of a deleted file, which is still gone.
func (m *matcher) lacksCut(id string) bool {
	doc := m.stored[id]
	if isServed(doc) || doc.GetMovedTo() != "" || m.movedTo[id] != "" || m.isUnchanged(id) || !m.isSampled(id) {
		return false
	}
	if doc.GetWithdrawn() {
		return len(cutFrom(doc)) == 0
	}
	// Of a retracted file, an import without new text has recorded the sample as cut.
	return len(cutFrom(doc).Without(m.had(id).all)) == 0 && m.HasLeft(id)
}

// isCovered reports whether the import knows what has become of a document's file.
func (m *matcher) isCovered(id string) bool { return m.hasText(id) || m.gone[id] }

func (m *matcher) isSampled(id string) bool {
	record := m.stored[id].GetSketch()
	return len(record) == 0 || fingerprint.ParsePassages(record).MayBeSample()
}

func (m *matcher) isUnchanged(id string) bool {
	return m.hasText(id) && m.files[id].sketch == sketchOf(m.stored[id])
}

// isRenamed reports whether a document's file has left its place for another, with the same text.
func (m *matcher) isRenamed(id string) bool {
	to := m.movedTo[id]
	return m.hasText(to) && m.files[to].sketch == sketchOf(m.stored[id])
}

// had returns the sentences of a document as it is stored. Of a withdrawn one it knows the sample.
func (m *matcher) had(id string) sentences {
	s, known := m.sentences[id]
	if known {
		return s
	}
	record, whole := m.stored[id].GetSketch(), m.whole[id]
	switch {
	case m.isUnchanged(id):
		whole = m.files[id].passages
	case m.isRenamed(id):
		whole = m.files[m.movedTo[id]].passages
	case m.stored[id].GetRetracted(): // an edit since then has left only a sample in its own sketch
		whole = fingerprint.ParsePassages(m.stored[id].GetRetractedSketch()).Without(cutFrom(m.stored[id]))
	}
	s.kept = whole
	if sample := fingerprint.ParsePassages(record); whole.Count(sample) < len(sample) {
		s.kept = whole.Union(sample)
	}
	s.all = s.kept
	if retracted := fingerprint.RetractedPassages(record); len(retracted) > 0 {
		s.kept = s.kept.Without(retracted).Union(fingerprint.ParsePassages(record))
		s.all = s.kept.Union(retracted)
	}
	m.sentences[id] = s
	return s
}

// has returns the sentences that are at a place once the import is done.
func (m *matcher) has(id string) fingerprint.Passages {
	switch {
	case m.hasText(id):
		return m.files[id].passages
	case m.gone[id] || m.HasLeft(id):
		return nil
	case len(m.dropped[id]) > 0:
		return m.had(id).all.Without(m.dropped[id])
	}
	return m.had(id).all
}

// leaving returns those of some sentences that are neither in a document's file, nor in one that it has become.
func (m *matcher) leaving(id string, passages fingerprint.Passages) fingerprint.Passages {
	passages = passages.Without(m.has(id))
	if to := m.movedTo[id]; to != "" {
		passages = passages.Without(m.has(to))
	}
	return passages
}

// findUnread fills in the plan's Unread and Uncompared. takers is the files that gain text.
func (m *matcher) findUnread(plan *Plan, takers []string) {
	for _, id := range slices.Sorted(maps.Keys(m.unread)) {
		mayHaveGiven := slices.ContainsFunc(takers, func(taker string) bool { return taker != id })
		if mayHaveGiven && (m.isCovered(id) || m.isOffDisk(id) || m.hasChangedOutside(id)) {
			plan.Unread = append(plan.Unread, id)
		} else {
			plan.Uncompared = append(plan.Uncompared, id)
		}
	}
}
