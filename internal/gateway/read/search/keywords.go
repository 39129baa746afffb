package search

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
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
	reweighed int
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

// maxReweighs bounds how often a search starts again because its samples have changed under it. After that, all
// its terms weigh the same.
const maxReweighs = 4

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
	if err := q.parseWords(text, s.minSimilarityOf(q.askedSimilarity)); err != nil {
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
	if k.terms.BesideVector && k.scorer != nil {
		q.useWeights(k.weights)
	}
}

func (q *query) parseWords(text typedText, minSimilarity float32) error {
	terms, err := text.compile(keyword.Parse)
	if err != nil {
		return err
	}
	if typed := q.keywords; typed != nil {
		terms.MarkCorrections(typed.terms)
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

// askForSamples leaves out the request's filters, so that they change no score.
func (s *search) askForSamples(ctx context.Context, time int64) { s.sample(ctx, time, nil) }

func (s *search) sample(ctx context.Context, time int64, pilot *wire.ShardSearchRequest) {
	req := &wire.ShardSearchRequest{Principals: s.hints.Principals, Level: uint32(s.hints.Level), Time: time}
	for _, term := range s.keywords.terms.Sampled() {
		req.SampleTerms = append(req.SampleTerms, uint64(term))
	}
	req.Pilot = pilot
	s.keywords.sampling = s.Index.Sample(ctx, s.layout, req, s.keywords.terms.Slice(), s.indexed)
}

// guessAndAsk asks for samples, and for candidates by the weights that they give before any recheck, if all have come. Only
// the shards see those weights: weightsAreStale rechecks the samples before a score can be returned.
func (s *search) guessAndAsk(ctx context.Context, time int64) {
	k, pilot := s.keywords, s.forShards(s.hints, time)
	pilot.Keywords = proto.CloneOf(k.request)
	pilot.Keywords.Query = k.terms.EncodeUnweighed()
	s.sample(ctx, time, pilot)
	samples, settled := k.sampling.Draw(nil)
	if !settled { // the user may see too little of the slice
		k.sampling.TopUp(ctx)
		samples, settled = k.sampling.Draw(nil)
	}
	if settled && k.sampling.Complete() {
		s.useWeights(k.terms.Weigh(samples))
		s.found = k.sampling.Search(ctx, k.request)
	}
}

// weighAndAsk settles the samples, and asks for candidates. It needs the fence to have come.
func (s *search) weighAndAsk(ctx context.Context) error {
	k := s.keywords
	for asks := 1; s.needsSamples(); {
		var samples []keyword.Sample
		var settled, sameHints bool
		var time int64
		err := s.read.At(ctx, func(snap *gate.Snapshot) {
			hints := snap.Hints()
			sameHints, s.hints, time = hints.Equal(s.hints), hints, snap.Token().Time
			samples, settled = k.drawSamples(snap)
		})
		switch {
		case err != nil:
			return err
		case !k.sampling.Complete() && k.sampling.Overloaded() != nil:
			return k.sampling.Overloaded()
		case asks < maxAsks && s.awaitTitles(ctx):
			asks++
			s.askForSamples(ctx, time)
		case settled && sameHints:
			s.useWeights(k.terms.Weigh(samples))
			s.ask(ctx, time)
		case sameHints:
			s.metrics.topUps.Inc()
			k.sampling.TopUp(ctx)
		case asks < maxAsks:
			asks++
			s.askForSamples(ctx, time)
		default:
			s.askUnweighed(ctx, time)
		}
	}
	return nil
}

// weightsAreStale draws the samples again, at the snapshot that may be the answer's.
func (s *search) weightsAreStale(snap *gate.Snapshot, hints mirror.Hints) bool {
	k := s.keywords
	if k == nil || k.sampling == nil || k.unweighed {
		return false
	}
	samples, settled := k.drawSamples(snap)
	k.samples = samples
	return !settled || !hints.Equal(s.hints) || !bytes.Equal(k.terms.Weigh(samples), k.weights)
}

// askUnweighed asks for candidates by weights that depend on no document, and so can't go stale.
func (s *search) askUnweighed(ctx context.Context, time int64) {
	s.useWeights(s.keywords.terms.Weigh(nil))
	s.keywords.unweighed = true
	s.ask(ctx, time)
}

func (s *search) reweigh(ctx context.Context, v *verdict, mayAsk bool) error {
	if !mayAsk || s.keywords.reweighed == maxReweighs {
		s.hints = v.hints
		s.askUnweighed(ctx, v.time())
		return nil
	}
	s.keywords.reweighed++
	s.keywords.scorer = nil
	return s.weighAndAsk(ctx)
}

func (k *keywords) drawSamples(snap *gate.Snapshot) (samples []keyword.Sample, settled bool) {
	k.sampling.TellWithheld(snap)
	return k.sampling.Draw(sampleRechecker{k, snap})
}

// A sampleRechecker is a fanout.Rechecker for one snapshot.
type sampleRechecker struct {
	keywords *keywords
	snap     *gate.Snapshot
}

func (r sampleRechecker) Warm(n int, doc func(i int) string) { r.snap.Warm(n, doc) }

func (r sampleRechecker) Recheck(c *fanout.Candidate) {
	if passage, ok := r.snap.Admit(c.Key, c.Chunk, nil); ok {
		r.keywords.dropIfTitleIsStale(c, &passage)
	} else if r.snap.AllowsSome(c.Key) {
		c.DropChunk()
	} else {
		dropDocument(r.snap, c)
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

// startReadingText has the shards confirm phrases and prefixes from text, and reports whether that is new. Their wordings are
// hashes, and one that has misled this search will mislead it wherever the same words stand.
func (k *keywords) startReadingText() bool {
	wasReading := k.request.ReadText
	k.request.ReadText = k.terms.HasPhrases() || k.terms.Condition.Has(keyword.HasPhrase, keyword.HasPrefix)
	return k.request.ReadText && !wasReading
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
