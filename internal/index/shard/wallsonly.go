package shard

// A walls-only parent passes down its walls and levels, and no grant. A folder that has one is a root of the tree, and
// a search closes it if that parent is closed. A document that has one lies in it, with the flag wallsOnlyParent.

// wallsOnlyChildren are the folders that have one walls-only parent.
type wallsOnlyChildren struct {
	parent   folderID
	children []folderID
}

func (f *folders) setWallsOnlyParent(id, parent folderID) {
	if f.wallsOnly[id] == parent {
		return
	}
	if f.wallsOnly[id] = parent; parent == noFolder {
		delete(f.wallsOnly, id)
	}
	f.wallsOnlyByParent, f.latest = nil, nil
}

// groupWallsOnly returns a list that never changes.
func (f *folders) groupWallsOnly() []wallsOnlyChildren {
	if f.wallsOnlyByParent == nil {
		byParent := map[folderID][]folderID{}
		for id, parent := range f.wallsOnly {
			byParent[parent] = append(byParent[parent], id)
		}
		for parent, children := range byParent {
			f.wallsOnlyByParent = append(f.wallsOnlyByParent, wallsOnlyChildren{parent, children})
		}
	}
	return f.wallsOnlyByParent
}

// wallBelowClosedParents adds to q.walled what lies below a walls-only parent that a wall or a level closes.
// Each pass follows at least one more such link of a chain.
func (q *searcher) wallBelowClosedParents() {
	t := q.view.tree
	for marked := true; marked; {
		marked = false
		for _, link := range t.wallsOnly {
			if at := t.position(link.parent); !q.walled.has(at) && !q.tooHigh.has(at) {
				continue
			}
			for _, child := range link.children {
				if !q.walled.has(t.position(child)) {
					t.mark(&q.walled, child)
					marked = true
				}
			}
		}
		if marked {
			t.inherit(&q.walled, q.walled.usedWords())
		}
	}
}
