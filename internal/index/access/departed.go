package access

import (
	"iter"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/index/sets"
)

// A folder's departure cuts off the grants from above for some users only, so it leaves the order alone.

// HasDeparted reports whether the folder has any departure.
func (l Link) HasDeparted() bool { return l&departed != 0 }

// SetDeparted says whether a folder has any departure.
func (f *Folders) SetDeparted(id FolderID, on bool) {
	if f.link(id).HasDeparted() == on {
		return
	}
	if f.departed[id] = true; !on {
		delete(f.departed, id)
	}
	f.departedList, f.Latest = nil, nil
	f.setLink(id, f.link(id).with(departed, on))
}

func (f *Folders) listDeparted() []FolderID {
	if f.departedList == nil {
		f.departedList = slices.Collect(maps.Keys(f.departed))
	}
	return f.departedList
}

// Chain yields a folder and those above it whose grants pass down to it.
func (t *Tree) Chain(folder FolderID) iter.Seq2[FolderID, Link] {
	return func(yield func(FolderID, Link) bool) {
		for range t.Size() { // links that change meanwhile could lead in a circle
			if folder == NoFolder || int(folder) >= t.Size() {
				return
			}
			link := t.Link(folder)
			if !yield(folder, link) || link.IsCut() {
				return
			}
			folder = link.Parent()
		}
	}
}

// Cut makes the set the positions that some grants reach, if none passes into a cut folder from above. No cut folder may have
// one of the grants. It may overwrite cut.
func (s *Subtrees) Cut(t *Tree, grants, cut []FolderID) {
	outside := func(s *Subtrees) func(FolderID) bool {
		return func(folder FolderID) bool { return !s.Has(t.Position(folder)) }
	}
	grants = slices.Clone(grants)
	var open []sets.Span
	var below, closed Subtrees
	for range len(cut) + 1 { // each round goes past the highest of the cut folders
		below.Reset(t)
		below.Add(t, grants)
		cut = slices.DeleteFunc(cut, outside(&below))
		closed.Reset(t)
		closed.Add(t, cut)
		open = sets.AppendDifference(open, below.Spans, closed.Spans)
		if grants = slices.DeleteFunc(grants, outside(&closed)); len(grants) == 0 {
			break
		}
	}
	s.Spans = append(s.Spans[:0], open...)
	s.Normalize(t.Size())
}
