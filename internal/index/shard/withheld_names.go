package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
)

// Only so many words of a document's names are indexed, so a name that is withheld leaves room for another. A stale shard has no
// posting of that other name, and whether a search found it would tell how long the withheld one was. So if a name that is left
// to a document which the request names may matter, each of its rows is read, whatever the postings say.

// rowsWithNames returns those rows of the current part that lie in some runs. mayMatter is given a chunk with only the metadata.
func (q *searcher) rowsWithNames(runs []sets.Run, mayMatter func(*keyword.Reader) bool) (rows []uint32) {
	for _, told := range q.rowsToldWithheld() {
		slot, matters := noSlot, false
		for row := told.Start; row < told.End; row++ {
			if runs = nearest.SkipTo(runs, row); len(runs) == 0 || row < runs[0].Start || q.toldWithheld(row).AllValues || !q.allows(row) {
				continue
			}
			if q.part.SlotOf(row) != slot {
				slot, matters = q.part.SlotOf(row), false
				q.readRow(row, func(r *keyword.Reader) {
					r.KeepOnlyValues()
					matters = mayMatter(r)
				})
			}
			if matters {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// mayMatchByNames is true of any names if the query has operators, whose terms don't say all that it looks for.
func (w wordSearch) mayMatchByNames(r *keyword.Reader) bool {
	return r.HasNames() && (w.scorer.Condition != nil || w.scorer.HasAnyTerm(r))
}

// drawByNames adds to each term's sample the rows that have the term in such a name.
func (q *searcher) drawByNames(lowest [][]drawn, x *inverted.Index, runs []sets.Run) {
	hasAny := func(r *keyword.Reader) bool {
		return r.HasNames() && slices.ContainsFunc(q.req.SampleTerms, func(term uint64) bool { return r.Has(keyword.Term(term)) })
	}
	for _, row := range q.rowsWithNames(runs, hasAny) {
		key, chunk := q.part.ChunkAt(row)
		d := drawn{lot: keyword.LotOf(key.Doc, chunk), key: key, chunk: chunk, length: x.Length(row)}
		q.readRow(row, func(r *keyword.Reader) {
			r.KeepOnlyValues()
			for i, term := range q.req.SampleTerms {
				if at, known := slices.BinarySearchFunc(lowest[i], d.lot, drawn.compare); !known && r.Has(keyword.Term(term)) {
					lowest[i] = slices.Insert(lowest[i], at, d)
					lowest[i] = lowest[i][:min(len(lowest[i]), int(q.req.Limit))]
				}
			}
		})
	}
}
