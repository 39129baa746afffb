package mirror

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
