package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/text/keyword"
)

// A shard that is behind may have postings of a title that has since been withheld. A gateway that meets such a document
// names it in its next request, and the shard then judges those rows by their text alone. So the answer is the one that
// it will give once it has caught up, and nothing tells whether the query matched the title.

// isToldUntitled reports whether the request says that the title of a row of the current part is withheld.
func (q *searcher) isToldUntitled(row uint32) bool {
	if len(q.req.Untitled) == 0 {
		return false
	}
	_, found := slices.BinarySearch(q.req.Untitled, q.part.ID(q.part.SlotOf(row)))
	return found
}

// readRow lends use a row of the current part, without any withheld title. It does nothing if the row can't be read.
func (q *searcher) readRow(row uint32, use func(*keyword.Reader)) (bytes int) {
	key, chunk := q.part.ChunkAt(row)
	q.shard.source.Prefetch([]Hit{{Key: key, Chunk: chunk}}, q.turn)
	title, text, ok := q.shard.textOf(q.part.segment, row)
	if !ok {
		return 0
	}
	if q.isToldUntitled(row) {
		title = ""
	}
	r := keyword.NewReader()
	defer r.Close()
	r.Read(title, text)
	use(r)
	return len(text)
}

// scoreText scores a row of the current part from its text. One that can't be read doesn't match.
func (w wordSearch) scoreText(row uint32) (points keyword.Points, matches bool) {
	bytes := w.readRow(row, func(r *keyword.Reader) { points, matches = w.scorer.Score(r) })
	w.effort.Spend(readingEffort + 2*bytes)
	return points, matches
}

// withoutTitles corrects the points that collect is given, and keeps back the rows that then have under the least.
func (w wordSearch) withoutTitles(least keyword.Points, collect inverted.Collect) inverted.Collect {
	return func(row uint32, points keyword.Points) keyword.Points {
		matches := true
		if w.isToldUntitled(row) {
			points, matches = w.scoreText(row)
		}
		if matches && points >= least {
			least = collect(row, points)
		}
		return least
	}
}

// dropDrawnByTitle takes the rows that have a term only in a withheld title out of q.drawn.
func (q *searcher) dropDrawnByTitle(term keyword.Term) {
	if len(q.req.Untitled) == 0 || term == keyword.AnyChunk {
		return
	}
	q.drawn = slices.DeleteFunc(q.drawn, func(d inverted.Drawn) bool {
		has := !q.isToldUntitled(d.Row())
		if !has {
			q.readRow(d.Row(), func(r *keyword.Reader) { has = r.Has(term) })
		}
		return !has
	})
}
