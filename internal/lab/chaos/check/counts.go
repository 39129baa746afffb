package check

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// This file judges counts, facets and sorts. A document that changed lately may be indexed or not, so each count must lie
// between that of the documents which are owed, and that of all which are visible. The load's facets have too few values to be cut.

const mostCounted = 10_000

// isListed reports whether the search gives one chunk of each document, in the order of a value or of the ids.
func isListed(req *picketv1.SearchRequest) bool {
	return req.GetSort() != "" || req.GetText() == "" && len(req.GetVector()) == 0
}

// matchingVersions returns those with a matching chunk that is visible at the snapshot, on any page, and says whether each is owed.
func (s *search) matchingVersions() map[*version]bool {
	ofAllPages := *s
	ofAllPages.pages = pages{}
	chunks := ofAllPages.visible()
	if s.words != nil {
		chunks = s.matching(chunks)
	}
	owed, isOwed := s.owed(oldAge), map[*version]bool{}
	for _, c := range chunks {
		isOwed[c.version] = isOwed[c.version] || owed.sees(c.document, c.version, c.position)
	}
	return isOwed
}

// A countRange is the least and the most that a count may be.
type countRange struct{ least, most uint32 }

func (r countRange) with(isOwed bool) countRange {
	if r.most++; isOwed {
		r.least++
	}
	return r
}

func (r countRange) has(count uint32) bool { return r.least <= count && count <= r.most }

// judgeCounts holds a partial answer to the upper bounds alone.
func (s *search) judgeCounts(resp *picketv1.SearchResponse) {
	keys := s.req.GetFacets()
	if !s.req.GetCount() && len(keys) == 0 {
		return
	}
	matching := s.matchingVersions()
	if resp.GetTotal() == mostCounted && resp.GetTotalIsLowerBound() && !resp.GetPartial() {
		s.expect(Counts, s.event, len(matching) > mostCounted, "%v is over the limit with %d documents", s.req, len(matching))
		return
	}
	// The total is counted as a value that every document has.
	type value struct{ key, text string }
	want, got := map[value]countRange{}, map[value]uint32{{}: resp.GetTotal()}
	for v, isOwed := range matching {
		own := map[value]bool{{}: true}
		for _, key := range keys {
			for _, text := range v.valuesOf(key) {
				own[value{key, text}] = true
			}
		}
		for each := range own {
			want[each] = want[each].with(isOwed && !resp.GetPartial())
		}
	}
	for _, facet := range resp.GetFacets() {
		for _, counted := range facet.GetValues() {
			got[value{facet.GetKey(), counted.GetValue()}] = counted.GetCount()
		}
	}
	wrong := slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(got)), func(v value) bool { return want[v].has(got[v]) })
	s.expect(Counts, s.event, len(wrong) == 0 && resp.Total != nil, "%v has the counts %v, and not within %v", s.req, got, want)
}

// compareListed is the order of a sort. It knows the values that the load has: numbers, times and small letters.
func (s *search) compareListed(a, b *version) int {
	key, direction, _ := strings.Cut(s.req.GetSort(), ":")
	placeOf := func(v *version) (class int, number float64, text string) {
		text, has := v.GetMetadata()[key]
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			return 0, number, ""
		}
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return 0, float64(at.Unix()), ""
		}
		if has {
			return 1, 0, text
		}
		return 2, 0, ""
	}
	classA, numberA, textA := placeOf(a)
	classB, numberB, textB := placeOf(b)
	order := cmp.Or(cmp.Compare(numberA, numberB), cmp.Compare(textA, textB))
	if direction == "desc" {
		order = -order
	}
	return cmp.Or(classA-classB, order, cmp.Compare(a.GetId(), b.GetId()))
}

// judgeListed checks that a complete answer is in order, and lacks no owed document that goes before its last, or that it has room for.
func (s *search) judgeListed(results []*picketv1.Result, limit int) {
	if len(s.returned) < len(results) { // a forbidden or repeated result has been reported
		return
	}
	var shown []*version
	for _, r := range results {
		shown = append(shown, s.versions.at(r.GetDocumentId(), s.event.Point.Versions).version)
	}
	var lacking []string
	for v, isOwed := range s.matchingVersions() {
		if isOwed && s.pages.counts[v.shown(0)] == 0 && (len(shown) < limit || s.compareListed(v, shown[limit-1]) < 0) {
			lacking = append(lacking, v.GetId())
		}
	}
	isRepeated := func(v *version) bool { return s.pages.counts[v.shown(0)] > 1 }
	s.expect(Sorted, s.event, slices.IsSortedFunc(shown, s.compareListed) && len(lacking) == 0 && !slices.ContainsFunc(shown, isRepeated),
		"%v is out of order, repeats a document, or lacks %v: %v", s.req, lacking, results)
}
