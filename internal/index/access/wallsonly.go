package access

import "cmp"

// A walls-only parent passes down its walls and levels, and no grant. A folder that has one is a root of the tree, and
// a search closes it if that parent is closed. A document that has one lies in it, with the flag wallsOnlyParent.
// What has "inherit false" is treated alike, except that a search within its parent reaches it.

// wallsOnlyChildren are the folders that have one walls-only parent.
type wallsOnlyChildren struct {
	Parent   FolderID
	Children []FolderID
	// Private has those of them that lie within the parent, and only don't inherit.
	Private []FolderID
}

// Place gives a folder its parent, which may be NoFolder.
func (f *Folders) Place(id, parent FolderID, wallsOnly bool) {
	if _, isPrivate := f.private[id]; isPrivate {
		f.private[id], wallsOnly = wallsOnly, true
		f.wallsOnlyByParent, f.Latest = nil, nil
	}
	granting, forWalls := parent, NoFolder
	if wallsOnly {
		granting, forWalls = NoFolder, parent
	}
	f.SetParent(id, granting)
	f.setWallsOnlyParent(id, forWalls)
}

// SetPrivate says whether a folder has "inherit false".
func (f *Folders) SetPrivate(id FolderID, private bool) {
	wallsOnly, wasPrivate := f.private[id]
	if !wasPrivate {
		wallsOnly = f.WallsOnly[id] != NoFolder
	}
	if delete(f.private, id); private {
		f.private[id] = wallsOnly
	}
	f.Place(id, cmp.Or(f.Parent[id], f.WallsOnly[id]), wallsOnly)
}

func (f *Folders) setWallsOnlyParent(id, parent FolderID) {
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
			link := wallsOnlyChildren{Parent: parent, Children: children}
			for _, id := range children {
				if wallsOnly, isPrivate := f.private[id]; isPrivate && !wallsOnly {
					link.Private = append(link.Private, id)
				}
			}
			f.wallsOnlyByParent = append(f.wallsOnlyByParent, link)
		}
	}
	return f.wallsOnlyByParent
}
