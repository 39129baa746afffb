package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// A shard that is behind may have postings of a title or a value that has since been withheld. A gateway that knows of such
// a document names it in its request, and the shard then judges those rows from their content, without what is withheld. So
// the answer is the one that it will give once it has caught up, and nothing tells whether the query matched the secret.

// toldWithheld returns what the request says is withheld of the document in a row of the current part, or nil.
func (q *searcher) toldWithheld(row uint32) *wire.WithheldLabel {
	if q.withheld == nil {
		return nil
	}
	return q.withheld[q.part.ID(q.part.SlotOf(row))]
}

// rowsToldWithheld returns those of the current part for which that is not nil.
func (q *searcher) rowsToldWithheld() []sets.Run {
	var rows sets.RunSet
	for _, label := range q.withheld {
		for slot := range q.part.SlotsNamed(label.Document) {
			if q.part.ID(slot) == label.Content {
				rows.Runs = append(rows.Runs, q.part.RowsOf(slot))
			}
		}
	}
	rows.Normalize(q.part.Rows())
	return rows.Runs
}

// readRow lends use a row of the current part, without anything withheld. It does nothing if the row can't be read.
func (q *searcher) readRow(row uint32, use func(*keyword.Reader)) (bytes int) {
	if p, ok := q.passages.keptRow(q.part.segment, row); ok {
		return q.shard.lend(p, q.toldWithheld(row), use)
	}
	key, chunk := q.part.ChunkAt(row)
	q.shard.source.Prefetch([]Hit{{Key: key, Chunk: chunk}}, q.turn)
	return q.shard.readRow(q.part.segment, row, q.toldWithheld(row), use)
}

// readRow is the searcher's, for any segment and from content. told may be nil.
func (s *Shard) readRow(seg *segment, row uint32, told *wire.WithheldLabel, use func(*keyword.Reader)) (bytes int) {
	title, text, ok := s.textOf(seg, row)
	values, lists, hasValues := s.source.Metadata(seg.ChunkAt(row))
	if !ok || !hasValues {
		return 0
	}
	values, lists = indexedValues(seg.Catalog, seg.SlotOf(row), values, lists)
	return s.lend(content.Passage{Title: title, Metadata: values, Lists: lists, Body: content.Body{Text: text}}, told, use)
}

func (s *Shard) lend(p content.Passage, told *wire.WithheldLabel, use func(*keyword.Reader)) (bytes int) {
	if told != nil {
		p.Title, p.Metadata, p.Lists = withoutLabel(told, p.Title, p.Metadata, p.Lists)
	}
	r := keyword.NewReader()
	defer r.Close()
	r.KeepLabels(s.wordsFormat() == inverted.Outdated) // a gateway of the last release may score it again
	r.Read(p.Title, p.Text)
	r.WithValues(r.ReadValues(p.Metadata, p.Lists))
	use(r)
	return len(p.Text)
}

func withoutLabel(told *wire.WithheldLabel, title string, values map[string]string, lists metadata.Lists) (string, map[string]string, metadata.Lists) {
	withheld := markset.Values{Exact: string(told.ExactValues), Phrases: told.Phrases, All: told.AllValues}
	if values, lists = withheld.OutOf(values), withheld.OutOfLists(lists); told.Title {
		title, values = "", content.MetadataWithout(title, values)
	}
	return title, values, lists
}

// valuesLeft returns a document's values for a key, without those that a label withholds. It reports false if it can't read them.
func (q *searcher) valuesLeft(slot uint32, told *wire.WithheldLabel, key string) (left []metadata.Value, ok bool) {
	for rows := q.part.RowsOf(slot); rows.Start < rows.End; rows.Start++ {
		if !q.allows(rows.Start) {
			continue
		}
		of, chunk := q.part.ChunkAt(rows.Start)
		q.shard.source.Prefetch([]Hit{{Key: of, Chunk: chunk}}, q.turn)
		title, _, hasText := q.shard.textOf(q.part.segment, rows.Start)
		values, lists, hasValues := q.shard.source.Metadata(of, chunk)
		_, values, lists = withoutLabel(told, title, values, lists)
		for _, text := range metadata.ValuesOf(key, values, lists) {
			left = append(left, metadata.ValueOf([]byte(text)))
		}
		return left, hasText && hasValues
	}
	return nil, false
}

// scoreText scores a row of the current part from its text. One that can't be read doesn't match.
func (w wordSearch) scoreText(row uint32) (points keyword.Points, matches bool) {
	bytes := w.readRow(row, func(r *keyword.Reader) {
		points, matches = w.scorer.Score(r)
		w.proofs.learn(w.scorer.Query, r)
	})
	w.effort.Spend(readingEffort + 2*bytes)
	return points, matches
}

// isWhollyWithheld reports whether a label is in doubt. After a storm of retractions thousands may be, so the rows that have a
// word only in their label are ruled out unread.
func isWhollyWithheld(told *wire.WithheldLabel) bool { return told.Title && told.AllValues }

// withoutWithheld corrects the points that collect is given, and keeps back the rows that then have under the least. It first
// collects those of some runs that the postings may lack (withheld_names.go).
func (w wordSearch) withoutWithheld(x *inverted.Index, runs []sets.Run, least keyword.Points, collect inverted.Collect) inverted.Collect {
	var terms []keyword.Term
	for _, t := range w.scorer.Terms {
		terms = append(terms, t.Term)
	}
	inText := x.AnyInText(terms...)
	offer := func(row uint32, points keyword.Points) {
		matches := true
		switch told := w.toldWithheld(row); {
		case told == nil:
		case isWhollyWithheld(told) && w.scorer.Condition == nil && !inText(row):
			matches = false
		default:
			points, matches = w.scoreText(row)
		}
		if matches && points >= least {
			least = collect(row, points)
		}
	}
	offered := w.rowsWithNames(runs, w.mayMatchByNames)
	for i := 0; i < len(offered) && !w.abandoned; i++ {
		offer(offered[i], 0)
	}
	return func(row uint32, points keyword.Points) keyword.Points {
		if _, wasOffered := slices.BinarySearch(offered, row); !wasOffered {
			offer(row, points)
		}
		return least
	}
}

// dropDrawnByWithheld takes the rows that have a term only in a withheld title or value out of q.drawn.
func (q *searcher) dropDrawnByWithheld(x *inverted.Index, term keyword.Term) {
	if q.withheld == nil || term == keyword.AnyChunk {
		return
	}
	inText := x.AnyInText(term)
	q.drawn = slices.DeleteFunc(q.drawn, func(d inverted.Drawn) bool {
		told := q.toldWithheld(d.Row())
		has := told == nil
		if !has && (!isWhollyWithheld(told) || inText(d.Row())) {
			q.readRow(d.Row(), func(r *keyword.Reader) { has = r.Has(term) })
		}
		return !has
	})
}
