package search

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/text/keyword"
)

// surveyedChunks is the size of a survey's samples. They need only tell common words from rare ones.
const surveyedChunks = 6

// A survey is the samples of some words in all that the user may see, at one snapshot.
type survey struct {
	fanout.Survey
	overlay
	// hints and indexed are what the shards were asked with.
	hints   mirror.Hints
	indexed token.Pair
	// sought are the words whose absence matters: the suspects, or else the kept corrections.
	sought []keyword.Spelling
	// neighbours has the words that some typed ones may become.
	neighbours map[string][]keyword.Spelling
	terms      []keyword.Term
	// foreseen has the samples that weigh the corrected query, whichever of the neighbours it gets. It is nil if none are needed.
	foreseen *fanout.Sampling
	// caughtUp is what the replies reflected when the mirror was last waited for.
	caughtUp [2]uint64

	// The rest is set once the samples are settled.
	snapshot *gate.Snapshot
	// These have the terms that any chunk has.
	samples map[keyword.Term]keyword.Sample
	chunks  map[keyword.Term][]witness
	// awaited is the point of the version store that the shards must reach for relabelled documents, if any.
	awaited token.Point
	// isSure says that the user may see none of the sought words that it lacks. typos are those, on a first page.
	isSure bool
	typos  []keyword.Spelling
	spellings
}

// A witness is a chunk that has spoken for a word.
type witness struct {
	*fanout.Candidate
	passage gate.Passage
}

// newSurvey returns one of the kept corrections, or else of some suspects. Their neighbours are surveyed in the round that tells
// whether they are typos.
func (s *search) newSurvey(suspects []keyword.Spelling) *survey {
	of := &survey{hints: s.hints, indexed: s.indexed, sought: suspects, neighbours: map[string][]keyword.Spelling{}}
	for _, word := range suspects[:min(len(suspects), keyword.MaxTypos)] {
		of.neighbours[word.Word] = keyword.Neighbours(word.Word)
	}
	for _, c := range s.speller.kept {
		kept := slices.DeleteFunc(keyword.Neighbours(c.Typed), func(n keyword.Spelling) bool { return !slices.Contains(c.Words, n.Word) })
		of.neighbours[c.Typed], of.sought = kept, append(of.sought, kept...)
	}
	for _, word := range suspects {
		of.terms = append(of.terms, word.Term)
	}
	for _, words := range of.neighbours {
		for _, word := range words {
			of.terms = append(of.terms, word.Term)
		}
	}
	slices.Sort(of.terms)
	of.terms = slices.Compact(of.terms)
	return of
}

// callsOf returns a new survey's.
func (s *search) callsOf(of *survey) round {
	req := s.forSamples(of.terms)
	calls := round{surely(func(ctx context.Context) {
		of.Survey = s.Index.Survey(ctx, s.layout, req, keyword.Everything, surveyedChunks, of.indexed)
	})}
	if s.order != nil {
		return calls
	}
	typed := s.speller.typed.terms
	ahead, full := s.forSamples(slices.Concat([]keyword.Term{keyword.AnyChunk}, typed.Sampled(), of.terms)), keyword.SampleSizeFor(len(typed.Sampled()))
	slices.Sort(ahead.SampleTerms)
	ahead.SampleTerms = slices.Compact(ahead.SampleTerms)
	return append(calls, surely(func(ctx context.Context) {
		of.foreseen = s.Index.SampleAhead(ctx, s.layout, ahead, typed.Slice(), full, of.indexed)
	}))
}

// surveyEarly returns the calls of a survey to make with the candidates, if the samples lack a word. That spares a typo a round.
// About half of such words are only rare, and their survey is never read. See journal/surveys-on-suspicion.md.
func (s *search) surveyEarly(samples []keyword.Sample) round {
	k := s.keywords
	if !s.seeksTypos() {
		return nil
	}
	suspects := k.terms.Unsampled(k.text.words, samples)
	if len(suspects) == 0 {
		return nil
	}
	s.speller.early = s.newSurvey(suspects)
	return s.callsOf(s.speller.early)
}

