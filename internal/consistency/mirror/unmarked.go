package mirror

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func (r *retractions) noteUnmarked(doc []byte, v *wire.Version) {
	if !keys.LabelUnchecked(string(doc), v) {
		delete(r.unmarked, string(doc))
		return
	}
	if r.unmarked == nil {
		r.unmarked = map[string]struct{}{}
	}
	r.unmarked[string(doc)] = struct{}{}
}

// Unmarked lists the documents with retracted text whose fingerprints are still to be stored, or whose titles
// or metadata are still to be checked.
func (m *Mirror) Unmarked() (docs []string) {
	for i := range m.state.retractions {
		m.mu.RLock()
		some := slices.Collect(maps.Keys(m.state.retractions[i].unmarked))
		m.mu.RUnlock()
		docs = append(docs, some...)
	}
	return docs
}

// IsRetracted reports whether a document may be retracted, wholly or in part. It is a hint, from no snapshot.
func (m *Mirror) IsRetracted(doc string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	d, _ := m.state.documents.row(m.state.document(doc))
	return d.retracted || d.someRetracted
}
