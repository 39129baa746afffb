package access

// A walls-only parent passes down its walls and levels, and no grant. A folder that has one is a root of the tree, and
// a search closes it if that parent is closed. A document that has one lies in it, with the flag wallsOnlyParent.

// wallsOnlyChildren are the folders that have one walls-only parent.
type wallsOnlyChildren struct {
	Parent   FolderID
	Children []FolderID
}

func (f *Folders) SetWallsOnlyParent(id, parent FolderID) {
	if f.WallsOnly[id] == parent {
		return
	}
	if f.WallsOnly[id] = parent; parent == NoFolder {
		delete(f.WallsOnly, id)
	}
	f.wallsOnlyByParent, f.Latest = nil, nil
}

// groupWallsOnly returns a list that never changes.
func (f *Folders) groupWallsOnly() []wallsOnlyChildren {
	if f.wallsOnlyByParent == nil {
		byParent := map[FolderID][]FolderID{}
		for id, parent := range f.WallsOnly {
			byParent[parent] = append(byParent[parent], id)
		}
		for parent, children := range byParent {
			f.wallsOnlyByParent = append(f.wallsOnlyByParent, wallsOnlyChildren{parent, children})
		}
	}
	return f.wallsOnlyByParent
}
