package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A word that matches nothing that the user may see is taken for a typo. A dictionary of the index would have forbidden
// words, so there is none. The gateway makes every word that is one slip away, and asks the shards for a sample of each.
// Only chunks that pass the recheck speak for a word, and they must pass again at the snapshot of the corrected answer.
//
// The search is first answered as it was typed. Nearly always its samples or its results have each word, and that is all.

const (
	// maxCorrectionAttempts bounds how often a correction is made, when the chunks that it rests on keep changing.
	maxCorrectionAttempts = 3
	// readTerms is how many of a typo's commonest neighbours have their spelling looked for, each in so many readChunks.
	readTerms, readChunks = 8, 4
	// maxProbes bounds the spellings that those lack and that the shards are asked for, since each takes a round.
	maxProbes = 8
)

// errUnsurveyed means that some shard could not say which words the user may see.
var errUnsurveyed = errors.New("part of the index could not be surveyed")

// A survey is the samples of some terms in all that the user may see, at one snapshot.
type survey struct {
	fanout.Survey
	snapshot *gate.Snapshot
	// These have the terms that any chunk has.
	samples map[keyword.Term]keyword.Sample
	chunks  map[keyword.Term][]witness
}

// A witness is a chunk that has spoken for a word.
type witness struct {
	*fanout.Candidate
	passage gate.Passage
}

// answerCorrected is answer, with the text's typos corrected.
func (s *search) answerCorrected(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	asTyped, err := s.answer(ctx, req)
	for asks := 1; err == nil && asks < maxAsks && s.hasStaleSynonyms(); asks++ {
		if s, err = s.withLatestSynonyms(); err == nil {
			asTyped, err = s.answer(ctx, req)
		}
	}
	if err == nil && s.keywords != nil && len(s.page.Corrections) > 0 {
		return s.answerLaterPage(ctx, req, asTyped)
	}
	if err != nil || req.Plain || s.keywords == nil || asTyped.Partial {
		return asTyped, err
	}
	suspects := s.keywords.suspects(s.keywords.text.words, asTyped.Results)
	for attempt := 0; len(suspects) > 0 && attempt < maxCorrectionAttempts; attempt++ {
		visible, err := s.findCorrections(ctx, suspects)
		s.watch.end(stepTypos)
		if errors.Is(err, errUnsurveyed) {
			break
		}
		if err != nil {
			return nil, err
		}
		if len(visible.corrections) == 0 {
			return asTyped, nil
		}
		resp, lostWitness, err := s.answerWith(ctx, req, visible)
		if err != nil {
			return nil, err
		}
		if resp.Partial { // a shard has failed since the survey, and no partial answer is corrected
			return s.asPartial(asTyped), nil
		}
		// A word may have been indexed since it was looked for. No answer may both have it and say that nothing does.
		before := len(suspects)
		if suspects = s.keywords.absentFrom(resp.Results, suspects); len(suspects) == before && !lostWitness {
			return resp, nil
		}
	}
	if len(suspects) == 0 {
		return asTyped, nil
	}
	return s.uncorrected(ctx, asTyped)
}

// answerLaterPage keeps the first page's corrections, even if some document has gained the typo since, so that all
// pages are of one query. It uses only the words for which it finds a visible chunk. If that may have left out one that
// the user can see, the page is partial, and the next one looks again.
func (s *search) answerLaterPage(
	ctx context.Context, req *picketv1.SearchRequest, asTyped *picketv1.SearchResponse,
) (*picketv1.SearchResponse, error) {
	for range maxCorrectionAttempts {
		visible, err := s.stillVisible(ctx, s.page.corrections())
		if err != nil {
			return nil, err
		}
		if resp, lostWitness, err := s.answerWith(ctx, req, visible); !lostWitness {
			return resp, err
		}
	}
	return s.uncorrected(ctx, asTyped)
}

// visibleWords has what the user may see of some corrections, and the chunks that show it.
type visibleWords struct {
	corrections []*picketv1.Correction
	witnesses   []witness
	// mayLackWords says that a word was left out although some shard could not be asked for it.
	mayLackWords bool
}

