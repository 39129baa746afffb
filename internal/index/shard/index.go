package shard

import (
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
)

// An index leads from rules to the rows of one segment. It may lead to rows
// that a rule no longer covers, but misses none that it does.
//
// Most of it is immutable, and is made again from time to time, which moves no
// row. What has been granted or moved since then is appended to three lists,
// beyond the lengths that earlier views hold.
type index struct {
	groups   []access.Group // in the order of their rows
	byFolder *access.FolderMap
	strays   *strays        // may be nil
	byViewer *sets.Postings // documents' own viewers
	hidden   hidden

	bundles   *bundles       // may be nil
	unbundled *sets.Postings // what they leave of byViewer

	granted []grant
	moved   []access.Group
	changed []uint32 // slots whose levels, walls, departures, expiries or retractions have changed
	killed  int
}

type grant struct {
	principal uint64
	rows      sets.Run
}

// backlog counts dead documents for less, since they cost only a search that meets many of them.
func (x *index) backlog() int { return len(x.granted) + len(x.moved) + len(x.changed) + x.killed/8 }

// backlogLimit weighs the 2 ns that an entry costs each search against the 100 ns a document that a new index costs.
func (s *Shard) backlogLimit(seg *segment) int {
	documents := int(seg.Size())
	return min(max(s.tuning.backlog, documents/256), 8+documents/8)
}

// addToBacklog has the index lead to a live slot by all of its present rules. It needs s.mu.
func (s *Shard) addToBacklog(seg *segment, at uint32) {
	slot, rows := &seg.slots[at], seg.RowsOf(at)
	seg.noteChange(at)
	seg.index.moved = append(seg.index.moved, access.Group{Folder: slot.state().folder(), Rows: rows})
	for _, principal := range s.viewers.Get(slot.key) {
		seg.index.granted = append(seg.index.granted, grant{principal, rows})
	}
}

// reindex makes a segment's index from its slots. It needs s.mu.
func (s *Shard) reindex(seg *segment) { seg.index = s.newIndex(seg, s.folders.Tree().Order) }

// newIndex takes no lock. It may be wrong about the slots that change while it runs.
func (s *Shard) newIndex(seg *segment, o *access.Order) index {
	var viewers []sets.Posting
	var pace pace.Pacer
	for i := range seg.Size() {
		pace.Step(1)
		if seg.slots[i].state().is(hasViewers) {
			viewers = sets.AppendPostings(viewers, s.viewers.Get(seg.slots[i].key), seg.RowsOf(i))
		}
	}
	groups, byViewer := groupsOf(seg), sets.PostingsOf(viewers)
	bundles, unbundled := s.bundleViewers(seg, byViewer)
	byFolder := access.NewFolderMap(groups, o)
	return index{
		groups:    groups,
		byFolder:  byFolder,
		strays:    s.straysOf(seg, byFolder),
		byViewer:  byViewer,
		bundles:   bundles,
		unbundled: unbundled,
		hidden:    s.hiddenOf(seg, time.Now().UnixMicro()),
	}
}

// replace puts in x's place an index that was begun when x was as before, and keeps the backlog since then.
func (x *index) replace(next, before index) {
	next.granted = slices.Clone(x.granted[len(before.granted):])
	next.moved = slices.Clone(x.moved[len(before.moved):])
	next.changed = slices.Clone(x.changed[len(before.changed):])
	next.killed = x.killed - before.killed
	*x = next
}

func groupsOf(seg *segment) (groups []access.Group) {
	var pace pace.Pacer
	for i := range seg.Size() {
		pace.Step(1)
		st, last := seg.slots[i].state(), len(groups)-1
		// Dead rows join their neighbours, because a long run is cheaper than two short ones.
		if last >= 0 && (!st.is(live) || st.folder() == groups[last].Folder) {
			groups[last].Rows.End = seg.RowsOf(i).End
		} else {
			groups = append(groups, access.Group{Folder: st.folder(), Rows: seg.RowsOf(i)})
		}
	}
	return groups
}

// scattered reports whether so much has moved that the rows are worth ordering again.
func (seg *segment) scattered() bool {
	const slack = 16
	m, docs := seg.index.byFolder, int(seg.Size())
	strays := m.Groups - m.Folders() // about two for each document that moved
	return strays > slack+docs/12 || m.Breaks()-2*strays > slack+m.Folders()/4 || seg.regranted > slack+docs/2
}
