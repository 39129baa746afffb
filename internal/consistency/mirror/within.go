package mirror

// maxDepth is more folders than a store lets lie one inside another.
const maxDepth = 1024

// IsBelow reports whether a document lies below one of some folders, at any depth. A walls-only parent doesn't count.
func (s *Snapshot) IsBelow(doc string, folders map[string]bool) bool {
	d, _ := s.state.documents.row(s.state.document(doc))
	return s.isBelow(d, func(folder id) bool { return folders[string(s.state.folders.name(folder))] })
}

func (s *Snapshot) isBelow(d *document, isWanted func(folder id) bool) bool {
	for r, depth := &d.rule, 0; r.parent != 0 && !r.wallsOnly && depth < maxDepth; depth++ {
		if isWanted(id(r.parent)) {
			return true
		}
		r, _ = s.state.folders.row(id(r.parent))
	}
	return false
}

// LiesIn is IsBelow for someone who administers the folders, so a walls-only parent counts.
func (s *Snapshot) LiesIn(doc string, folders map[string]bool) bool {
	d, _ := s.state.documents.row(s.state.document(doc))
	for r, depth := &d.rule, 0; r.parent != 0 && depth < maxDepth; depth++ {
		if folders[string(s.state.folders.name(id(r.parent)))] {
			return true
		}
		r, _ = s.state.folders.row(id(r.parent))
	}
	return false
}

// IsOccupied reports whether a folder is the parent of anything.
func (s *Snapshot) IsOccupied(folder string) bool {
	shard, position := s.state.folders.locate(s.state.folders.find([]byte(folder)))
	return int(position) < len(shard.references) && shard.references[position] > 0
}
