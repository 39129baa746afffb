package tree

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// Releases before 0.2.0 kept only a sample of a deleted file's sentences, and its text is erased. If it was restricted,
// any sentence that is new to the cluster may be one of the others. So it counts as a holder that can't be checked,
// until a person has answered its question.

// suspectSampled links the missing documents of which only a sample is known to the files that gain unknown text.
func (m *matcher) suspectSampled() {
	var givers []string
	for id, doc := range m.stored {
		if doc.GetWithdrawn() && len(doc.GetSketch()) > 0 && traces.NeedsText(doc) && m.isMissing(id) {
			givers = append(givers, id)
		}
	}
	slices.Sort(givers)
	m.readTraces(givers)
	givers = slices.DeleteFunc(givers, func(id string) bool { return !m.tracesOf(id).Sampled }) // a hold has kept its text
	if len(givers) == 0 {
		return
	}
	m.readAccess(givers)
	for _, to := range m.newTexts() {
		unknown := slices.DeleteFunc(m.gainedAt(to), func(t traceset.Trace) bool { return len(m.whereabouts[t].holders) > 0 })
		for _, from := range givers {
			if shared := m.beyondSample(from, unknown); len(shared) > 0 && from != to && m.isRestricted(from, to) {
				l := m.suspect(from, to, quotes|closes, picketv1.Suspicion_REASON_UNCHECKED_FILE, shared...)
				l.count(m.isStricter(from, to))
			}
		}
	}
}

// beyondSample returns those of some traces that a document's sample can't rule out, since it has only the lowest.
func (m *matcher) beyondSample(id string, some traceset.Set) traceset.Set {
	sample := fingerprint.ParsePassages(m.stored[id].GetSketch())
	return some[fingerprint.Passages(lowHalves(some)).InRangeOf(sample):]
}

func lowHalves(s traceset.Set) []uint32 {
	low, _ := s.Split()
	return low
}
