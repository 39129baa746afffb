package search

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// A tally counts the documents that match a search, and their values for some keys.
//
// Shards have only hashes of values, and reading 10,000 sealed labels would cost far more than the recheck. So values
// are counted by their hashes, and the text of each that is returned comes through the gate, from one of the documents
// that were counted for it. A document whose label has anything withheld is not taken at its shard's word: it is
// filtered and counted by what the gate shows of it.
type tally struct {
	listing
	keys []string
	// words is the query that the listing answers. A long one's terms depend on its weights.
	words []byte
	// refenced says that it has taken a fence for want of some text.
	refenced bool
}

// A count is a tally's outcome at one snapshot.
type count struct {
	total int
	// values has an entry for each of the listing's, and then those that only doubted documents have.
	values []countedValue
	// toOpen has the doubted documents, which are not counted yet, then the witnesses, and at last the patched ones that match.
	toOpen  verdict
	doubted int
	// followed has the first of the doubted, which have been patched since they were listed.
	followed []*fanout.Listed
	// patched has the documents that no list has, and that a patch may have made match.
	patched verdict
	// unshown has documents from the lists that neither a last page nor an earlier one has.
	unshown verdict
	// sureToShow counts those of them whose labels need no second look.
	sureToShow int
	// listed has the last of the doubted, which are the others from the lists.
	listed []*fanout.Listed
	// lost says that some document or value could not be read.
	lost bool
	// tooManyValues says that some shard rightly won't list its values.
	tooManyValues bool
}

type countedValue struct {
	fanout.FacetValue
	documents int
	// last is the total when it was last counted, so that a list which has it twice counts once.
	last int
	// witness is the place in toOpen of a document that has it.
	witness int
}

func (c *count) isOver() bool { return c.total > validate.MaxCounted }

func (v *countedValue) add(document int) {
	if v.last != document {
		v.documents, v.last = v.documents+1, document
	}
}

func (s *search) queryWords() []byte {
	if s.keywords == nil {
		return nil
	}
	return s.keywords.request.Query
}

// isUnlisted reports whether the tally has no lists for the query's words.
func (s *search) isUnlisted() bool {
	return s.tally.Listing == nil || !bytes.Equal(s.tally.words, s.queryWords())
}

// faultsOfLists says why the tally should ask the shards afresh, if it should.
func (s *search) faultsOfLists(v *verdict) plan.Faults {
	if s.isUnlisted() {
		return plan.Unlisted
	}
	return plan.NewHints.If(s.plan.MayStartAgain() && (!v.hints.Equal(s.tally.hints) || s.hasNewExempt(s.tally.Search)))
}

// recheckTally sets the verdict's count, unless the tally has no lists that suit its snapshot.
func (s *search) recheckTally(v *verdict) {
	t, snap := s.tally, v.snapshot
	if t != nil && t.Listing != nil {
		s.noteExempt(snap, t.Search)
		defer s.differenceOf(v, t.Search)
	}
	if t == nil || s.faultsOfLists(v) != 0 || t.needsFence(snap) {
		return
	}
	t.RecheckCosts(snap, s.isWithin)
	c := &count{values: make([]countedValue, len(t.Values)), toOpen: verdict{snapshot: snap}, lost: s.hasNewExempt(t.Search) || s.lacksValues()}
	v.count, c.tooManyValues = c, s.hasTooManyTexts(snap, &t.listing)
	var doubted, witnesses []*fanout.Listed
	seen, won := make(contentSet, t.Size()), contentsOf(v.winners)
	for list := range t.Lists() {
		for batch := range slices.Chunk(list.Documents, warmedAtOnce) {
			snap.Warm(len(batch), func(i int) string { return batch[i].Doc })
			for i := range batch {
				d := &batch[i]
				passage, ok := s.admitLatest(snap, d)
				if ok && !won.has(d.ID) && !seen.has(d.ID) {
					s.noteUnshown(v, d, &passage)
				}
				switch _, withholds := passage.Withholds(); {
				case !ok || !seen.add(d.ID):
				case d.IsFollowed():
					c.followed = append(c.followed, d)
				case (withholds || d.WithoutValues() || s.isExempt(d.ID)) && len(t.keys)+len(s.where) > 0:
					doubted = append(doubted, d)
				case c.addListed(d, len(witnesses)):
					witnesses = append(witnesses, d)
				}
			}
			if c.isOver() {
				return
			}
		}
	}
	c.addToOpen(c.followed)
	c.addUnseen(v, seen) // a replica that is further on than the one that listed may have found a winner
	s.overlayCount(v, seen)
	c.doubted, c.listed = len(c.toOpen.winners)+len(doubted), doubted
	for i := range c.values {
		c.values[i].FacetValue = t.Values[i]
		c.values[i].witness += c.doubted
	}
	c.addToOpen(append(doubted, witnesses...))
}

