package search

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

const (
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
	overlay
	snapshot *gate.Snapshot
	// These have the terms that any chunk has.
	samples map[keyword.Term]keyword.Sample
	chunks  map[keyword.Term][]witness
	// patched has the documents that the samples may lack, since they were patched during the search.
	patched *verdict
	// hasUnread says that some witness could not be opened.
	hasUnread bool
	// probes counts the spellings that the shards have been asked for.
	probes int
}

// A witness is a chunk that has spoken for a word.
type witness struct {
	*fanout.Candidate
	passage gate.Passage
}

// unfiltered returns a request without the search's filters, so that a word isn't changed for being outside them.
func (s *search) unfiltered() *wire.ShardSearchRequest {
	return &wire.ShardSearchRequest{Principals: s.hints.Principals, Level: uint32(s.hints.Level), Time: s.read.Bound().Time}
}

// survey samples some sought words, and some others. If a sought word seems absent, it waits for the shards that may only be
// behind. It returns errUnsurveyed together with what the other shards have.
func (s *search) survey(ctx context.Context, sought []keyword.Spelling, others ...keyword.Spelling) (*survey, error) {
	req := s.unfiltered()
	for _, w := range slices.Concat(sought, others) {
		req.SampleTerms = append(req.SampleTerms, uint64(w.Term))
	}
	slices.Sort(req.SampleTerms)
	req.SampleTerms = slices.Compact(req.SampleTerms)
	for asks := 1; ; asks++ {
		of := &survey{Survey: s.Index.Survey(ctx, s.layout, req, s.indexed), overlay: overlay{began: s.began}}
		awaited, err := s.settle(ctx, of, req.SampleTerms)
		switch {
		case err != nil:
			return nil, err
		case !of.Complete():
			return of, cmp.Or(of.Overloaded(), errUnsurveyed)
		case !slices.ContainsFunc(sought, of.lacks):
			return of, nil
		case isAhead(of.Search().Reflects(), of.snapshot):
			return of, errUnsurveyed
		case awaited.Revision == 0:
			return of, nil
		case asks == maxAsks || !s.awaitVersions(ctx, awaited):
			return of, errUnsurveyed
		}
	}
}

// settle draws a survey's samples. It returns the point of the version store that the shards must reach if those are to stand.
// It first lets the mirror catch up with a shard that is ahead, whose newest chunks would otherwise fail the recheck.
func (s *search) settle(ctx context.Context, of *survey, terms []uint64) (awaited token.Point, _ error) {
	var caughtUp [2]uint64
	for {
		reflects, mustCatchUp := of.Search().Reflects(), false
		err := s.read.At(ctx, func(snap *gate.Snapshot) {
			mustCatchUp = isAhead(reflects, snap) && caughtUp != reflects
			if mustCatchUp {
				return
			}
			of.Search().TellWithheld(snap)
			if samples, settled := of.Draw(surveyRechecker{snap, &of.overlay}); settled {
				of.keep(snap, terms, samples)
				d := of.differenceAt(snap)
				awaited, of.patched = token.Point{History: snap.Token().Pair[token.Versions].History, Revision: d.awaited}, &verdict{snapshot: snap}
				d.admit(of.patched, of.Search(), contentSet{})
			}
		})
		if err == nil && mustCatchUp {
			caughtUp, err = reflects, s.read.CatchUp(ctx, reflects)
		}
		if err != nil || of.snapshot != nil {
			return awaited, err
		}
		if !mustCatchUp {
			s.metrics.topUps.Inc()
			of.TopUp(ctx)
		}
	}
}

func (of *survey) lacks(word keyword.Spelling) bool { return of.chunks[word.Term] == nil }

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
		c.DropLabel(passage.WithheldSince(c.Reflects()))
	case r.AllowsSome(c.Key):
		c.DropChunk()
	default:
		r.noteIfPatched(r.Snapshot, c.Key)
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

// likeliest returns the commonest of a typo's neighbours that are words of some visible chunk.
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
	slices.SortStableFunc(terms, func(a, b keyword.Term) int { return keyword.CompareCounts(of.samples[b], of.samples[a]) })
	terms = terms[:min(len(terms), readTerms)]
	if err := s.openWitnesses(ctx, of, terms); err != nil {
		return nil, err
	}
	var words []string
	for i := 0; i < len(terms) && len(words) < keyword.MaxCorrections; i++ {
		word, isSpelt, err := s.spellingOf(ctx, of, terms[i], spellings[terms[i]])
		if err != nil {
			return nil, err
		}
		if isSpelt {
			words = append(words, word)
		}
	}
	return words, nil
}

// spellingOf returns one of a term's spellings that a visible chunk has in that very form. Many that are no words have the stem
// of one. It looks in the term's witnesses, which must be open, and failing that in the index.
func (s *search) spellingOf(ctx context.Context, of *survey, term keyword.Term, spellings []string) (word string, ok bool, _ error) {
	if word, ok = of.firstSpelt(term, spellings); ok || of.chunks[term] == nil || of.hasReadAll(term) {
		return word, ok, nil
	}
	for _, word := range spellings[:min(len(spellings), maxProbes-of.probes)] {
		of.probes++
		found, err := s.findSpelling(ctx, word)
		if of.chunks[term] = append(of.chunks[term], found...); err != nil || len(found) > 0 {
			return word, err == nil, err
		}
	}
	return "", false, nil
}

// findSpelling returns a chunk that has a word in that very form, if the user may see any.
func (s *search) findSpelling(ctx context.Context, word string) (found []witness, err error) {
	phrase, l := keyword.Parse(`"`+word+`"`), &listing{}
	req := s.unfiltered()
	req.Keywords, req.Listing, req.Limit = &wire.Keywords{Query: phrase.Encode(phrase.Weigh(nil))}, &wire.ListingRequest{Spelling: word}, 1
	s.list(ctx, l, s.hints, req)
	for again := true; again; again = err == nil && found == nil && s.relist(ctx, l) {
		err = s.read.At(ctx, func(snap *gate.Snapshot) {
			l.TellWithheld(snap)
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
	missing, err := of.Search().Open(ctx, v.winners, func() error { return s.chargeBytes(ctx, v) })
	of.hasUnread = of.hasUnread || len(missing) > 0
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
