package search

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A survey tells which terms the user may see, but many spellings that are no words have the stem of one. So a correction must
// stand in a visible chunk in that very form. It is looked for in the term's witnesses, and failing that in the index.

const (
	// readTerms is how many of a typo's commonest neighbours have their spelling looked for, each in so many readChunks.
	readTerms, readChunks = 8, 4
	// maxProbes bounds, for each typo, the spellings that those lack and that the shards are asked for.
	maxProbes = 8
)

// spellings is what a survey knows of the forms of its terms.
type spellings struct {
	offers []offer
	// read has the terms whose witnesses have been opened, and hasUnread says that some could not be.
	read      map[keyword.Term]bool
	hasUnread bool
	probes    map[string]*probe
}

// An offer is the terms that a typo may become, the likeliest first.
type offer struct {
	typed   string
	options []option
}

// An option is a term that some visible chunk has, and those of a typo's neighbours that have the term.
type option struct {
	term  keyword.Term
	words []string
}

// A probe looks for a chunk that has a word in one form.
type probe struct {
	word string
	// Listing is nil until it has been sent. isNew says that it has a reply to recheck.
	*fanout.Listing
	isNew, isDone bool
	found         []witness
}

// A choice is the corrections that a survey gives so far. They are a guess until nothing is unread, and no probe is to be sent.
type choice struct {
	corrections []*picketv1.Correction
	uncorrected []string
	unread      []keyword.Term
	probes      []*probe
	// isUnprobed says that a word was left out although some shard could not be asked for it.
	isUnprobed bool
}

// offerFor offers each typo its commonest neighbours. It reports false if those of some typo have not been surveyed.
func (of *survey) offerFor(typos []keyword.Spelling) bool {
	of.typos = typos
	for _, typo := range typos[:min(len(typos), keyword.MaxTypos)] {
		neighbours, isSurveyed := of.neighbours[typo.Word]
		if !isSurveyed {
			return false
		}
		options := of.optionsAmong(neighbours)
		slices.SortStableFunc(options, func(a, b option) int { return keyword.CompareCounts(of.samples[b.term], of.samples[a.term]) })
		of.offers = append(of.offers, offer{typo.Word, options[:min(len(options), readTerms)]})
	}
	return true
}

// offerKept offers the words of an earlier page's corrections, in their order.
func (of *survey) offerKept(kept []*picketv1.Correction) {
	for _, c := range kept {
		options := of.optionsAmong(of.neighbours[c.Typed])
		slices.SortFunc(options, func(a, b option) int { return slices.Index(c.Words, a.words[0]) - slices.Index(c.Words, b.words[0]) })
		of.offers = append(of.offers, offer{c.Typed, options})
	}
}

func (of *survey) optionsAmong(neighbours []keyword.Spelling) (options []option) {
	for _, n := range neighbours {
		if of.chunks[n.Term] == nil {
			continue
		}
		if at := slices.IndexFunc(options, func(o option) bool { return o.term == n.Term }); at >= 0 {
			options[at].words = append(options[at].words, n.Word)
		} else {
			options = append(options, option{n.Term, []string{n.Word}})
		}
	}
	return options
}

// choose gives each typo the first of its options that are spelt so in some visible chunk.
func (of *survey) choose() (c choice) {
	for _, o := range of.offers {
		var words []string
		probesLeft := maxProbes
		for _, option := range o.options {
			if !of.read[option.term] {
				c.unread = append(c.unread, option.term)
			}
			if len(words) == keyword.MaxCorrections {
				continue
			}
			if word, ok := of.spellingOf(option, &probesLeft, &c); ok {
				words = append(words, word)
			}
		}
		if len(words) == 0 {
			c.uncorrected = append(c.uncorrected, o.typed)
		} else {
			c.corrections = append(c.corrections, &picketv1.Correction{Typed: o.typed, Words: words})
		}
	}
	return c
}

