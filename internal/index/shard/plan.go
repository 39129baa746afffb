package shard

import "larkmoor.example/picket/internal/index/nearest"

// manyRuns is where sorting runs starts to cost more than it saves a user who sees most rows.
const manyRuns = 1024

// plan returns runs that hold every row of the part that the search may
// return. They are valid until the next call, and must not be changed.
// It also readies allows for the part.
func (q *searcher) plan() []run {
	if q.window.part != nil && q.window.part != q.part || !q.resolveWhere() {
		return nil
	}
	return q.selected(q.reachable(q.part.byViewer))
}

// selected narrows runs to what the search asks for.
func (q *searcher) selected(runs []run) []run {
	if q.within.set {
		runs = q.keep(runs, q.rowsWithin())
	}
	if q.window.part != nil {
		runs = q.keep(runs, []run{q.window.rows})
	}
	if len(q.full) > 0 {
		runs = q.dropFull(runs)
	}
	return q.applyWhere(runs)
}

// reachable returns runs that hold every row with the user as a viewer, other
// than those in walled folders, and those that byViewer leaves out.
func (q *searcher) reachable(byViewer *postings) []run {
	p := q.part
	runs := p.byFolder.appendRuns(q.set.runs[:0], q.open)
	q.lists = byViewer.appendLists(q.lists[:0], &q.principals)
	if q.wide(runs) {
		return q.wholePart()
	}
	for _, list := range q.lists {
		runs = append(runs, list...)
	}
	for _, g := range p.granted {
		if q.principals.has(g.principal) {
			runs = append(runs, g.rows)
		}
	}
	for _, g := range p.moved {
		if q.granted.has(q.view.tree.position(g.folder)) {
			runs = append(runs, g.rows)
		}
	}
	q.set.runs = runs
	q.set.normalize(p.rows())
	return q.set.runs
}

func (q *searcher) wholePart() []run {
	q.set.runs = append(q.set.runs[:0], run{End: uint32(q.part.rows())})
	return q.set.runs
}

// wide reports whether to search the whole part rather than sort out its runs.
func (q *searcher) wide(byFolder []run) bool {
	count, longest := len(byFolder), []run(nil)
	for _, list := range q.lists {
		if count += len(list); len(list) > len(longest) {
			longest = list
		}
	}
	if count < manyRuns {
		return false
	}
	// Lists overlap, so only one of them can be counted on.
	most := q.part.rows() - q.part.rows()/4
	return nearest.CountRows(byFolder) >= most || nearest.CountRows(longest) >= most
}
