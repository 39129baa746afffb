package search

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// A late document may belong in an answer although its shard did not propose it. Either it was patched after the shard had
// answered, or it was indexed in time for the count and not for the results. To ask the shards or to recheck again would only
// bring newer writes. So the gateway reads such documents, and judges them at the same snapshot as the rest.

// judgesPatched reports whether a patch can bring a document into the answer.
func (q *query) judgesPatched() bool { return q.keywords != nil || q.goesByValues() }

// goesByValues reports whether metadata decides on a document or its place, other than by having the query's words.
func (q *query) goesByValues() bool {
	return len(q.where) > 0 || q.order != nil && q.order.Key != "" || q.recency != nil || q.keywords != nil && q.keywords.terms.Condition != nil
}

func (v *verdict) add(c *fanout.Candidate, passage gate.Passage) {
	v.winners, v.passages = append(v.winners, c), append(v.passages, passage)
}

func (v *verdict) versions() uint64 { return v.snapshot.Token().Pair[token.Versions].Revision }

// noteUnshown sets aside for mergeLate a document that a count has admitted and the results lack, if this page has room
// for it. Those that are sure to pass the filter can fill the page, and then no more are needed.
func (s *search) noteUnshown(v *verdict, d *fanout.Listed, passage *gate.Passage) {
	c := v.count
	if len(v.winners)+c.sureToShow >= s.limit || s.page.shownOf(d.ID, passage) > 0 {
		return
	}
	if _, withholds := passage.Withholds(); !withholds && !d.IsFollowed() && !d.WithoutValues() {
		c.sureToShow++
	}
	opened, _ := v.snapshot.Admit(d.Key, d.Chunk, &d.Candidate().Text)
	c.unshown.snapshot = v.snapshot
	c.unshown.add(d.Candidate(), opened)
}

// leaveToShards has the next recheck wait for the shards to index the verdict's late documents, which could not be read. They
// may not match, so their size must refuse no search.
func (s *search) leaveToShards(v *verdict) { s.leftToShards = v.versions() }

// countPatched counts the patched documents that match, and reports whether it could read them.
func (s *search) countPatched(ctx context.Context, c *count) (ok bool) {
	matches, ok := s.readLate(ctx, s.tally.Search, &c.patched, s.mayHaveRisen)
	c.lost = c.lost || c.patched.undecided
	first := len(c.toOpen.winners)
	for _, m := range matches {
		c.toOpen.add(m.Candidate, m.passage)
	}
	if len(matches) > 0 {
		s.countByLabels(c, first, len(c.toOpen.winners))
	}
	return ok
}

// mayHaveRisen reports whether a patch that gave a document an open passage's label may have brought it into the answer. A
// patch changes no text and no vector. So unless the search goes by values, or they have one of its words, the shard's word stands.
func (s *search) mayHaveRisen(passage *gate.Passage) bool {
	if s.goesByValues() {
		return true
	}
	r := keyword.NewReader()
	defer r.Close()
	r.Read("", "")
	r.WithValues(r.ReadValues(passage.SearchedValues()))
	return s.keywords.scorer.HasAnyTerm(r)
}

// A match is an open chunk, with its place in the answer.
type match struct {
	*fanout.Candidate
	passage gate.Passage
	key     metadata.SortKey
	// opener is nil for a chunk that was among the winners already.
	opener *fanout.Search
}

func (s *search) compareMatches(a, b match) int {
	byName, byScore := cmp.Compare(a.Doc, b.Doc), cmp.Compare(b.Score, a.Score)
	if s.order != nil {
		return cmp.Or(s.order.Compare(a.key, b.key), byName, byScore, cmp.Compare(a.Chunk, b.Chunk))
	}
	return cmp.Or(byScore, byName, cmp.Compare(a.Chunk, b.Chunk))
}

// A search reads at most mostSiblings further chunks of late documents, each of which takes siblingBytes beside its text.
const mostSiblings, siblingBytes = 4096, 512

// readLate returns the chunks that match, of those late documents whose labels pass the filter and are wanted. It is given
// one chunk of each. It reports false if it can't read them all.
func (s *search) readLate(
	ctx context.Context, opener *fanout.Search, late *verdict, isWanted func(*gate.Passage) bool,
) (matches []match, ok bool) {
	if len(late.winners) == 0 {
		return nil, true
	}
	if current, err := s.openListed(ctx, opener, late); err != nil || !current {
		return nil, false
	}
	chunks, siblings := &verdict{snapshot: late.snapshot}, 0
	for i, c := range late.winners {
		passage := &late.passages[i]
		passes, undecided := passage.Passes(s.where)
		if late.undecided = late.undecided || undecided; passes && isWanted(passage) {
			chunks.add(c, *passage)
			siblings += int(s.chunksToScore(passage)) - 1
		}
	}
	if siblings > mostSiblings || s.Host.Charge(ctx, siblings*siblingBytes) != nil {
		return nil, false
	}
	for i, c := range chunks.winners {
		s.admitSiblings(chunks, opener, c, &chunks.passages[i])
	}
	if missing, err := opener.Open(ctx, chunks.winners, func() error { return s.chargeBytes(ctx, chunks) }); err != nil || len(missing) > 0 {
		return nil, false
	}
	if s.vector != nil && s.measure(ctx, chunks) != nil {
		return nil, false
	}
	for i, c := range chunks.winners {
		if passage := &chunks.passages[i]; s.score(c, passage) {
			matches = append(matches, match{c, *passage, s.keyOf(passage), opener})
		}
	}
	return matches, true
}

