package shard

import (
	"slices"
	"time"
)

// An index leads from rules to the rows of one segment. It may lead to rows
// that a rule no longer covers, but misses none that it does.
//
// Most of it is immutable, and is made again from time to time, which moves no
// row. What has been granted or moved since then is appended to three lists,
// beyond the lengths that earlier views hold.
type index struct {
	groups   []group // in the order of their rows
	byFolder *folderMap
	byViewer *postings // documents' own viewers
	hidden   hidden

	bundles   *bundles  // may be nil
	unbundled *postings // what they leave of byViewer

	granted []grant
	moved   []group
	changed []uint32 // slots whose levels, walls, expiries or retractions have changed
	killed  int
}

type grant struct {
	principal uint64
	rows      run
}

// backlog counts dead documents for less, since they cost only a search that meets many of them.
func (x *index) backlog() int { return len(x.granted) + len(x.moved) + len(x.changed) + x.killed/8 }

// backlogLimit weighs the 2 ns that an entry costs each search against the 100 ns a document that a new index costs.
func (s *Shard) backlogLimit(seg *segment) int {
	documents := int(seg.size())
	return min(max(s.tuning.backlog, documents/256), 8+documents/8)
}

// addToBacklog has the index lead to a live slot by all of its present rules. It needs s.mu.
func (s *Shard) addToBacklog(seg *segment, at uint32) {
	slot, rows := &seg.slots[at], seg.rowsOf(at)
	seg.noteChange(at)
	seg.index.moved = append(seg.index.moved, group{slot.state().folder(), rows})
	for _, principal := range s.viewers.get(slot.key) {
		seg.index.granted = append(seg.index.granted, grant{principal, rows})
	}
}

// reindex makes a segment's index from its slots. It needs s.mu.
func (s *Shard) reindex(seg *segment) { seg.index = s.newIndex(seg, s.folders.tree().order) }

// newIndex takes no lock. It may be wrong about the slots that change while it runs.
func (s *Shard) newIndex(seg *segment, o *order) index {
	var viewers []posting
	var pace pacer
	for i := range seg.size() {
		pace.step(1)
		if seg.slots[i].state().is(hasViewers) {
			viewers = appendPostings(viewers, s.viewers.get(seg.slots[i].key), seg.rowsOf(i))
		}
	}
	groups, byViewer := groupsOf(seg), postingsOf(viewers)
	bundles, unbundled := s.bundleViewers(seg, byViewer)
	return index{
		groups:    groups,
		byFolder:  newFolderMap(groups, o),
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

func groupsOf(seg *segment) (groups []group) {
	var pace pacer
	for i := range seg.size() {
		pace.step(1)
		st, last := seg.slots[i].state(), len(groups)-1
		// Dead rows join their neighbours, because a long run is cheaper than two short ones.
		if last >= 0 && (!st.is(live) || st.folder() == groups[last].folder) {
			groups[last].rows.End = seg.rowsOf(i).End
		} else {
			groups = append(groups, group{st.folder(), seg.rowsOf(i)})
		}
	}
	return groups
}

// scattered reports whether so much has moved that the rows are worth ordering again.
func (seg *segment) scattered() bool {
	const slack = 16
	m, docs := seg.index.byFolder, int(seg.size())
	strays := m.groups - m.folders() // about two for each document that moved
	return strays > slack+docs/12 || m.breaks()-2*strays > slack+m.folders()/4 || seg.regranted > slack+docs/2
}
