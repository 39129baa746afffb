package shard

// plan returns runs that hold every row of the part that the search may
// return. They are valid until the next call.
func (q *searcher) plan() []run {
	p, set := q.part, &q.set
	for _, pair := range q.req.Filter {
		if len(p.byPair.get(pair)) == 0 {
			return nil
		}
	}
	set.runs = p.byFolder.appendRuns(set.runs[:0], q.open)
	if rows := p.rows(); countRows(set.runs) >= rows-rows/4 {
		set.runs = append(set.runs[:0], run{End: uint32(rows)})
	} else {
		q.addOwnGrants()
		q.addBacklog()
		set.normalize(rows)
	}
	for _, pair := range q.req.Filter {
		set.intersect(p.byPair.get(pair))
	}
	return set.runs
}

func (q *searcher) addOwnGrants() {
	q.lists = q.part.byViewer.appendLists(q.lists[:0], &q.principals)
	for _, runs := range q.lists {
		q.set.runs = append(q.set.runs, runs...)
	}
}

func (q *searcher) addBacklog() {
	for _, g := range q.part.granted {
		if q.principals.has(g.principal) {
			q.set.runs = append(q.set.runs, g.rows)
		}
	}
	for _, g := range q.part.moved {
		if q.granted.has(q.view.tree.subtree[g.folder].start) {
			q.set.runs = append(q.set.runs, g.rows)
		}
	}
}
