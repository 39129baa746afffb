package mirror

import "larkmoor.example/picket/internal/schema/markset"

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