func (s *search) stillVisible(ctx context.Context, earlier []*picketv1.Correction) (visible visibleWords, _ error) {
	for _, c := range earlier {
		spellings := slices.DeleteFunc(keyword.Neighbours(c.Typed), func(n keyword.Spelling) bool { return !slices.Contains(c.Words, n.Word) })
		of, err := s.survey(ctx, spellings)
		if err != nil && !errors.Is(err, errUnsurveyed) {
			return visible, err
		}
		words := slices.Clone(c.Words)
		for _, n := range spellings {
			if visible.witnesses = append(visible.witnesses, of.chunks[n.Term]...); of.chunks[n.Term] == nil {
				words = slices.DeleteFunc(words, func(word string) bool { return word == n.Word })
				visible.mayLackWords = visible.mayLackWords || err != nil
			}
		}
		if len(words) > 0 {
			visible.corrections = append(visible.corrections, &picketv1.Correction{Typed: c.Typed, Words: words})
		}
	}
	return visible, nil
}

// uncorrected is the answer of a search whose typos could not be settled.
func (s *search) uncorrected(ctx context.Context, asTyped *picketv1.SearchResponse) (*picketv1.SearchResponse, error) {
	if s.requireComplete {
		return nil, errIncomplete()
	}
	s.metrics.partial.Inc()
	return s.asPartial(asTyped), ctx.Err()
}

// asPartial marks the search's answer, which then has a next page however short it is.
func (s *search) asPartial(resp *picketv1.SearchResponse) *picketv1.SearchResponse {
	resp.Partial, resp.NextPageToken = true, s.page.nextToken(s.Tokens, s.shown, nil)
	return resp
}

// suspects returns the words that may be typos, since neither the samples nor the results have them.
func (k *keywords) suspects(text string, results []*picketv1.Result) []keyword.Spelling {
	if k.sampling == nil && len(k.terms.Terms) == 1 && len(results) > 0 && !k.withVector {
		return nil
	}
	return k.absentFrom(results, k.terms.Unsampled(text, k.samples))
}

// absentFrom keeps the suspects that no result has.
func (k *keywords) absentFrom(results []*picketv1.Result, suspects []keyword.Spelling) []keyword.Spelling {
	if len(suspects) == 0 {
		return nil
	}
	r := keyword.NewReader()
	defer r.Close()
	for i := 0; i < len(results) && len(suspects) > 0; i++ {
		k.skimmer.Read(r, results[i].Title, results[i].Text)
		suspects = slices.DeleteFunc(suspects, func(s keyword.Spelling) bool { return r.Has(s.Term) })
	}
	return suspects
}

// findCorrections surveys the first suspect's neighbours in the round that tells whether it is a typo, as it nearly always is.
func (s *search) findCorrections(ctx context.Context, suspects []keyword.Spelling) (found visibleWords, err error) {
	neighbours := keyword.Neighbours(suspects[0].Word)
	of, err := s.survey(ctx, slices.Concat(suspects, neighbours))
	if err != nil {
		return found, err
	}
	typos := slices.DeleteFunc(slices.Clone(suspects), func(s keyword.Spelling) bool { return of.chunks[s.Term] != nil })
	for _, typo := range typos[:min(len(typos), keyword.MaxTypos)] {
		if typo != suspects[0] {
			neighbours = keyword.Neighbours(typo.Word)
			if of, err = s.survey(ctx, neighbours); err != nil {
				return found, err
			}
		}
		words, err := s.likeliest(ctx, of, neighbours)
		if err != nil {
			return found, err
		}
		if len(words) > 0 {
			found.corrections = append(found.corrections, &picketv1.Correction{Typed: typo.Word, Words: words})
		}
		for _, chunks := range of.chunks {
			found.witnesses = append(found.witnesses, chunks...)
		}
	}
	return found, nil
}

// unfiltered returns a request without the search's filters, so that a word isn't changed for being outside them.
func (s *search) unfiltered() *wire.ShardSearchRequest {
	return &wire.ShardSearchRequest{Principals: s.hints.Principals, Level: uint32(s.hints.Level), Time: s.read.Bound().Time}
}

