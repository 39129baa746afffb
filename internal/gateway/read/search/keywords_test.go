package search

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/keyword"
)

// answerWords answers a request for samples or for matches from all of a shard's few chunks, forbidden ones too.
func (n fakeShard) answerWords(req *wire.ShardSearchRequest, progress *wire.Progress) ([]byte, error) {
	if len(req.SampleTerms) > 0 && n.refusesSamples && n.number == n.layout.Home("x") {
		return nil, context.DeadlineExceeded
	}
	if n.tamper != nil {
		n.tamper(req)
	}
	resp, r := &wire.ShardSearchResponse{Progress: progress}, keyword.NewReader()
	defer r.Close()
	r.KeepLabels(n.keepsLabels)
	eachChunk := func(do func(doc string, content uint64, chunk uint32)) {
		for _, doc := range slices.Sorted(maps.Keys(n.states[n.indexed])) {
			f := n.states[n.indexed][doc]
			for chunk := uint32(0); int(chunk) < len(f.scores) && n.layout.Home(doc) == n.number; chunk++ {
				if n.isFaithful && !mayOffer(req, f, chunk) {
					continue
				}
				f.read(r, chunk, wire.WithheldLabels(nil).With(req.Withheld...).With(req.Selection.GetWithheld()...))
				do(doc, f.blob.Key().ID, chunk)
			}
		}
	}
	resp.Samples = n.drawSamples(req, r, eachChunk)
	if k := req.Keywords; k != nil {
		eachChunk(func(doc string, content uint64, chunk uint32) {
			scorer := keyword.DecodeScorer(k.Query)
			points, ok := scorer.Score(r)
			c := &wire.Candidate{Document: doc, Content: content, Chunk: chunk, Score: points.Score()}
			if len(req.Vector) > 0 {
				c.Similarity = n.states[n.indexed][doc].scores[chunk]
				c.Score = scorer.Fuse(points, c.Similarity)
				if ok && scorer.HasWordInTextOf(r) {
					n.offerNearest(req, resp, c)
				}
				ok = (ok || c.Similarity >= k.MinSimilarity) && c.Score >= req.Floor
			}
			if ok && (!n.isFaithful || isAskedFor(req, r, c.Score)) && n.wantsChunk(req, doc, chunk) {
				resp.Candidates = append(resp.Candidates, c)
			}
		})
	}
	slices.SortStableFunc(resp.Candidates, func(a, b *wire.Candidate) int { return cmp.Compare(b.Score, a.Score) })
	for i := 0; n.wordsBringText && i < min(len(resp.Candidates), int(req.Passages)); i++ {
		c := resp.Candidates[i]
		c.Passage = n.passageOf(c.Document, c.Content, c.Chunk)
	}
	if req.Listing != nil {
		resp.Listing, resp.Candidates = n.listBest(req, resp.Candidates), nil
	}
	resp.Candidates = resp.Candidates[:n.howMany(req, len(resp.Candidates))]
	if req.Keywords != nil && n.onKeywords != nil {
		n.onKeywords()
	}
	return encode(resp), nil
}

// drawSamples is given a function that puts each chunk in the reader.
func (n fakeShard) drawSamples(
	req *wire.ShardSearchRequest, r *keyword.Reader, eachChunk func(func(doc string, content uint64, chunk uint32)),
) (all *wire.Samples) {
	samples := wire.NewSamplesBuilder(0)
	type drawn struct {
		doc     string
		content uint64
		chunk   uint32
		length  keyword.Length
	}
	lists := make([][]drawn, len(req.SampleTerms))
	eachChunk(func(doc string, content uint64, chunk uint32) {
		for i, term := range req.SampleTerms {
			if keyword.Term(term) == keyword.AnyChunk || r.Has(keyword.Term(term)) {
				lists[i] = append(lists[i], drawn{doc, content, chunk, r.Length()})
			}
		}
	})
	for _, list := range lists {
		slices.SortFunc(list, func(a, b drawn) int { return cmp.Compare(keyword.LotOf(a.doc, a.chunk), keyword.LotOf(b.doc, b.chunk)) })
		for _, d := range list[:n.howMany(req, len(list))] {
			samples.Add(d.doc, d.content, d.chunk, byte(d.length))
		}
		samples.EndList()
		all = samples.Samples()
	}
	return all
}

