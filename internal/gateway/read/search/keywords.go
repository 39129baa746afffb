package search

import (
	"bytes"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A search by words has one more step than a search by a vector. It asks the shards for samples, weighs its terms by
// them, and then asks for candidates. The samples are rechecked with the candidates, and if that gives other weights,
// it asks again. Each winner is scored again from its sealed text. Package keyword gives the argument for all of this.

// keywords is the part of a query that keyword and hybrid search add.
type keywords struct {
	text  typedText
	terms *keyword.Query
	// synonyms are those that terms has.
	synonyms []keyword.Expansion
	// request has the query, and weights and skimmer are set, once scorer is.
	request  *wire.Keywords
	weights  keyword.Weights
	scorer   *keyword.Scorer
	skimmer  *keyword.Skimmer
	sampling *fanout.Sampling
	// samples are those of the latest recheck, if it has any.
	samples []keyword.Sample
	// unweighed says that the samples never settled, so all the terms weigh the same.
	unweighed bool
	// confirmed has the winners that have been scored from their text.
	confirmed map[*fanout.Candidate]places
	// titlesChanged is what the shards must reach for the candidates that were dropped for their titles.
	// titlesAreLate says that they didn't in time.
	titlesChanged token.Point
	titlesAreLate bool
	// withVector says that the search is by a vector too.
	withVector bool
	// lacksValues says that a field could not be matched with some document's values or title, which are yet to be checked.
	lacksValues bool
}

// places says where the words matched, in a chunk that was shown with this title.
type places struct {
	title           string
	inTitle, inText []keyword.Match
}

// lacksSamples reports whether the weights are not those of all that the user may see, which makes an answer partial.
func (k *keywords) lacksSamples() bool {
	return k != nil && (k.unweighed || k.sampling != nil && !k.sampling.Complete())
}

// parseMode sets the query's mode, and what the mode needs of the text and the vector.
func (s *Service) parseMode(ctx context.Context, req *picketv1.SearchRequest, q *query) (err error) {
	q.mode = s.modeOf(req)
	switch {
	case q.mode == picketv1.SearchMode_SEARCH_MODE_VECTOR && len(req.Vector) == 0 && !s.embeds():
		return refusal.Invalid("this cluster can't embed text: send a vector, or search by keyword")
	case q.mode == picketv1.SearchMode_SEARCH_MODE_VECTOR:
		return s.parseMeaning(ctx, req, q)
	}
	text, err := readText(req.Text, req.Plain)
	if err != nil {
		return err
	}
	if q.thesaurus, err = s.thesauri.of(s.Host.Synonyms()); err != nil {
		return err
	}
	if err := q.parseWords(text, nil, s.minSimilarityOf(q.askedSimilarity)); err != nil {
		return err
	}
	// The built-in embedding is made from the same words, so it would add nothing but its noise.
	if q.mode == picketv1.SearchMode_SEARCH_MODE_HYBRID && (len(req.Vector) > 0 || !s.Space.IsHashed() && text.words != "") {
		err = s.embedForHybrid(ctx, req, q, text.words)
	}
	q.noteVector()
	return err
}

// noteVector tells the keywords whether the query has a vector too. The formula that this chooses is encoded in the query,
// so every score of one answer is by the same one.
func (q *query) noteVector() {
	k := q.keywords
	k.withVector = len(q.vector) > 0
	k.terms.BesideVector = k.withVector && protocol.InForce(wire.RulesProtocol)
	k.request.WantsNearest = q.keepsPlace()
	if k.terms.BesideVector && k.scorer != nil {
		q.useWeights(k.weights)
	}
}

// parseWords gives the query its keywords. They correct a typed query, unless that is nil.
func (q *query) parseWords(text typedText, typed *keyword.Query, minSimilarity float32) error {
	terms, err := text.compile(keyword.Parse)
	if err != nil {
		return err
	}
	if typed != nil {
		terms.MarkCorrections(typed)
	}
	q.keywords = &keywords{
		text: text, terms: terms, synonyms: q.thesaurus.expand(terms, text),
		request:   &wire.Keywords{MinSimilarity: minSimilarity, NeedsCurrentPostings: terms.Condition.Has(keyword.HasPrefix, keyword.HasValue)},
		confirmed: make(map[*fanout.Candidate]places, q.limit),
	}
	if q.keywords.terms.Identifiers() > keyword.MaxIdentifiers {
		return refusal.Invalid("the text has over %d different identifiers, such as claim numbers: search for fewer at a time",
			keyword.MaxIdentifiers)
	}
	if q.keywords.terms.Sampled() == nil {
		q.useWeights(q.keywords.terms.Weigh(nil))
	}
	return nil
}

func (s *Service) modeOf(req *picketv1.SearchRequest) picketv1.SearchMode {
	switch {
	case req.Text == "" || req.Mode == picketv1.SearchMode_SEARCH_MODE_VECTOR:
		return picketv1.SearchMode_SEARCH_MODE_VECTOR
	case req.Mode == picketv1.SearchMode_SEARCH_MODE_KEYWORD || len(req.Vector) == 0 && !s.embeds(), validate.TakesNoVector(req):
		return picketv1.SearchMode_SEARCH_MODE_KEYWORD
	}
	return picketv1.SearchMode_SEARCH_MODE_HYBRID
}

func (q *query) useWeights(weights keyword.Weights) {
	k := q.keywords
	k.weights, k.scorer, k.request.Query = weights, k.terms.Scorer(weights), k.terms.Encode(weights)
	k.skimmer = keyword.NewSkimmer(k.scorer.Query)
}

// needsSamples reports whether the query has terms that are yet to be weighed.
func (q *query) needsSamples() bool { return q.keywords != nil && q.keywords.scorer == nil }

// isSampled reports whether the weights are from samples, and so must be rechecked.
func (k *keywords) isSampled() bool { return k != nil && k.sampling != nil && !k.unweighed }

// recheckSamples draws the samples again, at the snapshot that may be the answer's.
func (s *search) recheckSamples(v *verdict) plan.Faults {
	k := s.keywords
	if !k.isSampled() {
		return 0
	}
	k.sampling.TellWithheld(v.snapshot)
	var settled bool
	if k.samples, settled = k.sampling.Draw(sampleRechecker{k, v.snapshot}); !settled {
		return plan.ShortSamples | plan.StaleWeights
	}
	return plan.StaleWeights.If(!v.hints.Equal(s.hints) || !bytes.Equal(k.terms.Weigh(k.samples), k.weights))
}

// shedSamples returns a shard's refusal, if the samples are not complete for it.
func (k *keywords) shedSamples() error {
	if k.sampling.Complete() {
		return nil
	}
	return k.sampling.Overloaded()
}

// A sampleRechecker is a fanout.Rechecker for one snapshot.
type sampleRechecker struct {
	keywords *keywords
	snap     *gate.Snapshot
}

func (r sampleRechecker) Warm(n int, doc func(i int) string) { r.snap.Warm(n, doc) }

func (r sampleRechecker) Recheck(c *fanout.Candidate) {
	if passage, ok := r.snap.Admit(c.Key, c.Chunk, nil); ok {
		r.keywords.dropIfTitleIsStale(r.snap, c, &passage)
	} else if r.snap.AllowsSome(c.Key) {
		c.DropChunk()
	} else {
		c.DropDocument()
	}
}

// confirmWords scores an opened winner from its sealed text and the title that it is shown with. It reports whether it
// matches with the score that it was ranked by, and whether it matches at all.
func (s *search) confirmWords(c *fanout.Candidate, passage *gate.Passage) (confirmed, matches bool) {
	k := s.keywords
	if k == nil {
		return true, true
	}
	title, text := passage.Words()
	if known, ok := k.confirmed[c]; ok && known.title == title {
		return true, true
	}
	r := keyword.NewReader()
	defer r.Close()
	if k.terms.Condition == nil { // metadata seldom changes a score, but an operator may exclude by it
		k.skimmer.Read(r, title, text)
		confirmed, _ = s.scoreAgain(c, passage, r)
	}
	if !confirmed {
		if confirmed, matches = s.scoreInFull(c, passage, r); !confirmed {
			return false, matches
		}
	}
	inTitle, inText := k.scorer.Matches(r)
	k.confirmed[c] = places{title, inTitle, inText}
	return true, true
}

// scoreInFull is confirmWords from all of a passage. Its shard may have scored it by postings of either format.
func (s *search) scoreInFull(c *fanout.Candidate, passage *gate.Passage, r *keyword.Reader) (confirmed, matches bool) {
	if confirmed, matches = s.scorePassage(c, passage, r); !confirmed {
		r.KeepLabels(true)
		if confirmed, _ = s.scorePassage(c, passage, r); confirmed {
			return true, true
		}
	}
	// A wording that has misled a shard about a prefix changes the score of a chunk that matches by other words.
	misled := s.keywords.terms.Condition.Has(keyword.HasPrefix) && !s.keywords.request.ReadText
	return confirmed, matches && (confirmed || !misled)
}

// scorePassage reads a passage, and scores it with its values and then without them.
func (s *search) scorePassage(c *fanout.Candidate, passage *gate.Passage, r *keyword.Reader) (confirmed, matches bool) {
	readPassage(r, passage)
	if confirmed, matches = s.scoreAgain(c, passage, r); matches && !confirmed {
		r.WithValues(nil) // postings of the last format have none
		confirmed, _ = s.scoreAgain(c, passage, r)
	}
	return confirmed, matches
}

// scoreAgain is confirmWords for the reader's chunk.
func (s *search) scoreAgain(c *fanout.Candidate, passage *gate.Passage, r *keyword.Reader) (confirmed, matches bool) {
	score, matches := s.scoreOf(c, passage, r)
	return matches && score == c.Score, matches
}

// scoreOf returns the score of the reader's chunk, and whether it matches.
func (s *search) scoreOf(c *fanout.Candidate, passage *gate.Passage, r *keyword.Reader) (score float32, matches bool) {
	k := s.keywords
	points, matches := k.scorer.Score(r)
	score = s.aged(points, passage).Score()
	if len(s.vector) > 0 {
		score = k.scorer.Fuse(points, c.Similarity)
		matches = matches || c.Similarity >= k.request.MinSimilarity && k.terms.MatchesIfSimilar(r)
	}
	return score, matches
}

// mayReadText reports whether the shards could confirm phrases and prefixes from text, and don't yet. Their wordings are
// hashes, and one that has misled this search will mislead it wherever the same words stand.
func (k *keywords) mayReadText() bool {
	return !k.request.ReadText && (k.terms.HasPhrases() || k.terms.Condition.Has(keyword.HasPhrase, keyword.HasPrefix))
}

// matchesOf returns where the words stand in a confirmed winner. A search without keywords has no matches.
func (k *keywords) matchesOf(c *fanout.Candidate) (inTitle, inText []*picketv1.Match) {
	if k == nil {
		return nil, nil
	}
	return publicMatches(k.confirmed[c].inTitle), publicMatches(k.confirmed[c].inText)
}

func publicMatches(matches []keyword.Match) []*picketv1.Match {
	if len(matches) == 0 {
		return nil
	}
	values, pointers := make([]picketv1.Match, len(matches)), make([]*picketv1.Match, len(matches))
	for i, m := range matches {
		values[i].Start, values[i].End = uint32(m.Start), uint32(m.End)
		pointers[i] = &values[i]
	}
	return pointers
}
