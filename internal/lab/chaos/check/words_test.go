package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/text/keyword"
)

// byWords makes a search one by keywords, and gives its results their right scores.
// The weights count the memo, and any others.
func byWords(text string, others ...*picketv1.Document) edit {
	return func(req *request, resp *response) {
		req.Vector, req.Text, req.Mode = nil, text, picketv1.SearchMode_SEARCH_MODE_KEYWORD
		k := ranking{search: &search{req: req}, query: keyword.Parse(text), reader: keyword.NewReader()}
		defer k.reader.Close()
		scorer := k.query.Scorer(k.weigh(memoAnd(others), 0))
		for _, r := range resp.Results {
			r.Score, _, _ = k.score(scorer, &version{Document: memo(r.Version)}, r.Title, int(r.Chunk))
		}
	}
}

func memoAnd(others []*picketv1.Document) (counted []doubt) {
	for _, d := range append(others, memo(1)) {
		counted = append(counted, doubt{{version: &version{Document: d}}})
	}
	return counted
}

// byBoth turns a search into a hybrid one, and gives each result its score.
func byBoth(text string, others ...*picketv1.Document) edit {
	return func(req *request, resp *response) {
		req.Text, req.Mode = text, picketv1.SearchMode_SEARCH_MODE_HYBRID
		k := ranking{search: &search{req: req}, query: keyword.Parse(text), reader: keyword.NewReader()}
		defer k.reader.Close()
		k.query.BesideVector = true
		scorer := k.query.Scorer(k.weigh(memoAnd(others), 0))
		for _, r := range resp.Results {
			k.reader.Read(r.Title, r.Text)
			points, _ := scorer.Score(k.reader)
			r.Score = scorer.Fuse(points, r.Score)
		}
	}
}

// putOther gives ana a second document, which makes 3 a common word.
func (s *script) putOther() *picketv1.Document {
	d := memo(3)
	d.Id = "other"
	s.permit(add("doc:other", "viewer", "user:ana"))
	s.versionWrite(history.Put, &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{d}, RequestId: s.id()},
		&picketv1.PutDocumentsResponse{Versions: []uint64{1}})
	return d
}

// searchOnePerDocument puts three documents, each with a chunk that has both words and a nearer one that has one of them.
// The nearer ones lie so far off the query. Ana gets the chunks of the first two documents that have both words.
func (s *script) searchOnePerDocument(offsets ...float32) {
	var all []*picketv1.Document
	for i, id := range []string{"a", "b", "c"} {
		all = append(all, &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{
			{Text: "flood storm", Vector: []float32{4, float32(4 + i)}}, {Text: "flood cover", Vector: []float32{4, offsets[i]}},
		}})
		s.permit(add("doc:"+id, "viewer", "user:ana"))
	}
	s.versionWrite(history.Put, &picketv1.PutDocumentsRequest{Documents: all, RequestId: s.id()},
		&picketv1.PutDocumentsResponse{Versions: []uint64{1, 1, 1}})
	s.wait(2 * oldAge)
	firstTwo := func(_ *request, resp *response) {
		for _, d := range all[:2] {
			c := d.Chunks[0]
			resp.Results = append(resp.Results,
				&picketv1.Result{DocumentId: d.Id, Version: 1, Snapshot: "token", Score: float32(4 / length(c.Vector)), Text: c.Text})
		}
	}
	s.search(1, nil, capped(1), firstTwo, byBoth("flood storm", all...))
}

var keywords = []story{
	{"the one match", nil, func(s *script) { s.search(1, []uint32{3}, byWords(`"chunk 3"`)) }},
	{"a result without the phrase", breaks(WellFormed), func(s *script) {
		s.search(1, []uint32{3, 4}, byWords(`"chunk 3"`))
	}},
	{"a match by a revoked grant", breaks(Allowed), func(s *script) { s.permit(revoke()); s.finds(byWords("chunks")) }},
	{"a keyword score that something else has moved", breaks(Scores), func(s *script) {
		s.finds(byWords("chunks"), func(_ *request, r *response) { r.Results[0].Score += 0.001 })
	}},
	{"weights with or without a new document", nil, func(s *script) {
		other := s.putOther()
		s.search(1, []uint32{3, 0}, byWords("chunk 3"))
		s.search(1, []uint32{3, 0}, byWords("chunk 3", other))
	}},
	{"weights that count a revoked document", breaks(WordScores), func(s *script) {
		other := s.putOther()
		s.permit(remove("doc:other", "viewer", "user:ana"))
		s.search(1, []uint32{3, 0}, byWords("chunk 3", other))
	}},
	{"weights that leave out an old document", breaks(WordScores), func(s *script) {
		s.putOther()
		s.wait(2 * oldAge)
		s.search(1, []uint32{3, 0}, byWords("chunk 3"))
	}},
	{"the best matches", nil, func(s *script) { s.wait(2 * oldAge); s.search(1, []uint32{3, 0}, byWords("chunk 3")) }},
	{"a better match that is left out", breaks(BestMatches), func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, []uint32{0, 2}, byWords("chunk 3"))
	}},
	{"a tie that is broken the wrong way", breaks(BestMatches), func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, []uint32{3, 2}, byWords("chunk 3"))
	}},
	{"the nearest chunk with a word, in the last place", nil, func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, []uint32{3, 0}, byBoth("chunk 3 4"))
	}},
	{"a first page without that chunk", breaks(BestMatches), func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, []uint32{3, 4}, byBoth("chunk 3 4"))
	}},
	{"that chunk in the best result's full document", nil, func(s *script) { s.searchOnePerDocument(0, 2, 3) }},
	{"that chunk in the second result's full document", breaks(BestMatches), func(s *script) { s.searchOnePerDocument(2, 0, 3) }},
	{"that chunk in another document", breaks(BestMatches), func(s *script) { s.searchOnePerDocument(2, 3, 0) }},
	{"a better match that is left out beside it", breaks(BestMatches), func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, []uint32{4, 0}, byBoth("chunk 3 4"))
	}},
	{"a match that is missing", breaks(Full, FullInTime), func(s *script) {
		s.wait(2 * oldAge)
		s.search(1, nil, byWords(`"chunk 3"`))
	}},
}

// The record alone says that the cluster began on an earlier release, and that still holds once its store has gone back.
func TestOnlyAnUpgradeExcusesTheEarlierHybridFormula(t *testing.T) {
	byEarlierFormula := func(req *request, resp *response) {
		req.Text, req.Mode = "chunk", picketv1.SearchMode_SEARCH_MODE_HYBRID
		word, reader := keyword.Parse(req.Text), keyword.NewReader()
		defer reader.Close()
		scorer := word.Scorer(word.Weigh(nil))
		for _, r := range resp.Results {
			reader.Read(r.Title, r.Text)
			points, _ := scorer.Score(reader)
			r.Score = scorer.Fuse(points, r.Score)
		}
	}
	s := newScript()
	s.event(history.Restart)
	s.p, s.v = 0, 0
	s.permit(firstPermissions()...)
	s.put(1)
	s.finds(byEarlierFormula)
	require.Empty(t, broken(s.check(t, history.Terms{Upgrades: true})))
	require.Equal(t, []Rule{Scores}, broken(s.check(t, history.Terms{})))
}
