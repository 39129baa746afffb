package mirror

import (
	"iter"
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

// InDoubt yields the documents whose values have been waiting to be compared since a revision of the version store, or longer.
// The user may not see them all.
func (s *Snapshot) InDoubt(since uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range s.state.retractions {
			r := &s.state.retractions[i]
			for doc := range r.Unmarked {
				if title := r.Titles[doc]; title.WithheldValues.All && title.ValuesChanged <= since && !yield(doc) {
					return
				}
			}
		}
	}
}

// CountChunks returns how many the latest versions of some documents have. It is a hint, from no snapshot.
func (m *Mirror) CountChunks(docs []string) (chunks int) {
	for some := range slices.Chunk(docs, 256) {
		m.mu.RLock()
		for _, doc := range some {
			chunks += int(m.state.recordOf(doc).chunks)
		}
		m.mu.RUnlock()
	}
	return chunks
}

// IsRetracted reports whether a document may be retracted, wholly or in part. It is a hint, from no snapshot.
func (m *Mirror) IsRetracted(doc string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	v := m.state.recordOf(doc)
	return v.retracted || v.someRetracted
}
