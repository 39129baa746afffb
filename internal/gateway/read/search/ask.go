package search

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/base/aside"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A round is the calls that a search makes side by side. Each part must keep to its own state.
type round []func(context.Context) error

// run returns once all the parts have ended.
func (r round) run(ctx context.Context) (err error) {
	if len(r) == 1 {
		return r[0](ctx)
	}
	var otherErr error
	beside, join := fanout.CountBeside(ctx)
	wait := aside.Do(func() { otherErr = r[1:].run(beside) })
	defer func() {
		wait()
		join()
		err = cmp.Or(err, otherErr)
	}()
	return r[0](ctx)
}

// surely makes a part of calls that can't fail the search.
func surely(calls func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		calls(ctx)
		return nil
	}
}

// begin asks the index with the hints of whatever snapshot the mirror has, while the fence is on its way.
func (s *search) begin(ctx context.Context) (err error) {
	s.read.BeginFence()
	s.now = max(s.read.Bound().Time, s.Clock.Now().UnixMicro())
	if s.hints, err = s.read.UnfencedHints(ctx, s.now); err != nil {
		return err
	}
	s.latestHints = s.hints
	switch k := s.keywords; {
	case s.plan.KeepsCorrections:
		s.survey(ctx)
	case s.needsSamples():
		err = s.guessAndAsk(ctx, nil)
	case s.order != nil:
		err = s.askBy(ctx, s.finder.ask, s.glance()...)
	case k != nil && k.terms.Identifiers() == 0: // too few chunks have an identifier to give a floor
		err = s.askAfterPilot(ctx)
	case k != nil && k.withVector && k.terms.TakesSimilar():
		// The chunks that have an identifier usually fill the answer, and then no shard need look for similar vectors.
		err = s.askBy(ctx, func(ctx context.Context) {
			s.found = s.Index.SearchAbove(ctx, s.layout, s.forShards(s.hints, s.now), s.indexed, k.scorer.AboveWordless())
		})
	default:
		err = s.ask(ctx)
	}
	if err != nil {
		return err
	}
	s.watch.end(stepIndex)
	err = s.read.AwaitFence(ctx)
	s.began = s.read.Bound().Pair[token.Versions].Revision
	return err
}

// ask asks for candidates by the weights that the words have.
func (s *search) ask(ctx context.Context) error { return s.askBy(ctx, s.finder.ask) }

// askAfterPilot asks for words that have no samples. A pilot that finds nothing stands in for an empty one.
func (s *search) askAfterPilot(ctx context.Context) error {
	piloted := s.Index.AskPilot(ctx, s.layout, s.forShards(s.hints, s.now), s.indexed)
	var survey round
	if isFiltered := len(s.where)+len(s.folders)+len(s.documents) > 0; piloted.FoundNothing() && !isFiltered {
		survey = s.surveyEarly(nil)
	}
	return s.askBy(ctx, func(ctx context.Context) { s.found = piloted.AskTheRest(ctx) }, survey...)
}

// askBy gets candidates, and in the same round the documents to count.
func (s *search) askBy(ctx context.Context, ask func(context.Context), others ...func(context.Context) error) error {
	calls := append(round{surely(ask)}, others...)
	if s.tally != nil && s.isUnlisted() {
		calls = append(calls, func(ctx context.Context) error { return s.listForTally(ctx, s.hints) })
	}
	return calls.run(ctx)
}

// askFromTheStart draws the samples again, if the query has any. They may have been drawn already, among those of more words.
func (s *search) askFromTheStart(ctx context.Context, foreseen *fanout.Sampling) error {
	s.hints = s.latestHints
	if s.needsSamples() || s.keywords.isSampled() {
		return s.guessAndAsk(ctx, foreseen)
	}
	return s.ask(ctx)
}

// forSamples returns a request without the search's filters. Those must change no score, and no word is a typo for being outside them.
func (s *search) forSamples(terms []keyword.Term) *wire.ShardSearchRequest {
	req := &wire.ShardSearchRequest{Principals: s.hints.Principals, Level: uint32(s.hints.Level), Time: s.now}
	for _, term := range terms {
		req.SampleTerms = append(req.SampleTerms, uint64(term))
	}
	return req
}

// guessAndAsk gets samples, and asks for candidates by the weights that they give before any recheck, if all have come. Only
// the shards see those weights: recheckSamples comes before a score can be returned.
func (s *search) guessAndAsk(ctx context.Context, foreseen *fanout.Sampling) error {
	k, req, ask := s.keywords, s.forSamples(s.keywords.terms.Sampled()), s.finder.ask
	s.found, k.weights = nil, nil
	if k.sampling = foreseen.Narrow(req.SampleTerms); k.sampling == nil {
		req.Pilot = s.forShards(s.hints, s.now)
		req.Pilot.Keywords = proto.CloneOf(k.request)
		req.Pilot.Keywords.Query = k.terms.EncodeUnweighed()
		k.sampling = s.Index.Sample(ctx, s.layout, req, k.terms.Slice(), s.indexed)
		ask = func(ctx context.Context) { s.found = k.sampling.Search(ctx, k.request) }
	}
	samples, settled := k.sampling.Draw(nil)
	if !settled { // the user may see too little of the slice
		k.sampling.TopUp(ctx)
		samples, settled = k.sampling.Draw(nil)
	}
	if !settled || !k.sampling.Complete() {
		return nil
	}
	s.useWeights(k.terms.Weigh(samples))
	return s.askBy(ctx, ask, s.surveyEarly(samples)...)
}
