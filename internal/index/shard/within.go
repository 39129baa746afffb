package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/keys"
)

// within is the part of the corpus that a search has named: some folders with all below them, and some documents.
// If its key is confined, it has only what lies in the key's folders.
type within struct {
	set bool // false if the search wants all
	// folders has positions in the view's tree.
	folders access.Subtrees
	keys    sets.HashSet
	// documents has the content ids of the named documents in the part being searched.
	documents sets.HashSet
	// confinement has the positions of the key's folders, if isNarrowed: the search is confined, and names something too.
	confinement access.Subtrees
	isNarrowed  bool
}

// markWithin marks the folders that the search names, and those below them.
func (q *searcher) markWithin() {
	selection, w, confinedTo := q.req.Selection, &q.within, confinementAmong(q.req.Principals)
	isNamed := len(selection.GetFolders())+len(selection.GetDocuments()) > 0
	w.set, w.isNarrowed = isNamed || confinedTo != nil, isNamed && confinedTo != nil
	switch {
	case w.isNarrowed:
		q.markFolders(&w.folders, selection.Folders)
		q.markFolders(&w.confinement, confinedTo)
		outside := sets.AppendDifference(nil, w.folders.Spans, w.confinement.Spans)
		w.folders.Spans = sets.AppendDifference(nil, w.folders.Spans, outside)
		w.folders.Normalize(q.view.tree.Size())
	case isNamed:
		q.markFolders(&w.folders, selection.Folders)
	case w.set:
		q.markFolders(&w.folders, confinedTo)
	}
}

func (q *searcher) markFolders(in *access.Subtrees, names [][]byte) {
	w, t := &q.within, q.view.tree
	w.keys.Reset(q.shard.folderNames.AppendKeys(w.keys.Members[:0], names))
	in.Reset(t)
	in.AddWithPrivate(t, slices.Collect(t.WithKeys(&w.keys)))
}

// confinementAmong returns the folders that a search's key is confined to, or nil.
func confinementAmong(principals [][]byte) (folders [][]byte) {
	for _, name := range principals {
		if len(name) == 0 || name[0] != keys.FolderHint {
			break
		}
		folders = append(folders, name[1:])
	}
	return folders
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
	for _, name := range q.req.Selection.GetDocuments() {
		for slot := range p.SlotsNamed(string(name)) {
			if !w.isNarrowed || q.liesIn(slot, &w.confinement) {
				runs, ids = append(runs, p.RowsOf(slot)), append(ids, p.ID(slot))
			}
		}
	}
	w.documents.Reset(ids)
	q.other.Runs = runs
	q.other.Normalize(p.Rows())
	return q.other.Runs
}

func (q *searcher) isWithin(slot uint32) bool {
	w := &q.within
	return !w.set || w.documents.Has(q.part.ID(slot)) || q.liesIn(slot, &w.folders)
}

func (q *searcher) liesIn(slot uint32, folders *access.Subtrees) bool {
	st := q.part.segment.slots[slot].state()
	return !st.is(wallsOnlyParent) && int(st.folder()) < q.view.tree.Size() && folders.Has(q.view.tree.Position(st.folder()))
}
