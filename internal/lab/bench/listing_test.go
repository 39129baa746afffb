package bench

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// listNaively counts a search's matches, which come best first, and returns them in the order that it asks for.
func listNaively(req *picketv1.SearchRequest, resp *picketv1.SearchResponse, matches []*picketv1.Result) []*picketv1.Result {
	documents := slices.Clone(matches)
	slices.SortStableFunc(documents, func(a, b *picketv1.Result) int {
		return cmp.Or(cmp.Compare(b.Metadata["received"], a.Metadata["received"]), cmp.Compare(a.DocumentId, b.DocumentId))
	})
	documents = slices.CompactFunc(documents, func(a, b *picketv1.Result) bool { return a.DocumentId == b.DocumentId })
	for _, key := range req.Facets {
		facet := &picketv1.Facet{Key: key}
		for _, d := range documents { // the checks add up the counts of equal values
			facet.Values = append(facet.Values, &picketv1.FacetValue{Value: d.Metadata[key], Count: 1})
		}
		resp.Total, resp.Facets = new(uint32(len(documents))), append(resp.Facets, facet)
	}
	if req.Sort != "" {
		return documents
	}
	return matches
}

func TestWrongCountsAndOrdersAreCaught(t *testing.T) {
	t.Parallel()
	const searches = 100
	r, system := typedRun(t)
	r.SearchBox = true
	right := askFirst(t, r, searches)
	require.Empty(t, right.Verdict.Examples)
	require.Greater(t, right.Verdict.Listings, searches/10)

	for want, spoil := range map[string]func(*picketv1.SearchResponse){
		"wrong total":  func(resp *picketv1.SearchResponse) { resp.Total = new(resp.GetTotal() + 1) },
		"wrong facet":  func(resp *picketv1.SearchResponse) { resp.Facets = nil },
		"out of order": func(resp *picketv1.SearchResponse) { slices.Reverse(resp.Results) },
		"received on":  func(resp *picketv1.SearchResponse) { resp.Results = resp.Results[1:] },
	} {
		system.spoil = func(req *picketv1.SearchRequest, resp *picketv1.SearchResponse) {
			if (req.Sort == "") == strings.HasPrefix(want, "wrong") {
				spoil(resp)
			}
		}
		require.Contains(t, strings.Join(askFirst(t, r, searches).Verdict.Examples, "\n"), want)
	}
}
