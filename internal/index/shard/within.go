package shard

import (
	"hash/maphash"
	"iter"
	"slices"
)

// within is the part of the corpus that a search has named: some folders with all below them, and some documents.
type within struct {
	set bool // false if the search named nothing, and so wants all
	// folders has positions in the view's tree, and spans lists them.
	folders marks
	spans   []span
	keys    hashSet
	// documents has the content ids of the named documents in the part being searched.
	documents hashSet
}

// markWithin marks the folders that the search names, and those below them.
func (q *searcher) markWithin() {
	selection, w, t := q.req.Selection, &q.within, q.view.tree
	if w.set = len(selection.GetFolders())+len(selection.GetDocuments()) > 0; !w.set {
		return
	}
	w.folders.reset(t.size())
	w.keys.reset(q.shard.folderNames.AppendKeys(w.keys.members[:0], selection.Folders))
	for id := range t.withKeys(&w.keys) {
		t.mark(&w.folders, id)
	}
	t.inherit(&w.folders, w.folders.usedWords())
	w.spans = w.folders.appendSpans(w.spans[:0], nil, nil, 0)
}

// withKeys yields the folders that have some keys. A number that has been freed may be among them, but holds nothing.
func (t *tree) withKeys(keys *hashSet) iter.Seq[folderID] {
	return func(yield func(folderID) bool) {
		for _, key := range keys.members {
			i, found := slices.BinarySearch(t.sortedKeys, key)
			if found && t.key(t.byKey[i]) == key && !yield(t.byKey[i]) {
				return
			}
		}
		for _, id := range t.grafted {
			if keys.has(t.key(id)) && !yield(id) {
				return
			}
		}
	}
}

// rowsWithin returns runs, in q.other, that hold every row of the part that the search has named.
func (q *searcher) rowsWithin() []run {
	p, w := q.part, &q.within
	runs, ids := p.byFolder.appendRuns(q.other.runs[:0], w.spans), w.documents.members[:0]
	for _, g := range p.moved {
		if w.folders.has(q.view.tree.position(g.folder)) {
			runs = append(runs, g.rows)
		}
	}
	for _, name := range q.req.Selection.Documents {
		for slot := range p.slotsNamed(string(name)) {
			runs, ids = append(runs, p.rowsOf(slot)), append(ids, p.id(slot))
		}
	}
	w.documents.reset(ids)
	q.other.runs = runs
	q.other.normalize(p.rows())
	return q.other.runs
}

func (q *searcher) isWithin(slot uint32) bool {
	w := &q.within
	if !w.set || w.documents.has(q.part.id(slot)) {
		return true
	}
	st := q.part.segment.slots[slot].state()
	return !st.is(wallsOnlyParent) && w.folders.has(q.view.tree.position(st.folder()))
}

var nameSeed = maphash.MakeSeed()

// indexNames makes the table that slotsNamed reads.
func (c *catalog) indexNames() {
	var pace pacer
	c.byName = make([]uint32, cellsFor(int(c.size()+c.size()/4)))
	for slot := range c.size() {
		pace.step(2)
		i := home(maphash.String(nameSeed, c.key(slot).Doc), len(c.byName))
		for c.byName[i] != 0 {
			i = (i + 1) & (len(c.byName) - 1)
		}
		c.byName[i] = slot + 1
	}
}

// slotsNamed yields the slots of a document, dead or live.
func (c *catalog) slotsNamed(doc string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		first := home(maphash.String(nameSeed, doc), len(c.byName))
		for i := first; c.byName[i] != 0; i = (i + 1) & (len(c.byName) - 1) {
			if slot := c.byName[i] - 1; c.key(slot).Doc == doc && !yield(slot) {
				return
			}
		}
	}
}
