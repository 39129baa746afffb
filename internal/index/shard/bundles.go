package shard

import (
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// Rows are ordered by folder, so the documents that name a principal themselves lie all over a segment, and each
// costs a search several cache misses. Bundles hold a second copy of their signs, side by side for each principal.
//
// They take a while to make, so an index keeps those of the index before it until many rules have changed. Like the
// rest of an index, they may lead to rows that a rule no longer covers.
type bundles struct {
	signs     *nearest.Bundle
	runs      *sets.Postings // the rows that were copied for each principal
	positions *sets.Postings // where they are in signs, as one run for each
	left      int            // short runs that there was no room for
}

// shortRun is the length from which a run is quick enough to scan where it is.
const shortRun = 128

// bundleViewers returns bundles for a segment's own viewers, and the rows that those leave out.
// It returns no bundles if the segment is small, or its engine has none.
func (s *Shard) bundleViewers(seg *segment, byViewer *sets.Postings) (*bundles, *sets.Postings) {
	vectors, ok := seg.vectors.(*nearest.Segment)
	if !ok || seg.Rows() < s.tuning.minorRows {
		return nil, byViewer
	}
	if b := seg.bundles.Load(); b != nil {
		rest, short := b.without(byViewer)
		// Runs that have gone since they were copied are as much of a burden as those that have come.
		gone := len(b.runs.Runs) - (len(byViewer.Runs) - len(rest.Runs))
		if short-b.left+max(0, gone) <= 8+len(b.runs.Runs)/16 {
			return b, rest
		}
	}
	b, err := newBundles(vectors, byViewer)
	if err != nil {
		s.log.Warn("cannot copy rows by viewer, so searches will be slower", "error", err)
		return nil, byViewer
	}
	rest, short := b.without(byViewer)
	b.left = short
	seg.bundles.Store(b)
	return b, rest
}

// newBundles copies the short runs of each principal, but no more rows in all than the segment has.
func newBundles(vectors *nearest.Segment, byViewer *sets.Postings) (*bundles, error) {
	var pace pace.Pacer
	copied, runs := make([]sets.Posting, 0, len(byViewer.Runs)), make([]sets.Run, 0, len(byViewer.Runs))
	var positions []sets.Posting
	next := uint32(0)
	for principal, list := range byViewer.All {
		first := next
		for _, r := range list {
			pace.Step(1)
			if rows := r.End - r.Start; rows < shortRun && int(next+rows) <= vectors.Rows() {
				copied, runs = append(copied, sets.Posting{Key: principal, Rows: r}), append(runs, r)
				next += rows
			}
		}
		if next > first {
			positions = append(positions, sets.Posting{Key: principal, Rows: sets.Run{Start: first, End: next}})
		}
	}
	signs, err := vectors.Bundle(runs)
	return &bundles{signs: signs, runs: sets.PostingsOf(copied), positions: sets.PostingsOf(positions)}, err
}

// without returns the runs that are not wholly in their principal's bundle, and counts the short ones.
func (b *bundles) without(byViewer *sets.Postings) (rest *sets.Postings, short int) {
	var pace pace.Pacer
	var entries []sets.Posting
	for principal, list := range byViewer.All {
		copied := b.runs.Get(principal)
		for _, r := range list {
			pace.Step(1)
			for len(copied) > 0 && copied[0].End < r.End {
				copied = copied[1:]
			}
			if len(copied) > 0 && copied[0].Start <= r.Start {
				continue
			}
			entries = append(entries, sets.Posting{Key: principal, Rows: r})
			if r.End-r.Start < shortRun {
				short++
			}
		}
	}
	return sets.PostingsOf(entries), short
}

// scanWithBundles searches the part as searchPart would at first, but reads the rows of the user's own grants and of moved
// folders from their bundles. It reports whether it got through them, and does nothing where they would not help.
func (q *searcher) scanWithBundles(tag uint32, mostRefusals int) (complete bool) {
	p := q.part
	if p.bundles == nil || q.within.set || q.window.part != nil || !q.resolveWhere() {
		return false
	}
	own, moved := &q.bundled[0], &q.bundled[1]
	bundled, most := q.bundled[:1], p.Rows()-p.Rows()/4
	if p.strays == nil {
		q.set.Runs = p.byFolder.AppendRuns(q.set.Runs[:0], q.openFolders())
	} else {
		q.set.Runs, moved.Runs = p.strays.outline.AppendRuns(q.set.Runs[:0], moved.Runs[:0], q.openFolders())
		bundled, moved.Bundle = q.bundled[:], p.strays.signs
	}
	runs := q.set.Runs
	if nearest.CountRows(runs) < most {
		own.Bundle, own.Runs = p.bundles.signs, own.Runs[:0]
		q.lists = p.bundles.positions.AppendLists(q.lists[:0], &q.principals)
		for _, positions := range q.lists {
			own.Runs = append(own.Runs, positions...)
		}
		if nearest.CountRows(own.Runs) > p.Rows()/4 {
			return false
		}
		runs = q.withOwnRules(runs, p.unbundled)
	}
	if nearest.CountRows(runs) >= most {
		runs, bundled = q.wholePart(), nil
	}
	// The filter narrows only the runs. If it leaves few of their rows, most that the bundles offer will be refused.
	if runs = q.selected(runs); len(q.conditions) > 0 && nearest.CountRows(runs) < nearest.CountBundled(bundled)/4 {
		return false
	}
	q.filter.Bundles = bundled
	complete = q.scan(runs, tag, mostRefusals)
	q.filter.Bundles = nil
	return complete
}
