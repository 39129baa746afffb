package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
)

// within is the part of the corpus that a search has named: some folders with all below them, and some documents.
type within struct {
	set bool // false if the search named nothing, and so wants all
	// folders has positions in the view's tree.
	folders access.Subtrees
	keys    sets.HashSet
	// documents has the content ids of the named documents in the part being searched.
	documents sets.HashSet
}

// markWithin marks the folders that the search names, and those below them.
func (q *searcher) markWithin() {
	selection, w, t := q.req.Selection, &q.within, q.view.tree
	if w.set = len(selection.GetFolders())+len(selection.GetDocuments()) > 0; !w.set {
		return
	}
	w.keys.Reset(q.shard.folderNames.AppendKeys(w.keys.Members[:0], selection.Folders))
	w.folders.Reset(t)
	w.folders.AddWithPrivate(t, slices.Collect(t.WithKeys(&w.keys)))
}

// rowsWithin returns runs, in q.other, that hold every row of the part that the search has named.
func (q *searcher) rowsWithin() []sets.Run {
	p, w := q.part, &q.within
	runs, ids := p.byFolder.AppendRuns(q.other.Runs[:0], w.folders.Spans), w.documents.Members[:0]
	for _, g := range p.moved {
		if w.folders.Has(q.view.tree.Position(g.Folder)) {
			runs = append(runs, g.Rows)
		}
	}
	for _, name := range q.req.Selection.Documents {
		for slot := range p.SlotsNamed(string(name)) {
			runs, ids = append(runs, p.RowsOf(slot)), append(ids, p.ID(slot))
		}
	}
	w.documents.Reset(ids)
	q.other.Runs = runs
	q.other.Normalize(p.Rows())
	return q.other.Runs
}

func (q *searcher) isWithin(slot uint32) bool {
	w := &q.within
	if !w.set || w.documents.Has(q.part.ID(slot)) {
		return true
	}
	st := q.part.segment.slots[slot].state()
	return !st.is(wallsOnlyParent) && w.folders.Has(q.view.tree.Position(st.folder()))
}
