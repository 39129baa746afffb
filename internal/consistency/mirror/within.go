package mirror

// maxDepth is more folders than a store lets lie one inside another.
const maxDepth = 1024

// IsBelow reports whether a document lies below one of some folders, at any depth. A walls-only parent doesn't count.
func (s *Snapshot) IsBelow(doc string, folders map[string]bool) bool {
	d, _ := s.state.documents.row(s.state.document(doc))
	for r, depth := &d.rule, 0; r.parent != 0 && !r.wallsOnly && depth < maxDepth; depth++ {
		if folders[string(s.state.folders.name(id(r.parent)))] {
			return true
		}
		r, _ = s.state.folders.row(id(r.parent))
	}
	return false
}
