package access

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
)

// A folder is limited if it takes no grants from its parent, or requires a group. One that takes no grants is a root of
// the order, so no grant's span covers it. That is so if its parent is walls-only, or if it has "inherit false". The two
// differ only in that a search within the parent reaches the latter.
//
// No span says whether a limited folder is closed to a user. A search asks that of each row's folder, by walking up its
// links, so that it pays nothing for the limited folders that it never meets. See journal/limits-on-grants.md.

// A Link is a folder's parent of any kind, and flags above that.
type Link uint32

const (
	departed Link = 1 << (28 + iota)
	wallsOnly
	private
	requires

	limitFlags = wallsOnly | private | requires
	linkFlags  = limitFlags | departed
)

// Parent may be NoFolder.
func (l Link) Parent() FolderID { return FolderID(l &^ linkFlags) }

// IsCut reports whether the parent passes down no grants.
func (l Link) IsCut() bool { return l&(wallsOnly|private) != 0 }

// Requires reports whether the folder requires any group.
func (l Link) Requires() bool { return l&requires != 0 }

func (l Link) with(flag Link, on bool) Link {
	if on {
		return l | flag
	}
	return l &^ flag
}

// Link may be newer than the tree, and so lead to a folder that the tree lacks.
func (t *Tree) Link(id FolderID) Link { return Link(atomic.LoadUint32(&t.links[id])) }

func (f *Folders) link(id FolderID) Link { return Link(f.links[id]) }

// Place gives a folder its parent, which may be NoFolder.
func (f *Folders) Place(id, parent FolderID, forWalls bool) {
	f.setLink(id, (f.link(id)&linkFlags|Link(parent)).with(wallsOnly, forWalls))
}

// SetPrivate says whether a folder has "inherit false".
func (f *Folders) SetPrivate(id FolderID, on bool) { f.setLink(id, f.link(id).with(private, on)) }

// SetRequires says whether a folder requires any group.
func (f *Folders) SetRequires(id FolderID, on bool) { f.setLink(id, f.link(id).with(requires, on)) }

func (f *Folders) setLink(id FolderID, link Link) {
	if old := f.link(id); old != link && (old|link)&limitFlags != 0 {
		if f.Limited[id] = true; link&limitFlags == 0 {
			delete(f.Limited, id)
		}
		f.limits, f.Latest = nil, nil
	}
	atomic.StoreUint32(&f.links[id], uint32(link))
	if link.IsCut() {
		f.SetParent(id, NoFolder)
	} else {
		f.SetParent(id, link.Parent())
	}
}

// Limits lists the limited folders of one order. It never changes.
type Limits struct {
	order *Order
	// Widest has those with the most folders below them. A plan leaves out the closed ones, and overlooks any others.
	Widest []FolderID
	// private has those that only don't inherit, in the order of their parents' positions.
	private []privateFolder
}

type privateFolder struct {
	parent uint32 // a position
	id     FolderID
}

// mostWidest take a search about ten microseconds to ask about.
const mostWidest = 64

// listLimits returns nil if no folder is limited.
func (f *Folders) listLimits() *Limits {
	if len(f.Limited) == 0 || f.limits != nil && f.limits.order == f.Order {
		return f.limits
	}
	f.limits = &Limits{order: f.Order}
	byWidth := make([]uint64, 0, len(f.Limited))
	for id := range f.Limited {
		span := f.Order.spanOf(id)
		byWidth = append(byWidth, uint64(span.End-span.Start)<<32|uint64(id))
		if link := f.link(id); link&(private|wallsOnly) == private {
			f.limits.private = append(f.limits.private, privateFolder{f.Order.Position(link.Parent()), id})
		}
	}
	slices.SortFunc(f.limits.private, func(a, b privateFolder) int { return cmp.Compare(a.parent, b.parent) })
	slices.Sort(byWidth)
	for _, packed := range byWidth[max(0, len(byWidth)-mostWidest):] {
		f.limits.Widest = append(f.limits.Widest, FolderID(packed))
	}
	return f.limits
}

// AddWithPrivate is Add, and also takes in the folders below that don't inherit. Each pass reaches one more level of those.
func (s *Subtrees) AddWithPrivate(t *Tree, folders []FolderID) {
	for len(folders) > 0 {
		if s.Add(t, folders); t.Limits == nil {
			return
		}
		folders = nil
		for _, span := range s.Spans {
			rest := t.Limits.private
			rest = rest[sort.Search(len(rest), func(i int) bool { return rest[i].parent >= span.Start }):]
			for ; len(rest) > 0 && rest[0].parent < span.End; rest = rest[1:] {
				if !s.Has(t.Position(rest[0].id)) {
					folders = append(folders, rest[0].id)
				}
			}
		}
	}
}
