package check

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// counting makes a search one for a phrase of the memo, with a total and a count for its line.
func counting(total, legal uint32) edit {
	return func(req *request, resp *response) {
		byWords(`"chunk 3"`)(req, resp)
		req.Limit, req.Facets, resp.Total = 1, []string{"line"}, &total
		resp.Facets = []*picketv1.Facet{{Key: "line", Values: []*picketv1.FacetValue{{Value: "legal", Count: legal}}}}
	}
}

func browsing(limit uint32) edit {
	return func(req *request, _ *response) { req.Vector, req.Sort, req.Limit = nil, "line:asc", limit }
}

func correcting(text, typed, meant string) edit {
	return func(req *request, resp *response) {
		byWords(text)(req, resp)
		resp.Corrections = []*picketv1.Correction{{Typed: typed, Words: []string{meant}}}
		for _, r := range resp.Results {
			r.Score = 0.5
		}
	}
}

// putClause gives ana a document with the word that the load's synonyms find, and waits until it is owed.
func (s *script) putClause() {
	d := &picketv1.Document{Id: "terms", Chunks: []*picketv1.Chunk{{Text: history.PhraseFound}}}
	s.permit(add("doc:terms", "viewer", "user:ana"))
	s.versionWrite(history.Put, &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{d}, RequestId: s.id()},
		&picketv1.PutDocumentsResponse{Versions: []uint64{1}})
	s.wait(2 * oldAge)
}

var searchBox = []story{
	{"counts with or without a new document", nil, func(s *script) {
		s.putOther()
		s.search(1, []uint32{3}, counting(1, 1))
		s.search(1, []uint32{3}, counting(2, 2))
	}},
	{"a facet that counts a revoked document", breaks(Counts), func(s *script) {
		s.putOther()
		s.permit(remove("doc:other", "viewer", "user:ana"))
		s.search(1, []uint32{3}, counting(1, 2))
	}},
	{"a total that lacks an old document", breaks(Counts), func(s *script) { s.wait(2 * oldAge); s.search(1, []uint32{3}, counting(0, 1)) }},
	{"a sorted page", nil, func(s *script) { s.putClause(); s.search(1, []uint32{0}, browsing(1)) }},
	{"a sort that lacks an old document", breaks(Sorted), func(s *script) { s.putClause(); s.search(1, []uint32{0}, browsing(2)) }},
	{"a sort that repeats a document", breaks(Sorted), func(s *script) { s.finds(browsing(2)) }},
	{"a correction", nil, func(s *script) { s.search(1, []uint32{3, 0}, correcting("chnuk 3", "chnuk", "chunk")) }},
	{"a correction before a typed word", breaks(TypedFirst), func(s *script) {
		s.search(1, []uint32{0, 3}, correcting("chnuk 3", "chnuk", "chunk"))
	}},
	{"a correction to a revoked word", breaks(Typos), func(s *script) {
		s.putClause()
		s.permit(remove("doc:terms", "viewer", "user:ana"))
		s.search(1, nil, correcting("cluase", "cluase", "clause"))
	}},
	{"a correction that is missing", breaks(Typos), func(s *script) { s.putClause(); s.search(1, nil, byWords("cluase")) }},
	{"a synonym that has been removed", nil, func(s *script) { s.putClause(); s.search(1, nil, byWords(history.RemovedWord)) }},
	{"a synonym that is ignored", breaks(Full, FullInTime), func(s *script) { s.putClause(); s.search(1, nil, byWords(history.AddedPhrase)) }},
}
