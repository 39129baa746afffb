package mirror

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/markset"
)

// WithErasableValues lists the documents of which some value is known to have retracted text. It is a hint, from no snapshot.
func (m *Mirror) WithErasableValues() (docs []string) {
	for i := range m.state.retractions {
		m.mu.RLock()
		for doc, title := range m.state.retractions[i].Titles {
			if len(markset.OfKind([]byte(title.WithheldValues.Exact), markset.ExactValue)) > 0 {
				docs = append(docs, doc)
			}
		}
		m.mu.RUnlock()
	}
	return docs
}

// LabelsChangedAfter returns the documents whose title or values have been withheld, or may have been, after a revision of the
// version store. The user may not see them all.
func (s *Snapshot) LabelsChangedAfter(revision uint64) (docs []string) {
	if revision >= s.Token.Pair[token.Versions].Revision {
		return nil
	}
	for i := range s.state.retractions {
		r := &s.state.retractions[i]
		if r.ValuesChanged <= revision {
			continue
		}
		for doc, title := range r.Titles {
			if title.ValuesChanged > revision && (title.WithheldValues.All || title.TakesValuesAway()) {
				docs = append(docs, doc)
			}
		}
	}
	return docs
}

// TakesValuesAway reports whether the values have been compared with retracted text, and some may be withheld. A title takes
// those that repeat it along.
func (t Title) TakesValuesAway() bool {
	values := t.WithheldValues
	hasKind := func(kind byte) bool { return len(markset.OfKind([]byte(values.Exact), kind)) > 0 }
	return !values.All &&
		(t.TitleWithheld || values.Phrases || hasKind(markset.ExactValue) || hasKind(markset.DoubtedValue) || hasKind(markset.WithheldKey))
}