// survey returns errUnsurveyed together with what the other shards have.
func (s *search) survey(ctx context.Context, words []keyword.Spelling) (*survey, error) {
	req := s.unfiltered()
	for _, w := range words {
		req.SampleTerms = append(req.SampleTerms, uint64(w.Term))
	}
	slices.Sort(req.SampleTerms)
	req.SampleTerms = slices.Compact(req.SampleTerms)
	of := &survey{Survey: s.Index.Survey(ctx, s.layout, req, s.indexed)}
	for {
		err := s.read.At(ctx, func(snap *gate.Snapshot) {
			if samples, settled := of.Draw(surveyRechecker{snap}); settled {
				of.keep(snap, req.SampleTerms, samples)
			}
		})
		switch {
		case err != nil:
			return nil, err
		case of.snapshot != nil && of.Complete():
			return of, nil
		case of.snapshot != nil:
			return of, cmp.Or(of.Overloaded(), errUnsurveyed)
		}
		s.metrics.topUps.Inc()
		of.TopUp(ctx)
	}
}

// A surveyRechecker is a fanout.Rechecker that never waits for a shard, since a title that one has yet to index is only late.
type surveyRechecker struct{ *gate.Snapshot }

func (r surveyRechecker) Recheck(c *fanout.Candidate) {
	passage, ok := r.Admit(c.Key, c.Chunk, nil)
	switch {
	case ok:
		c.DropLabel(passage.WithheldSince(c.Reflects()))
	case r.AllowsSome(c.Key):
		c.DropChunk()
	default:
		dropDocument(r.Snapshot, c)
	}
}

func (of *survey) keep(snap *gate.Snapshot, terms []uint64, samples []keyword.Sample) {
	of.snapshot, of.samples, of.chunks = snap, map[keyword.Term]keyword.Sample{}, map[keyword.Term][]witness{}
	for i, sample := range samples {
		for _, c := range of.Chunks(i, sample.Size) {
			passage, _ := snap.Admit(c.Key, c.Chunk, &c.Text)
			term := keyword.Term(terms[i])
			of.samples[term], of.chunks[term] = sample, append(of.chunks[term], witness{c, passage})
		}
	}
}

// likeliest returns the commonest of a typo's neighbours. Many that are no words have the stem of one, so it looks for each
// spelling in its sample's chunks, and failing that in the index.
func (s *search) likeliest(ctx context.Context, of *survey, neighbours []keyword.Spelling) ([]string, error) {
	var terms []keyword.Term
	spellings := map[keyword.Term][]string{}
	for _, n := range neighbours {
		if of.chunks[n.Term] == nil {
			continue
		}
		if spellings[n.Term] = append(spellings[n.Term], n.Word); len(spellings[n.Term]) == 1 {
			terms = append(terms, n.Term)
		}
	}
	if len(terms) == 1 && len(spellings[terms[0]]) == 1 {
		return spellings[terms[0]], nil
	}
	slices.SortStableFunc(terms, func(a, b keyword.Term) int { return keyword.CompareCounts(of.samples[b], of.samples[a]) })
	terms = terms[:min(len(terms), readTerms)]
	if err := s.openWitnesses(ctx, of, terms); err != nil {
		return nil, err
	}
	var words []string
	probes := 0
	for _, term := range terms {
		word, seen := of.firstSpelt(term, spellings[term])
		for i := 0; i < len(spellings[term]) && !seen && !of.hasReadAll(term) && probes < maxProbes; i, probes = i+1, probes+1 {
			found, err := s.findSpelling(ctx, spellings[term][i])
			if err != nil {
				return nil, err
			}
			word, seen, of.chunks[term] = spellings[term][i], len(found) > 0, append(of.chunks[term], found...)
		}
		if seen {
			words = append(words, word)
		}
		if len(words) == keyword.MaxCorrections {
			break
		}
	}
	if len(words) == 0 && len(terms) > 0 { // the user may see only other forms of what they meant
		return spellings[terms[0]][:1], nil
	}
	return words, nil
}

