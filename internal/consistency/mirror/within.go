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

// DocumentParts is the number of parts in which EachIn goes through the documents, so that the mirror never stands still for long.
func (s *Snapshot) DocumentParts() int { return len(s.state.documents.shards) }

// EachIn visits the documents of one part that aren't retracted, once for each of some folders that they lie in, as LiesIn has it.
func (s *Snapshot) EachIn(part int, folders []string, visit func(doc, folder string)) {
	wanted := make(map[id]string, len(folders))
	for _, name := range folders {
		wanted[s.state.folders.find([]byte(name))] = name
	}
	documents := &s.state.documents
	for position := range documents.shards[part].entries {
		i := documents.id(id(part), uint32(position))
		d, _ := documents.row(i)
		for r, depth := &d.rule, 0; r.parent != 0 && depth < maxDepth; depth++ {
			if folder, ok := wanted[id(r.parent)]; ok && !s.state.record(i, d).retracted {
				visit(string(documents.name(i)), folder)
			}
			r, _ = s.state.folders.row(id(r.parent))
		}
	}
}