// measuredAtOnce bounds the documents that one call of measure has in memory.
const measuredAtOnce = 8

// noVector is the similarity of a chunk that has no vector.
const noVector = fanout.NoMinScore

var errTooManyVectors = errors.New("the vectors of the late documents are too many to read")

// measure gives a verdict's winners their similarity to the query. A passage has no vector, so it reads their whole content.
func (s *search) measure(ctx context.Context, v *verdict) error {
	size := 4 * len(s.vector) * len(v.winners)
	if size > maxAnswer {
		return errTooManyVectors
	}
	if err := s.Host.Charge(ctx, size); err != nil {
		return err
	}
	places := map[uint64][]int{} // by content id
	for i, c := range v.winners {
		places[c.ID] = append(places[c.ID], i)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(measuredAtOnce)
	for _, chunks := range places {
		group.Go(func() error {
			whole, err := v.passages[chunks[0]].FetchContent(ctx, s.fetchSealed)
			if err != nil {
				return err
			}
			for _, i := range chunks {
				v.winners[i].Similarity = noVector
				if cosine, ok := v.passages[i].Similarity(whole, s.Space, s.vector); ok {
					v.winners[i].Similarity = cosine
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *search) fetchSealed(ctx context.Context, key content.Key, shard int, retracted []uint32) (gate.Content, error) {
	return s.Index.FetchSealed(ctx, s.layout, key, shard, retracted)
}

// chunksToScore counts all those of a passage's document, if the search has words or a vector to hold them to.
func (s *search) chunksToScore(passage *gate.Passage) uint32 {
	if s.keywords == nil && s.vector == nil {
		return 1
	}
	return passage.Chunks()
}

// admitSiblings adds the others of those.
func (s *search) admitSiblings(to *verdict, opener *fanout.Search, c *fanout.Candidate, passage *gate.Passage) {
	count := s.chunksToScore(passage)
	for chunk := range count {
		if chunk == c.Chunk || count == 1 {
			continue
		}
		other := opener.Neighbour(c, chunk)
		if sibling, ok := passage.Sibling(chunk, &other.Text); ok {
			to.add(other, sibling)
		}
	}
}

// mergeLate gives the late documents' chunks their places among the confirmed winners. If it can't read them all, it has the
// shards asked again.
func (s *search) mergeLate(ctx context.Context, v *verdict) (plan.Faults, error) {
	if v.relabelled > 0 {
		return 0, nil
	}
	late, ok := s.readLate(ctx, s.found, v.patched, s.mayHaveRisen)
	s.lostText = s.lostText || v.patched.undecided
	if ok && v.count != nil && !s.lostText {
		var unshown []match
		unshown, ok = s.readLate(ctx, s.tally.Search, &v.count.unshown, func(*gate.Passage) bool { return true })
		late = append(late, unshown...)
	}
	late = append(late, s.readResaved(ctx, v)...)
	if ok && len(late) == 0 {
		return 0, nil
	}
	if !ok || !s.place(ctx, v, late) {
		s.leaveToShards(v)
		return plan.Changed, nil
	}
	return 0, s.chargeBytes(ctx, v)
}

// place makes the verdict's winners the first of its own and some late chunks. It reports whether it could get their context.
func (s *search) place(ctx context.Context, v *verdict, all []match) (ok bool) {
	for i, c := range v.winners {
		all = append(all, match{Candidate: c, passage: v.passages[i], key: s.keyOf(&v.passages[i])})
	}
	slices.SortStableFunc(all, s.compareMatches)
	all = slices.CompactFunc(all, func(a, b match) bool { return idOf(a.Candidate) == idOf(b.Candidate) })
	quota := s.newQuota()
	all = slices.DeleteFunc(all, func(m match) bool {
		return s.page.hasShown(m.Candidate, &m.passage) || !quota.take(m.Candidate, &m.passage)
	})
	all = v.firstOf(all, s.limit)
	for _, opener := range s.openers() {
		if !s.openContext(ctx, v.snapshot, opener, all) {
			return false
		}
	}
	v.winners, v.passages = nil, nil
	for _, m := range all {
		v.add(m.Candidate, m.passage)
	}
	return true
}

// openers returns the searches through which late documents are read.
func (s *search) openers() []*fanout.Search {
	if s.tally == nil {
		return []*fanout.Search{s.found}
	}
	return []*fanout.Search{s.found, s.tally.Search}
}

// openContext gives their context to the matches that came through an opener, and reports whether it could.
func (s *search) openContext(ctx context.Context, snap *gate.Snapshot, opener *fanout.Search, matches []match) (ok bool) {
	v := &verdict{snapshot: snap}
	var places []int
	for i, m := range matches {
		if m.opener == opener {
			v.add(m.Candidate, m.passage)
			places = append(places, i)
		}
	}
	s.recheckNeighbours(v)
	missing, err := opener.Open(ctx, v.neighbours, func() error { return s.chargeBytes(ctx, v) })
	for i, place := range places {
		matches[place].passage = v.passages[i]
	}
	return err == nil && len(missing) == 0
}
