package past

import "slices"

// Topic returns the owner under which an index has the ops that its TopicOf gave a name. No bucket begins so.
func Topic(name string) []byte { return append([]byte{0xff, 0xff}, name...) }

// Narrow returns a log, for one goroutine, whose Page leaves out the changes that are known to edit none of some owners.
// So reading it takes time for their changes, and for those that the index lacks, but not for the rest.
func (x *Index) Narrow(log Log, owners ...[]byte) Log {
	log.guide = &guide{index: x, history: log.History, owners: owners}
	return log
}

type guide struct {
	index   *Index
	history uint64
	owners  [][]byte
	// revisions has, in order, all that edit the owners in (after, through]. It is read one period at a time.
	revisions      []uint64
	after, through uint64
}

// next returns a revision up to which the owners have had no edit since the one given, which it may equal.
// edited says that the revision after it has one.
func (g *guide) next(after uint64) (skipTo uint64, edited bool) {
	if after < g.after || after >= g.through {
		g.read(after)
	}
	if i, _ := slices.BinarySearch(g.revisions, after+1); i < len(g.revisions) {
		return g.revisions[i] - 1, true
	}
	return g.through, false
}

func (g *guide) read(after uint64) {
	g.revisions, g.after, g.through = nil, after, after
	x := g.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if !x.continues(g.history, after) {
		return
	}
	var found []uint64
	within := Span{after, x.covered.Through}
	for i, p := range x.covered.Periods {
		if x.covered.end(i) <= after {
			continue
		}
		within.Last = x.covered.end(i)
		if err := readEdits(x.db, p.prefix(), g.owners, within, func(e Edit) {
			if within.Has(e.Revision) {
				found = append(found, e.Revision)
			}
		}); err != nil {
			x.health.Damaged.Store(true)
			return
		}
		break
	}
	slices.Sort(found)
	g.revisions, g.through = found, within.Last
}