// spellingOf returns the one of an option's words that a visible chunk has. It guesses that unread witnesses have one, and
// that a probe will find none.
func (of *survey) spellingOf(o option, probesLeft *int, c *choice) (word string, ok bool) {
	if !of.read[o.term] {
		return o.words[0], true
	}
	if word, ok = of.firstSpelt(o); ok || of.hasReadAll(o.term) {
		return word, ok
	}
	for _, word := range o.words[:min(len(o.words), *probesLeft)] {
		*probesLeft--
		switch p := of.probeFor(word); {
		case p.found != nil:
			return word, true
		case p.isDone:
			c.isUnprobed = c.isUnprobed || !p.Complete(fanout.NoMinScore)
		case !slices.Contains(c.probes, p):
			c.probes = append(c.probes, p)
		}
	}
	return "", false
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
	if of.read == nil {
		of.read = map[keyword.Term]bool{}
	}
	v := &verdict{}
	for _, term := range terms {
		of.read[term] = true
		for _, w := range of.toRead(term) {
			v.add(w.Candidate, w.passage)
		}
	}
	// A chunk that can't be read has most likely been replaced, and then the correction is made again.
	missing, err := of.Search().Open(ctx, v.winners, func() error { return s.chargeBytes(ctx, v) })
	of.hasUnread = of.hasUnread || len(missing) > 0
	return err
}

// firstSpelt returns one of an option's words that its opened witnesses have.
func (of *survey) firstSpelt(o option) (word string, ok bool) {
	r := keyword.NewReader()
	defer r.Close()
	for _, w := range of.toRead(o.term) {
		readPassage(r, &w.passage)
		if at := slices.IndexFunc(o.words, r.HasWord); at >= 0 {
			return o.words[at], true
		}
	}
	return "", false
}

// witnesses returns every chunk that the choice rests on.
func (of *survey) witnesses() (all []witness) {
	for _, chunks := range of.chunks {
		all = append(all, chunks...)
	}
	for _, p := range of.probes {
		all = append(all, p.found...)
	}
	return all
}

func (of *survey) probeFor(word string) *probe {
	if of.probes == nil {
		of.probes = map[string]*probe{}
	}
	if of.probes[word] == nil {
		of.probes[word] = &probe{word: word}
	}
	return of.probes[word]
}

// sendProbe asks for the first time, with a request that has the user's hints, or else goes back to the shards.
func (s *search) sendProbe(ctx context.Context, p *probe, req *wire.ShardSearchRequest) {
	if p.isNew = true; p.Listing != nil {
		s.metrics.topUps.Inc()
		p.Relist(ctx)
		return
	}
	phrase := keyword.Parse(`"` + p.word + `"`)
	req.Keywords, req.Listing, req.Limit = &wire.Keywords{Query: phrase.Encode(phrase.Weigh(nil))}, &wire.ListingRequest{Spelling: p.word}, 1
	p.Listing = s.Index.List(ctx, s.layout, req, s.indexed)
}

// recheckProbes judges the replies that have come since the last choice.
func (s *search) recheckProbes(ctx context.Context, of *survey) error {
	for _, p := range of.probes {
		if !p.isNew {
			continue
		}
		if err := s.read.At(ctx, func(snap *gate.Snapshot) { s.recheckProbe(snap, p) }); err != nil {
			return err
		}
		p.isNew, p.isDone = false, p.found != nil || !p.WantsRelist()
		if p.isDone && p.found == nil && !p.Complete(fanout.NoMinScore) && p.Overloaded() != nil {
			return p.Overloaded()
		}
	}
	return nil
}

func (s *search) recheckProbe(snap *gate.Snapshot, p *probe) {
	p.TellWithheld(snap)
	for list := range p.Lists() {
		for i := range list.Documents {
			if passage, ok := s.admitListed(snap, &list.Documents[i]); ok {
				p.found = []witness{{list.Documents[i].Candidate(), passage}}
				return
			}
		}
		list.Extend()
	}
}
