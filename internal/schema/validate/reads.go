package validate

import (
	"cmp"
	"errors"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Search checks a request. Its tokens are checked where they are decoded.
func Search(req *picketv1.SearchRequest) error {
	switch {
	case req.GetText() == "" && len(req.GetVector()) == 0 && !ListsDocuments(req):
		return invalid(errors.New("set text, vector or both, or else a filter or sort to browse by"))
	case req.GetLimit() > MaxLimit:
		return invalid(fmt.Errorf("limit is %d; it runs from 1 to %d", req.GetLimit(), MaxLimit))
	}
	return invalid(
		checkKnown(req),
		checkID("user", req.GetUser()),
		checkText("text", req.GetText(), MaxQueryText),
		checkVector(req.GetVector()),
		checkMode(req),
		checkListing(req),
		checkCount("at_least", len(req.GetAtLeast()), MaxTokens),
		checkCount("filter", len(req.GetFilter()), MaxFilterPairs),
		checkPairs("filter", req.GetFilter()),
		checkWithin(req.GetWithin()),
		checkResultOptions(req),
	)
}

func checkMode(req *picketv1.SearchRequest) error {
	mode, similarity := req.GetMode(), req.GetMinSimilarity()
	byVector := mode == picketv1.SearchMode_SEARCH_MODE_VECTOR || req.GetText() == ""
	switch {
	case picketv1.SearchMode_name[int32(mode)] == "":
		return fmt.Errorf("mode is %d; it may be SEARCH_MODE_KEYWORD, SEARCH_MODE_VECTOR or SEARCH_MODE_HYBRID", mode)
	case req.GetText() == "" && (mode == picketv1.SearchMode_SEARCH_MODE_KEYWORD || mode == picketv1.SearchMode_SEARCH_MODE_HYBRID):
		return fmt.Errorf("%s needs text", mode)
	case !(similarity >= 0 && similarity <= 1):
		return fmt.Errorf("min_similarity is %v; it runs from 0 to 1", similarity)
	case similarity > 0 && (byVector || mode == picketv1.SearchMode_SEARCH_MODE_KEYWORD):
		return errors.New("min_similarity is only for hybrid search")
	}
	return nil
}

// GetDocument checks a request.
func GetDocument(req *picketv1.GetDocumentRequest) error {
	return invalid(
		checkKnown(req),
		checkID("user", req.GetUser()),
		checkID("document_id", req.GetDocumentId()),
		checkCount("at_least", len(req.GetAtLeast()), MaxTokens),
	)
}

// Check checks a request.
func Check(req *picketv1.CheckRequest) error {
	if err := checkCount("citations", len(req.GetCitations()), MaxLimit); err != nil {
		return invalid(err)
	}
	for i, c := range req.GetCitations() {
		if err := cmp.Or(checkKnown(c), checkID("document_id", c.GetDocumentId())); err != nil {
			return invalid(fmt.Errorf("citations[%d]: %w", i, err))
		}
	}
	return invalid(
		checkKnown(req),
		checkID("user", req.GetUser()),
		checkCount("at_least", len(req.GetAtLeast()), MaxTokens),
	)
}

// FetchDocuments checks a request.
func FetchDocuments(req *picketv1.FetchDocumentsRequest) error {
	return invalid(checkKnown(req), checkDocumentIDs(req.GetDocumentIds()))
}

func checkCount(field string, count, limit int) error {
	if count > limit {
		return fmt.Errorf("%s has %d items; the limit is %d", field, count, limit)
	}
	return nil
}