// addUnseen adds every winner of such a document, since in a hybrid search only one of them may have the words.
func (c *count) addUnseen(v *verdict, seen contentSet) {
	for i, winner := range v.winners {
		if !seen.has(winner.ID) {
			c.toOpen.add(winner, v.passages[i])
		}
	}
	for _, winner := range v.winners {
		seen.add(winner.ID)
	}
}

func (c *count) addToOpen(admitted []*fanout.Listed) {
	for _, d := range admitted {
		passage, _ := c.toOpen.snapshot.Admit(d.Key, d.Chunk, &d.Candidate().Text)
		c.toOpen.add(d.Candidate(), passage)
	}
}

// A contentSet is needed because two shards hold a partition while it moves.
type contentSet map[uint64]struct{}

func contentsOf(candidates []*fanout.Candidate) contentSet {
	set := make(contentSet, len(candidates))
	for _, c := range candidates {
		set.add(c.ID)
	}
	return set
}

func (s contentSet) has(id uint64) bool {
	_, ok := s[id]
	return ok
}

func (s contentSet) add(id uint64) (isNew bool) {
	before := len(s)
	s[id] = struct{}{}
	return len(s) > before
}

// warmedAtOnce is about as many rechecks as find their rows still in the processor's nearest caches.
const warmedAtOnce = 128

// addListed counts a document by its shard's word, and reports whether it is the first with any of its values.
func (c *count) addListed(d *fanout.Listed, witness int) (isWitness bool) {
	c.total++
	for _, number := range d.Values() {
		value := &c.values[number]
		if value.documents == 0 {
			value.witness, isWitness = witness, true
		}
		value.add(c.total)
	}
	return isWitness
}

// settleTally gives the verdict its count and facets, unless it finds a fault.
func (s *search) settleTally(ctx context.Context, v *verdict) (plan.Faults, error) {
	if s.tally == nil {
		return 0, nil
	}
	defer s.watch.end(stepCount)
	if found := s.faultsOfLists(v); found != 0 {
		return found, nil
	}
	again, err := s.countListed(ctx, v)
	return plan.Changed.If(again), err
}

// countListed does the next thing that the tally's lists call for, and reports whether to recheck again.
func (s *search) countListed(ctx context.Context, v *verdict) (again bool, err error) {
	t, c := s.tally, v.count
	switch {
	case c == nil:
		return true, s.refenceFor(ctx, &t.listing)
	case c.isOver():
		return false, nil
	}
	for list := range t.Lists() {
		list.Extend()
	}
	if dropped, err := s.filterDoubted(ctx, c); dropped || err != nil {
		return true, err
	}
	current, err := s.countDoubted(ctx, c)
	for i, d := range c.followed {
		again = s.dropIfUnmatched(d, &c.toOpen.passages[i]) || again
	}
	if err != nil || again || c.isOver() {
		return again, err
	}
	if s.relist(ctx, &t.listing) {
		return true, s.numberValues(ctx)
	}
	if !s.countPatched(ctx, c) {
		s.leaveToShards(v)
		return true, nil
	}
	if c.isOver() {
		return false, nil
	}
	if c.tooManyValues {
		return false, refusal.Invalid("the matching documents have over %d different values for these facets, which is too many to count: "+
			"ask for fewer facets, or narrow the search", metadata.MaxFacetedValues)
	}
	named, err := s.nameFacets(ctx, v)
	if err != nil || current && named || t.refenced {
		return false, err
	}
	t.refenced = true
	return true, s.refenceFor(ctx, &t.listing)
}

func (s *search) numberValues(ctx context.Context) error {
	return cmp.Or(s.tally.NumberValues(func(bytes int) error { return s.Host.Charge(ctx, bytes) }), ctx.Err())
}

// listForTally asks for the documents of all pages.
func (s *search) listForTally(ctx context.Context, hints mirror.Hints) error {
	t, req := s.tally, s.forShards(hints, s.now)
	if sel := req.Selection; sel != nil {
		req.Selection = &wire.Selection{Where: sel.Where, Exempt: sel.Exempt, Withheld: sel.Withheld, Folders: sel.Folders, Documents: sel.Documents}
	}
	req.Vector = nil // only matches by words are counted
	req.Limit, req.Listing, t.words = validate.MaxCounted+1, &wire.ListingRequest{Facets: t.keys}, s.queryWords()
	s.list(ctx, &t.listing, hints, req)
	return s.numberValues(ctx)
}

// filterDoubted drops the listed documents that met the filter only by a withheld value, and reports whether there were any.
func (s *search) filterDoubted(ctx context.Context, c *count) (dropped bool, err error) {
	if len(c.listed) == 0 || len(s.where) == 0 {
		return false, nil
	}
	first := c.doubted - len(c.listed)
	doubted := &verdict{
		snapshot: c.toOpen.snapshot, winners: c.toOpen.winners[first:c.doubted], passages: c.toOpen.passages[first:c.doubted], isCounted: true,
	}
	_, err = s.openListed(ctx, s.tally.Search, doubted)
	if s.dropFiltered(ctx, doubted, func(i int) { c.listed[i].Drop() }) {
		return true, ctx.Err()
	}
	return false, err
}

