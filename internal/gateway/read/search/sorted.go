package search

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// A sortedSearch returns one chunk of each matching document, in the order of a value of their metadata, or of their ids.
//
// Each shard lists its first documents, and the first that pass the recheck win. A winner's place is then worked out
// again from what the gate shows of its label. A withheld value can only move it later, so no document that belongs
// before the winners is missed, and a stale shard changes no order.
type sortedSearch struct {
	*search
	listing listing
	// corrected has the keys of the documents that their shards had misplaced, by content id.
	corrected map[uint64]metadata.SortKey
	// winners has the documents of the latest verdict's.
	winners []placed
	// spare is how many more documents than the limit are confirmed at once. It doubles while some keep failing, so that
	// many withheld values take few rounds.
	spare int
	// isOutdated says that some text of the latest verdict that was opened could not be had.
	isOutdated bool
}

// maxSpare bounds a sortedSearch's spare.
const maxSpare = 255

// A placed document has a place in the order.
type placed struct {
	*fanout.Listed
	key metadata.SortKey
}

func (s *sortedSearch) compare(a, b placed) int {
	return cmp.Or(s.order.Compare(a.key, b.key), cmp.Compare(a.Doc, b.Doc))
}

// weighEvenly spares a sorted search its samples, since its scores only choose among the chunks of one document.
func (q *query) weighEvenly() error {
	weights := q.keywords.terms.Weigh(nil)
	if slices.Contains(weights, 0) {
		return refusal.Invalid("a search with sort may have up to %d words besides its phrases and identifiers", keyword.KeptTerms)
	}
	q.useWeights(weights)
	return nil
}

func newSortedSearch(s *search) *sortedSearch {
	return &sortedSearch{search: s, corrected: map[uint64]metadata.SortKey{}}
}

func (s *sortedSearch) ask(ctx context.Context) {
	req := s.forShards(s.hints, s.now)
	req.Listing = &wire.ListingRequest{Order: &wire.Order{Key: s.order.Key, Descending: s.order.Descending}}
	s.list(ctx, &s.listing, s.hints, req)
	s.found = s.listing.Search
}

// recheck takes the first documents that one snapshot allows.
func (s *sortedSearch) recheck(ctx context.Context) (*verdict, plan.Faults, error) {
	var all []placed
	for list := range s.listing.Lists() {
		for i := 0; i < len(list.Documents) && !list.TooManyTexts; i++ {
			d := &list.Documents[i]
			key, isCorrected := s.corrected[d.ID]
			if !isCorrected {
				key = d.SortKey()
			}
			all = append(all, placed{d, key})
		}
	}
	slices.SortFunc(all, s.compare)
	v, quota := &verdict{minScore: fanout.NoMinScore}, s.newQuota()
	s.winners = s.winners[:0]
	err := s.read.At(ctx, func(snap *gate.Snapshot) {
		if v.snapshot, v.hints = snap, snap.Hints(); s.listing.needsFence(snap) {
			return
		}
		s.noteExempt(snap, s.found)
		s.noteUnchecked(v)
		s.found.RecheckCosts(snap, s.isWithin)
		for i := 0; i < len(all) && len(v.winners) < s.limit+s.spare; i++ {
			passage, ok := s.admitLatest(snap, all[i].Listed)
			if c := all[i].Candidate(); ok && quota.take(c, &passage) {
				passage, _ = snap.Admit(c.Key, c.Chunk, &c.Text)
				s.winners, v.winners, v.passages = append(s.winners, all[i]), append(v.winners, c), append(v.passages, passage)
			}
		}
		v.tooManyTexts = s.hasTooManyTexts(snap, &s.listing)
		s.recheckNeighbours(v)
		s.recheckTally(v)
		s.overlayResults(v, s.withBestChunks())
		s.recheckCorrections(v)
	})
	return v, plan.Unsure.If(err == nil && s.listing.needsFence(v.snapshot)), err
}

