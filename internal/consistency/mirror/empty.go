package mirror

// IsEmpty reports whether no document has a version or a permission.
func (m *Mirror) IsEmpty() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.state.documents.rows() == 0
}