// countDoubted filters and counts the doubted documents by what may be shown of their labels.
func (s *search) countDoubted(ctx context.Context, c *count) (current bool, err error) {
	if c.doubted == 0 {
		return true, nil
	}
	doubted := &verdict{
		snapshot: c.toOpen.snapshot, winners: c.toOpen.winners[:c.doubted], passages: c.toOpen.passages[:c.doubted], isCounted: true,
	}
	if current, err = s.openListed(ctx, s.tally.Search, doubted); err != nil {
		return false, err
	}
	s.countByLabels(c, 0, c.doubted)
	return current, nil
}

// countByLabels filters and counts a range of the count's toOpen, which must be open.
func (s *search) countByLabels(c *count, from, to int) {
	numbers := make(map[fanout.FacetValue]int, len(c.values))
	for i := range c.values {
		numbers[c.values[i].FacetValue] = i
	}
	counted := contentSet{}
	for i := from; i < to; i++ {
		passage := &c.toOpen.passages[i]
		if passes, undecided := passage.Passes(s.where); !passes {
			c.lost = c.lost || undecided || !passage.IsOpen()
			continue
		}
		if s.isOnlyNear(passage) || !counted.add(c.toOpen.winners[i].ID) {
			continue
		}
		c.total++
		for facet, key := range s.tally.keys {
			texts, undecided := passage.Values(key)
			c.lost = c.lost || undecided
			for _, text := range texts {
				value := fanout.FacetValue{Facet: facet, Value: metadata.ValueOf([]byte(text))}
				if _, known := numbers[value]; !known {
					numbers[value], c.values = len(c.values), append(c.values, countedValue{FacetValue: value})
				}
				c.values[numbers[value]].witness = i
				c.values[numbers[value]].add(c.total)
			}
		}
	}
}

// nameFacets sets the verdict's facets to the commonest values, whose text it reads from their witnesses.
func (s *search) nameFacets(ctx context.Context, v *verdict) (current bool, err error) {
	c := v.count
	// Where values tie for the last place their hashes choose, which depend on nothing else.
	slices.SortFunc(c.values, func(a, b countedValue) int { return cmp.Or(b.documents-a.documents, a.Compare(b.Value)) })
	v.facets = s.tally.emptyFacets()
	var kept []countedValue
	witnesses, sizes := &verdict{snapshot: v.snapshot, isCounted: true}, make([]int, len(v.facets))
	places := map[int]bool{}
	for _, value := range c.values {
		if value.documents == 0 {
			break
		}
		if sizes[value.Facet]++; sizes[value.Facet] > validate.MaxFacetValues {
			v.facets[value.Facet].Partial = true
		} else if kept = append(kept, value); !places[value.witness] {
			places[value.witness] = true
			witnesses.winners = append(witnesses.winners, c.toOpen.winners[value.witness])
			witnesses.passages = append(witnesses.passages, c.toOpen.passages[value.witness])
		}
	}
	if current, err = s.openListed(ctx, s.tally.Search, witnesses); err != nil {
		return false, err
	}
	for _, value := range kept {
		facet := v.facets[value.Facet]
		texts, _ := c.toOpen.passages[value.witness].Values(facet.Key)
		if at := slices.IndexFunc(texts, func(text string) bool { return metadata.ValueOf([]byte(text)) == value.Value }); at >= 0 {
			facet.Values = append(facet.Values, &picketv1.FacetValue{Value: texts[at], Count: uint32(value.documents)})
		} else {
			c.lost = true
		}
	}
	for _, facet := range v.facets {
		slices.SortFunc(facet.Values, func(a, b *picketv1.FacetValue) int {
			return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Value, b.Value))
		})
	}
	return current, nil
}

func (t *tally) emptyFacets() (facets []*picketv1.Facet) {
	for _, key := range t.keys {
		facets = append(facets, &picketv1.Facet{Key: key})
	}
	return facets
}

// isShort reports whether some documents that belong in the verdict's count may be missing from it.
func (t *tally) isShort(v *verdict) bool {
	return t != nil && !v.count.isOver() && (v.count.lost || v.relabelled > 0 || !t.isComplete(v))
}

// overloaded returns a shard's refusal, if one shed the tally's call.
func (t *tally) overloaded() error {
	if t == nil {
		return nil
	}
	return t.Overloaded()
}

// addTo does nothing if the tally is nil.
func (t *tally) addTo(resp *picketv1.SearchResponse, v *verdict) {
	if t == nil {
		return
	}
	isOver, isShort := v.count.isOver(), t.isShort(v)
	resp.Total, resp.TotalIsLowerBound = new(uint32(min(v.count.total, validate.MaxCounted))), isOver || isShort
	if resp.Facets = v.facets; isOver {
		resp.Facets = t.emptyFacets()
	}
	for _, facet := range resp.Facets {
		facet.LeftOut, facet.Partial = isOver, facet.Partial || isShort
	}
}