// withBestChunks returns the winners that are sure to be their documents' best chunks. A patch may have made another chunk better.
func (s *sortedSearch) withBestChunks() (sure []*fanout.Candidate) {
	for _, d := range s.winners {
		if s.keywords == nil || !d.IsFollowed() {
			sure = append(sure, d.Candidate())
		}
	}
	return sure
}

func (s *sortedSearch) topUp(ctx context.Context, _ *verdict) { s.listing.Relist(ctx) }

func (s *sortedSearch) refence(ctx context.Context, _ *verdict) error {
	return s.refenceFor(ctx, &s.listing)
}

func (s *sortedSearch) catchUp(ctx context.Context, v *verdict) error { return s.refence(ctx, v) }

func (s *sortedSearch) open(ctx context.Context, v *verdict) (plan.Faults, error) {
	if v.tooManyTexts {
		return 0, refusal.Invalid("the matching documents have over %d different texts for %q, which is too many to sort: "+
			"narrow the search, or sort by a number or a date", metadata.MaxSortedTexts, s.order.Key)
	}
	if waited, err := s.compareUnchecked(ctx, v); waited {
		return plan.Changed, err
	}
	current, err := s.openListed(ctx, s.found, v)
	if err != nil && (s.dropFiltered(ctx, v, func(i int) { s.winners[i].Drop() }) || s.spare > 0) {
		s.spare = 0
		return plan.Changed, nil
	}
	s.isOutdated = !current
	return plan.Outdated.If(s.isOutdated), err
}

func (s *sortedSearch) confirm(v *verdict) plan.Faults {
	switch {
	case !s.confirmWinners(v):
		s.spare = min(2*s.spare+1, maxSpare)
		return plan.Changed
	case s.spare > 0:
		s.spare = 0
		return plan.Changed
	}
	s.lostText = s.lostText || s.isOutdated
	for list := range s.listing.Lists() {
		if list.More && s.mayHoldEarlier(&list.Documents[len(list.Documents)-1]) {
			list.Extend()
		}
	}
	return plan.CutOff.If(s.listing.WantsRelist())
}

// mayHoldEarlier reports whether a shard whose list was cut off after a document may have one that should win.
func (s *sortedSearch) mayHoldEarlier(last *fanout.Listed) bool {
	return len(s.winners) < s.limit || s.compare(placed{last, last.SortKey()}, s.winners[s.limit-1]) < 0
}

// confirmWinners holds each winner to the filter, the words and its place, and reports whether all stand.
func (s *sortedSearch) confirmWinners(v *verdict) (stand bool) {
	stand = true
	for i, d := range s.winners {
		passage := &v.passages[i]
		if passes, undecided := passage.Passes(s.where); !passes || s.dropIfUnmatched(d.Listed, passage) || !s.score(v.winners[i], passage) {
			d.Drop()
			s.lostText, stand = s.lostText || undecided || !passage.IsOpen(), false
			continue
		}
		if key := s.keyOf(passage); !bytes.Equal(key, d.key) {
			s.corrected[d.ID], stand = key, false
		}
	}
	return stand
}

// keyOf returns the place of an open passage's document, by what the gate shows of its label.
func (s *search) keyOf(passage *gate.Passage) metadata.SortKey {
	if s.order == nil || s.order.Key == "" {
		return nil
	}
	values, undecided := passage.Values(s.order.Key)
	s.lostText = s.lostText || undecided
	return s.order.KeyOf(values)
}

// score gives an open chunk the score of its sealed text and its similarity, and reports whether that matches.
func (s *search) score(c *fanout.Candidate, passage *gate.Passage) bool {
	if s.keywords == nil {
		c.Score = c.Similarity
		return c.Similarity != noVector
	}
	r := keyword.NewReader()
	defer r.Close()
	title, _ := passage.Words()
	readPassage(r, passage)
	score, matches := s.scoreOf(c, passage, r)
	if !matches { // its shard may have postings of the last format
		r.KeepLabels(true)
		readPassage(r, passage)
		score, matches = s.scoreOf(c, passage, r)
	}
	if matches {
		inTitle, inText := s.keywords.scorer.Matches(r)
		c.Score, s.keywords.confirmed[c] = score, places{title, inTitle, inText}
	}
	return matches
}