// survey gets the replies of a new survey.
func (s *search) survey(ctx context.Context) {
	sp, early := &s.speller, s.speller.early
	sp.respelt, sp.early, s.hints = false, nil, s.latestHints
	if early != nil && early.hints.Equal(s.hints) && early.indexed == s.indexed && early.seeksAll(sp.suspects) {
		sp.survey, early.sought = early, sp.suspects
		return
	}
	sp.survey = s.newSurvey(sp.suspects)
	_ = s.callsOf(sp.survey).run(ctx) // a shard's failure is in its survey
}

func (of *survey) seeksAll(words []keyword.Spelling) bool {
	return !slices.ContainsFunc(words, func(word keyword.Spelling) bool { return !slices.Contains(of.sought, word) })
}

// recheckSurvey draws a survey's samples. It first has the mirror catch up with a shard that is ahead, whose newest chunks
// would otherwise fail the recheck. Only if a sought word seems absent must the shards be just as new as the snapshot.
func (s *search) recheckSurvey(ctx context.Context, of *survey) (found plan.Faults, err error) {
	reflects := of.Search().Reflects()
	err = s.read.At(ctx, func(snap *gate.Snapshot) {
		if isAhead(reflects, snap) && of.caughtUp != reflects {
			found = plan.Ahead
			return
		}
		s.latestHints, s.now, of.began = snap.Hints(), snap.Token().Time, s.began
		of.Search().TellWithheld(snap)
		samples, settled := of.Draw(surveyRechecker{snap, &of.overlay})
		if found = plan.ShortSamples.If(!settled); settled {
			of.keep(snap, samples)
		}
	})
	if err != nil || found != 0 {
		return found, err
	}
	lacked := slices.DeleteFunc(slices.Clone(of.sought), func(word keyword.Spelling) bool { return of.chunks[word.Term] != nil })
	switch {
	case !of.Complete():
		found, err = plan.Unsurveyed, of.Overloaded()
	case len(lacked) == 0:
	case isAhead(reflects, of.snapshot):
		found = plan.Unsurveyed
	default:
		found = plan.NewHints.If(!s.latestHints.Equal(of.hints)) | plan.Behind.If(of.awaited.Revision > 0)
	}
	of.isSure = found == 0
	if kept := s.speller.kept; len(kept) > 0 {
		of.offerKept(kept)
	} else if of.isSure && !of.offerFor(lacked) {
		seen := slices.DeleteFunc(slices.Clone(of.sought), func(word keyword.Spelling) bool { return of.chunks[word.Term] == nil })
		s.speller.suspects, found = slices.Concat(lacked, seen), plan.Suspects // the first few get their neighbours surveyed
	}
	return found, err
}

// differenceAt takes in all that the user may see, as the survey does.
func (of *survey) differenceAt(snap *gate.Snapshot) difference {
	return of.over(of.Search(), snap, func(*gate.Snapshot, string) bool { return true })
}

// A surveyRechecker is a fanout.Rechecker for one snapshot.
type surveyRechecker struct {
	*gate.Snapshot
	*overlay
}

func (r surveyRechecker) Recheck(c *fanout.Candidate) {
	passage, ok := r.Admit(c.Key, c.Chunk, nil)
	switch {
	case ok:
		c.DropLabel(r.Snapshot, &passage)
	case r.AllowsSome(c.Key):
		c.DropChunk()
	default:
		r.noteIfPatched(r.Snapshot, c.Key)
		c.DropDocument()
	}
}

// keep takes the settled samples, and notes how the snapshot differs from what the shards had.
func (of *survey) keep(snap *gate.Snapshot, samples []keyword.Sample) {
	of.snapshot, of.samples, of.chunks = snap, map[keyword.Term]keyword.Sample{}, map[keyword.Term][]witness{}
	for i, sample := range samples {
		for _, c := range of.Chunks(i, sample.Size) {
			passage, _ := snap.Admit(c.Key, c.Chunk, &c.Text)
			term := of.terms[i]
			of.samples[term], of.chunks[term] = sample, append(of.chunks[term], witness{c, passage})
		}
	}
	of.awaited = token.Point{History: snap.Token().Pair[token.Versions].History, Revision: of.differenceAt(snap).awaited}
}
