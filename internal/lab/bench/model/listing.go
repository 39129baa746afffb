package model

import (
	"cmp"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// mostCounted is where a count becomes a lower bound, and has no facets.
const mostCounted = 10_000

// SearchBoxSort is the sort of the searches that have one.
const SearchBoxSort = "received:desc"

// SearchBoxFacets are the facets of those that count, and facetValues is every value that they may have.
var (
	SearchBoxFacets = []string{"line", "year"}
	facetValues     = slices.Concat(larkmoor.Lines, larkmoor.Years)
)

// Counts is what the checks need of a total and its facets.
type Counts struct {
	total   int
	isOver  bool
	byValue [32]uint16 // as in facetValues; the last is for any other
}

// CountsOf keeps those of a response.
func CountsOf(resp *picketv1.SearchResponse) Counts {
	c := Counts{total: int(resp.GetTotal()), isOver: resp.GetTotalIsLowerBound()}
	for _, facet := range resp.GetFacets() {
		for _, v := range facet.Values {
			c.add(v.Value, v.Count)
		}
	}
	return c
}

func (c *Counts) add(value string, documents uint32) {
	c.byValue[min(uint(slices.Index(facetValues, value)), uint(len(c.byValue)-1))] += uint16(documents)
}

// A datedDocument has a place in the order of SearchBoxSort.
type datedDocument struct{ received, id string }

func (h *History) dated(doc uint32) datedDocument {
	d := h.World.Doc(doc)
	return datedDocument{d.Received(), larkmoor.DocumentID(doc)}
}

func (d datedDocument) compare(other datedDocument) int {
	return cmp.Or(cmp.Compare(other.received, d.received), cmp.Compare(d.id, other.id))
}

// areInOrder reports whether one result may come just before another. A document that is written during the run may
// have its date withheld, and then goes last.
func (h *History) areInOrder(first, second Hit, sorted bool) bool {
	if !sorted {
		return second.Score <= first.Score
	}
	return h.dated(first.Doc).compare(h.dated(second.Doc)) < 0 || first.Doc != second.Doc && h.document(second.Doc).volatile
}

// A documentList is the documents that exact search has found to match.
type documentList struct {
	Counts
	documents []datedDocument
}

func (l *documentList) admit(d *larkmoor.Doc) {
	l.total++
	l.add(d.Line, 1)
	l.add(d.Year, 1)
	l.documents = append(l.documents, datedDocument{d.Received(), larkmoor.DocumentID(d.ID)})
}

// checkCounts objects unless each count lies between those of the documents that were owed, and of all that are allowed.
func checkCounts(got Counts, owed, allowed *documentList) error {
	switch {
	case got.isOver && got.total == mostCounted && allowed.total > mostCounted:
		return nil
	case got.isOver || got.total < owed.total || got.total > allowed.total:
		return fmt.Errorf("wrong total: %d (a lower bound: %t) for %d to %d", got.total, got.isOver, owed.total, allowed.total)
	}
	for i, count := range got.byValue {
		if count < owed.byValue[i] || count > allowed.byValue[i] {
			return fmt.Errorf("wrong facet: %d for %d to %d", count, owed.byValue[i], allowed.byValue[i])
		}
	}
	return nil
}

// checkNewest objects unless each result is as early in the order as the owed document of its place.
func (h *History) checkNewest(hits []Hit, limit int, owed *documentList) error {
	slices.SortFunc(owed.documents, datedDocument.compare)
	for i, d := range owed.documents[:min(limit, len(owed.documents))] {
		if i >= len(hits) || hits[i].Doc == unknownDoc || h.dated(hits[i].Doc).compare(d) > 0 {
			return fmt.Errorf("%s, received on %s, is missing from place %d", d.id, d.received, i+1)
		}
	}
	return nil
}

// checkListing compares an answer's counts or order with the survey's.
func (s *wordSurvey) checkListing(hits []Hit, quiet bool) error {
	owed := &s.owedDocuments
	if quiet {
		owed = &s.documents
	}
	switch {
	case s.asked.Counted:
		return checkCounts(s.answer.Counts, owed, &s.documents)
	case s.asked.Sorted:
		return s.view.checkNewest(hits, s.answer.Limit, owed)
	}
	return nil
}
