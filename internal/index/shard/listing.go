package shard

import (
	"slices"
	"strings"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// No count leaves a shard, since a count can't be rechecked. A shard lists the documents that match, each with one
// chunk that does, and the gateway counts those that pass.

// ReadValues returns a document's values for a key of its metadata, from the label that is stored with one of its chunks.
type ReadValues func(of Hit, key string) []string

// A listed document has one matching row.
type listed struct {
	content.Key
	part      *part
	slot, row uint32
	points    keyword.Points
	sortKey   metadata.SortKey
}

func (d *listed) hit() Hit { return Hit{Key: d.Key, Chunk: d.row - d.part.RowsOf(d.slot).Start} }

// A lister finds the rows that match a request for a listing. Its scorer is nil if the request has no words.
type lister struct {
	wordSearch
	// done says that no more rows are wanted.
	done bool
}

// List answers a request that has a Listing. If it is told that it is no longer wanted, it stops, and its list is of no use.
func (s *Shard) List(req *wire.ShardSearchRequest, turn Turn, read ReadValues) *wire.Listing {
	out := &wire.Listing{}
	var scorer *keyword.Scorer
	if req.Keywords != nil {
		if scorer = keyword.DecodeScorer(req.Keywords.Query); scorer == nil {
			return out
		}
	}
	s.searchSteadily(req, turn, func(q *searcher) { out = q.list(scorer, read) })
	return out
}

func (q *searcher) list(scorer *keyword.Scorer, read ReadValues) *wire.Listing {
	out, l := &wire.Listing{}, &lister{wordSearch: wordSearch{scorer: scorer, proofs: phraseProofs{}}}
	l.searcher, l.postings, l.effort = q, q.wordSearcher(), &inverted.Effort{Yield: l.wantsMore, Wait: q.waitForDisk}
	if scorer != nil && l.givesUp() {
		return out
	}
	var documents []listed
	if limit := max(1, int(q.req.Limit)); q.req.Listing.Order != nil {
		documents = newSorter(l, limit, read).first(out)
	} else if documents = l.some(limit); len(documents) == limit {
		out.More = true
	} else {
		describeValues(out, documents, q.req.Listing.Facets)
	}
	describeDocuments(out, documents)
	return out
}

func (l *lister) wantsMore() bool {
	l.done = l.done || !l.goOn()
	return !l.done
}

// planRows is plan, for the current part.
func (l *lister) planRows() []sets.Run {
	if w, isListed := keyword.WordOf(l.req.Listing.Spelling); isListed && l.withheld == nil {
		return l.planSpelling(&w)
	}
	if l.scorer != nil {
		return l.planWords()
	}
	return l.plan()
}

// visit offers each row of the runs that may match, until the lister is done. Without words, it offers only the first
// of each document. With them, triage is first asked as an inverted.Triage is.
func (l *lister) visit(runs []sets.Run, triage func(slot, row uint32) uint32, offer func(slot, row uint32, points keyword.Points)) {
	if l.scorer != nil {
		l.postings.Triage = func(row uint32) uint32 {
			if l.effort.Spend(askingEffort); l.done {
				return inverted.MaxRows
			}
			return triage(l.part.SlotOf(row), row)
		}
		defer func() { l.postings.Triage = nil }()
		l.searchRuns(runs, 0, func(row uint32, points keyword.Points) keyword.Points {
			if l.effort.Spend(askingEffort); l.done {
				return keyword.PointsFor(1)
			}
			offer(l.part.SlotOf(row), row, points)
			return 0
		})
		return
	}
	for _, run := range runs {
		for slots := l.part.SlotsOf(run); slots.Start < slots.End; slots.Start++ {
			if l.effort.Spend(askingEffort); l.done {
				return
			}
			offer(slots.Start, l.part.RowsOf(slots.Start).Start, 0)
		}
	}
}

// isVisible reports whether the user may see an offered row. Without words, it moves on to the document's
// first row that they may.
func (l *lister) isVisible(d *listed) bool {
	if l.scorer != nil {
		return l.allows(d.row)
	}
	if slot := &l.part.segment.slots[d.slot]; !l.allowsDocument(slot, slot.state()) || !l.wantsDocument(d.slot) {
		return false
	}
	for end := l.part.RowsOf(d.slot).End; d.row < end; d.row++ {
		if l.allows(d.row) {
			return true
		}
	}
	return false
}

func describeDocuments(out *wire.Listing, documents []listed) {
	n := len(documents)
	out.NameEnds, out.Contents, out.Chunks, out.Flags = make([]uint32, n), make([]uint64, n), make([]uint32, n), make([]byte, n)
	var names strings.Builder
	for i := range documents {
		d := &documents[i]
		names.WriteString(d.Doc)
		out.NameEnds[i], out.Contents[i], out.Chunks[i] = uint32(names.Len()), d.ID, d.hit().Chunk
		if d.part.segment.omission(d.slot) != (omission{}) {
			out.Flags[i] |= wire.ListedWithoutValues
		}
	}
	out.Names = names.String()
}

// describeValues adds the documents' values for some keys, or else says that they are too many.
func describeValues(out *wire.Listing, documents []listed, keys []string) {
	if len(keys) == 0 {
		return
	}
	var (
		of      *part
		columns = make([]sets.Span, len(keys))
		places  = map[uint32]uint32{} // by number in the part's dictionary
	)
	for i := range documents {
		if d := &documents[i]; d.part != of {
			of = d.part
			clear(places)
			for j, key := range keys {
				columns[j] = numbersOfKey(of, key)
			}
		}
		for _, number := range of.TermsOf(documents[i].slot) {
			facet := slices.IndexFunc(columns, func(numbers sets.Span) bool { return isAmong(number, numbers) })
			if facet < 0 {
				continue
			}
			place, known := places[number]
			if !known {
				v := of.Dictionary.Values[number]
				place = uint32(len(out.DistinctValues) / wire.DistinctValueWords)
				places[number], out.DistinctValues = place, append(out.DistinctValues, uint64(facet), v.Hi, v.Lo, v.Spelling)
			}
			out.Values = append(out.Values, place)
		}
		out.ValueEnds = append(out.ValueEnds, uint32(len(out.Values)))
		if len(out.DistinctValues) > metadata.MaxFacetedValues*wire.DistinctValueWords {
			out.Values, out.ValueEnds, out.DistinctValues, out.TooManyTexts = nil, nil, nil, true
			return
		}
	}
}

// numbersOfKey returns the numbers that a part's dictionary has for the values of a key.
func numbersOfKey(p *part, key string) sets.Span {
	if column := p.Dictionary.Find(metadata.FieldOf([]byte(key))); column != nil && key != "" {
		return column.Numbers
	}
	return sets.Span{}
}

func isAmong(number uint32, numbers sets.Span) bool {
	return numbers.Start <= number && number < numbers.End
}
