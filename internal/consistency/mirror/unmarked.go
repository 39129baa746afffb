package mirror

import (
	"maps"
	"slices"
)

// Unmarked lists the documents with retracted text whose fingerprints are still to be stored, or whose titles
// or metadata are still to be checked.
func (m *Mirror) Unmarked() (docs []string) {
	for i := range m.state.retractions {
		m.mu.RLock()
		some := slices.Collect(maps.Keys(m.state.retractions[i].Unmarked))
		m.mu.RUnlock()
		docs = append(docs, some...)
	}
	return docs
}

// IsRetracted reports whether a document may be retracted, wholly or in part. It is a hint, from no snapshot.
func (m *Mirror) IsRetracted(doc string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	v := m.state.recordOf(doc)
	return v.retracted || v.someRetracted
}
