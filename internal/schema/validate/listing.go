package validate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// The stated limits of counts and facets.
const (
	MaxCounted     = 10_000
	MaxFacets      = 10
	MaxFacetValues = 100
	// maxKeyText bounds a key that a search sorts or counts by.
	maxKeyText = 1 << 10
)

// ListsDocuments reports whether a search counts, sorts or browses documents.
func ListsDocuments(req *picketv1.SearchRequest) bool {
	isFiltered := len(req.GetFilter())+len(req.GetWhere()) > 0 || req.GetWithin() != nil
	return req.GetSort() != "" || req.GetCount() || len(req.GetFacets()) > 0 ||
		isFiltered && req.GetText() == "" && len(req.GetVector()) == 0
}

// TakesNoVector reports whether a search asks for something that only words and filters can give.
func TakesNoVector(req *picketv1.SearchRequest) bool {
	return req.GetSort() != "" || req.GetPreferRecent() != nil || ListsDocuments(req) && req.GetText() == ""
}

func checkRecency(req *picketv1.SearchRequest) error {
	if req.PreferRecent != nil && (req.PreferRecent.Key == "" || req.Text == "" || req.Sort != "") {
		return errors.New("prefer_recent needs the key of a date and some text, and doesn't go with sort")
	}
	return checkText("prefer_recent.key", req.PreferRecent.GetKey(), maxKeyText)
}

func checkListing(req *picketv1.SearchRequest) error {
	byVector := req.GetMode() == picketv1.SearchMode_SEARCH_MODE_VECTOR
	wantsMeaning := byVector || req.GetMode() == picketv1.SearchMode_SEARCH_MODE_HYBRID || len(req.GetVector()) > 0 || req.GetMinSimilarity() != 0
	switch {
	case !ListsDocuments(req) && !TakesNoVector(req):
		return nil
	case (req.Count || len(req.Facets) > 0) && (byVector || req.Text == "" && len(req.Vector) > 0):
		return errors.New("count and facets are only for words and filters, since every chunk is somewhat near a vector: " +
			"send text, in a keyword or hybrid search")
	case TakesNoVector(req) && wantsMeaning:
		return errors.New("sort, prefer_recent and a search without text are only for words and filters, " +
			"since every chunk is somewhat near a vector: leave out vector, mode and min_similarity")
	}
	if err := cmp.Or(checkCount("facets", len(req.Facets), MaxFacets), checkText("sort", req.Sort, maxKeyText), checkRecency(req)); err != nil {
		return err
	}
	for i, key := range req.Facets {
		if key == "" || slices.Contains(req.Facets[:i], key) {
			return fmt.Errorf("facets[%d] is %.80q; each must be a different key of metadata", i, key)
		}
		if err := checkText(fmt.Sprintf("facets[%d]", i), key, maxKeyText); err != nil {
			return err
		}
	}
	return nil
}