// mayOffer reports whether a chunk is visible as far as its shard knows, or has been told.
func mayOffer(req *wire.ShardSearchRequest, f file, chunk uint32) bool {
	id := f.blob.Key().ID
	return f.shows(chunk) && !slices.Contains(req.Skip, id) &&
		!slices.ContainsFunc(req.SkipChunks, func(ref *wire.ChunkRef) bool { return ref.Content == id && ref.Chunk == chunk })
}

// isAskedFor holds a match to a search's floor, or to a listing's spelling.
func isAskedFor(req *wire.ShardSearchRequest, r *keyword.Reader, score float32) bool {
	if req.Listing == nil {
		return score >= req.Floor
	}
	return req.Listing.Spelling == "" || r.HasWord(req.Listing.Spelling)
}

// howMany returns the length of a list, of which the shard has so many entries.
func (n fakeShard) howMany(req *wire.ShardSearchRequest, entries int) int {
	if n.isFaithful {
		return min(entries, int(req.Limit))
	}
	return entries
}

func (f file) read(r *keyword.Reader, chunk uint32, told wire.WithheldLabels) {
	withheld := markset.Values{Exact: string(fingerprint.Union(f.withheld, told[f.blob.Key().ID].GetExactValues()))}
	title := f.blob.Title()
	if told[f.blob.Key().ID].GetTitle() {
		title = ""
	}
	r.Read(title, f.blob.Document().Chunks[chunk].Text)
	r.WithValues(r.ReadValues(withheld.OutOf(f.blob.Metadata()), nil))
}

// wantsChunk obeys only a request's filter, and what it says of earlier pages.
func (n fakeShard) wantsChunk(req *wire.ShardSearchRequest, doc string, chunk uint32) bool {
	f, s := n.states[n.indexed][doc], req.Selection
	for i, content := range s.GetShownContents() {
		if content == f.blob.Key().ID && s.ShownChunks[i] == chunk {
			return false
		}
	}
	return wantsDocument(&wire.ShardSearchRequest{Selection: s}, doc, f)
}

// listBest lists each document by the first of its candidates that is not retracted.
func (n fakeShard) listBest(req *wire.ShardSearchRequest, candidates []*wire.Candidate) *wire.Listing {
	l := &wire.Listing{}
	for _, c := range candidates {
		if !slices.Contains(slices.Concat(l.Contents, req.Skip), c.Content) && n.states[n.indexed][c.Document].shows(c.Chunk) {
			addListed(l, c.Document, c.Content, c.Chunk)
		}
	}
	return l
}

// byWords searches for two words, of which the rarer is in the document x.
func byWords(s *script, req *request) *picketv1.SearchResponse {
	req.User, req.Text = "ana", "x y"
	resp, err := s.service.Search(s.t.Context(), req)
	require.NoError(s.t, err)
	return resp
}

func TestWeightsAreThoseOfTheAnswersSnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0, 0)
		alone := byWords(s, &request{}).Results[0].Score
		s.put("y", "a", 1, 0, 0, 0)
		first := byWords(s, &request{Limit: 1})
		require.NotEqual(t, alone, first.Results[0].Score)

		// The revocation comes after the samples, and reaches the mirror before the recheck.
		s.onKeywords = func() {
			next := maps.Clone(s.states[s.latest()])
			f := next["y"]
			f.folder = "secret"
			next["y"] = f
			s.states, s.onKeywords = append(s.states, next), nil
			s.mirrored = s.latest()
		}
		during := byWords(s, &request{})
		require.Len(t, during.Results, 2)
		require.Equal(t, alone, during.Results[0].Score)
		require.Equal(t, alone, byWords(s, &request{PageToken: first.NextPageToken}).Results[0].Score)
	})
}

func TestAnAnswerWhoseSamplesMissedAShardIsPartial(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0)
		require.False(t, byWords(s, &request{}).Partial)
		s.refusesSamples = true
		found := byWords(s, &request{})
		require.Len(t, found.Results, 1)
		require.True(t, found.Partial)
	})
}