// findSpelling returns a chunk that has a word in that very form, if the user may see any.
func (s *search) findSpelling(ctx context.Context, word string) (found []witness, err error) {
	phrase, l := keyword.Parse(`"`+word+`"`), &listing{}
	req := s.unfiltered()
	req.Keywords, req.Listing, req.Limit = &wire.Keywords{Query: phrase.Encode(phrase.Weigh(nil))}, &wire.ListingRequest{Spelling: word}, 1
	s.list(ctx, l, s.hints, req)
	for again := true; again; again = err == nil && found == nil && s.relist(ctx, l) {
		err = s.read.At(ctx, func(snap *gate.Snapshot) {
			for list := range l.Lists() {
				for i := 0; i < len(list.Documents) && found == nil; i++ {
					if passage, ok := s.admitListed(snap, &list.Documents[i]); ok {
						found = []witness{{list.Documents[i].Candidate(), passage}}
					}
				}
				list.Extend()
			}
		})
	}
	if err == nil && found == nil && !l.Complete(fanout.NoMinScore) {
		err = cmp.Or(l.Overloaded(), errUnsurveyed)
	}
	return found, err
}

// hasReadAll reports whether toRead has every chunk with the term that the user may see.
func (of *survey) hasReadAll(term keyword.Term) bool {
	sample := of.samples[term]
	return sample.Size < sample.Full && sample.Size <= readChunks
}

func (of *survey) toRead(term keyword.Term) []witness {
	return of.chunks[term][:min(len(of.chunks[term]), readChunks)]
}

func (s *search) openWitnesses(ctx context.Context, of *survey, terms []keyword.Term) error {
	v := &verdict{}
	for _, term := range terms {
		for _, w := range of.toRead(term) {
			v.winners, v.passages = append(v.winners, w.Candidate), append(v.passages, w.passage)
		}
	}
	// A chunk that can't be read has most likely been replaced, and then the correction is made again.
	_, err := of.Open(ctx, v.winners, func() error { return s.chargeBytes(ctx, v) })
	return err
}

// firstSpelt returns one of a term's spellings that its opened chunks have.
func (of *survey) firstSpelt(term keyword.Term, spellings []string) (word string, ok bool) {
	r := keyword.NewReader()
	defer r.Close()
	for _, w := range of.toRead(term) {
		readPassage(r, &w.passage)
		if at := slices.IndexFunc(spellings, r.HasWord); at >= 0 {
			return spellings[at], true
		}
	}
	return "", false
}

// answerWith answers the query with some corrections, and reports whether any of their witnesses is hidden by now.
func (s *search) answerWith(
	ctx context.Context, req *picketv1.SearchRequest, visible visibleWords,
) (_ *picketv1.SearchResponse, lostWitness bool, _ error) {
	corrections, words := visible.corrections, map[string][]string{}
	for _, c := range corrections {
		words[c.Typed] = c.Words
	}
	next, err := s.reworded(s.keywords.text.rewritten(func(text string) string { return keyword.Respell(text, words) }))
	if err != nil {
		return nil, false, err
	}
	next.corrected = visible
	resp, err := next.answer(ctx, req)
	if err != nil {
		return nil, false, err
	}
	resp.Corrections, resp.Interpreted = corrections, strings.TrimSpace(describeCorrections(corrections)+resp.Interpreted)
	return resp, next.lostWitness, nil
}

// reworded returns a new search for another text. Its vector is still that of the text as it was typed.
func (s *search) reworded(text typedText) (*search, error) {
	next := &search{Service: s.Service, query: s.query, layout: s.layout, watch: s.watch, read: s.read, charged: s.charged}
	if s.tally != nil {
		next.tally = &tally{keys: s.tally.keys}
	}
	err := next.parseWords(text, s.keywords.request.MinSimilarity)
	if err != nil {
		return nil, err
	}
	if next.keywords.withVector = s.keywords.withVector; s.order != nil {
		err = next.weighEvenly()
	}
	return next, err
}

// recheckWitnesses notes whether the snapshot hides anything that the search's corrections rest on.
func (s *search) recheckWitnesses(snap *gate.Snapshot) {
	s.lostWitness = slices.ContainsFunc(s.corrected.witnesses, func(w witness) bool {
		passage, ok := snap.Admit(w.Key, w.Chunk, nil)
		return !ok || passage.TitleChanged() != w.passage.TitleChanged() || !passage.WithheldSince(0).Equal(w.passage.WithheldSince(0))
	})
}

func describeCorrections(corrections []*picketv1.Correction) string {
	var told strings.Builder
	for _, c := range corrections {
		fmt.Fprintf(&told, "Nothing matches %s, so it was searched as %s. ", c.Typed, strings.Join(c.Words, " or "))
	}
	return told.String()
}
