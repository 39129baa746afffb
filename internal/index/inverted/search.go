package inverted

import (
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/keyword"
)

const (
	// firstBatch is small, since every row that matches is scored exactly until enough have been collected.
	firstBatch = 8
	// unitsOfLeast is the sum that stands for the least points that are wanted. A sum that has saturated is above it.
	unitsOfLeast = 250
	// mostSorted bounds the pending rows that are sorted. There are more only where few of them have a phrase.
	mostSorted     = 512
	wordingsAtOnce = 16
	// optionalShare is the part of the least points that the terms which are left out of the sums may earn between
	// them. With more, too many rows would have to be looked up.
	optionalShare = 0.15
)

// A Collect function is given a row that may match and that has at least the points last asked for. It returns the
// points that it wants from then on, which never fall.
type Collect func(row uint32, points keyword.Points) (least keyword.Points)

// A Searcher is the reusable state of one search. It takes the runs a batch at a time, through these steps. The first
// two read every posting in the runs, at a cost that no query can make worse than its terms' lists. The others see
// few rows, once the least points that are wanted have risen.
//
//  1. It keeps only the rows that may have each pair of words in the phrases, and have each word, the rarest first.
//  2. It adds up a byte for each row, which bounds the row's points, and keeps the rows whose bytes are high enough
//     for their lengths. Terms that earn little are left out of the sums, as in Turtle and Flood's MaxScore.
//  3. It looks up each of those rows' postings, and scores them exactly.
//  4. If the query has phrases, or words that earn by standing together, it reads the row's wording. Then it
//     offers the row to the caller.
type Searcher struct {
	index   *Index
	scorer  *keyword.Scorer
	collect Collect
	effort  *Effort
	least   keyword.Points

	terms    []searchTerm  // those that the index has, by rising bound
	required []*searchTerm // those that step 1 uses, the rarest first
	pairs    []keyword.PairHash

	// How step 2 is set up, for the points that were wanted at the time.
	scaledFor keyword.Points
	unit      float32 // the points of a sum of 1
	optional  int     // how many terms it leaves out
	left      keyword.Points
	usual     keyword.Length
	stretch   [len(kernel.NibbleTable{})]float32 // by class of length
	cuts      kernel.Cuts

	batch
	postings []keyword.Posting // by number in the query
	pending  []pendingRow
	sampled  []rowPosting
}

type searchTerm struct {
	list
	number int // in the query
	bound  keyword.Points
	// atMost is what each posting earns at the usual length, and table is that in units.
	atMost [keyword.Postings]keyword.Points
	table  kernel.NibbleTable
}

// A pendingRow has been scored, but for its wording.
type pendingRow struct {
	row uint32
	sum keyword.Sum
}

// Search collects each row in the runs that may match and has at least so many points.
func (s *Searcher) Search(
	x *Index, scorer *keyword.Scorer, runs []Run, least keyword.Points, effort *Effort, collect Collect,
) {
	s.index, s.scorer, s.least, s.effort, s.collect = x, scorer, least, effort, collect
	defer s.finish()
	if !s.openTerms() {
		return
	}
	for row, size := uint32(0), firstBatch; len(runs) > 0 && !effort.stopped; size = min(2*size, batchGroups) {
		if runs, row = s.fill(runs, row, size); len(s.groups) == 0 {
			return
		}
		s.skipPlainLists()
		if s.keepRequired() {
			s.keepPromising()
			s.scoreRows()
			s.offerPending()
		}
	}
}

// openTerms reports whether any row can match.
func (s *Searcher) openTerms() bool {
	query := s.scorer.Terms
	s.postings = append(s.postings[:0], make([]keyword.Posting, len(query))...)
	s.terms, s.required, s.scaledFor = s.terms[:0], s.required[:0], -1
	s.pairs = s.scorer.PhrasePairs()
	s.usual = s.scorer.MeanLength()
	for i := range query {
		t := searchTerm{list: s.index.list(query[i].Term), number: i}
		if t.count == 0 && query[i].Required {
			return false
		}
		if t.count == 0 {
			continue
		}
		t.bound = s.scorer.AtMost(i, keyword.Postings-1, 0)
		for p := range t.atMost {
			t.atMost[p] = s.scorer.AtMost(i, keyword.Posting(p), s.usual)
		}
		s.terms = append(s.terms, t)
	}
	slices.SortFunc(s.terms, func(a, b searchTerm) int { return int(a.bound - b.bound) })
	for i := range s.terms {
		// A term that nearly every row has would rule out too few.
		if t := &s.terms[i]; query[t.number].Required && t.count < s.index.Rows()-s.index.Rows()/4 {
			s.required = append(s.required, t)
		}
	}
	slices.SortFunc(s.required, func(a, b *searchTerm) int { return a.count - b.count })
	for class := range s.stretch {
		s.stretch[class] = s.scorer.Stretch(s.usual, keyword.Length(max(0, int(s.usual)-2*class)))
	}
	s.stretch[len(s.stretch)-1] = s.scorer.Stretch(s.usual, 0)
	return len(s.terms) > 0
}

func (s *Searcher) finish() {
	clear(s.terms)
	s.index, s.scorer, s.effort, s.collect = nil, nil, nil, nil
}

// skipPlainLists drops the postings before the batch, so that the rest are soon found.
func (s *Searcher) skipPlainLists() {
	for i := range s.terms {
		t := &s.terms[i]
		t.plain = plainFrom(t.plain, s.stretches[0].Start)
	}
}

// These make a sum of 1 of any posting, and keep the rows that have one.
var (
	presence = kernel.NibbleTable{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	present  = kernel.Cuts{ByClass: kernel.NibbleTable{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}}
)

// keepRequired is step 1. It reports whether any row is left.
func (s *Searcher) keepRequired() bool {
	for _, hash := range s.pairs {
		s.effort.Spend(len(s.groups) / 4)
		if !s.keepPair(s.index, hash) {
			return false
		}
	}
	if len(s.pairs) > 1 {
		s.dropEmpty()
	}
	for _, t := range s.required {
		s.addTerm(t, &presence)
		s.keepReaching(&present)
		if s.dropEmpty(); len(s.groups) == 0 {
			return false
		}
	}
	return true
}

// keepPromising is step 2.
func (s *Searcher) keepPromising() {
	if s.scaledFor != s.least {
		s.scale()
	}
	for i := range s.terms[s.optional:] {
		t := &s.terms[s.optional+i]
		s.addTerm(t, &t.table)
	}
	s.keepReaching(&s.cuts)
}

func (s *Searcher) addTerm(t *searchTerm, table *kernel.NibbleTable) {
	s.effort.Spend(s.add(&t.list, table) / postingsPerEffort)
}

func (s *Searcher) keepReaching(cuts *kernel.Cuts) {
	kernel.KeepReaching(s.masks, s.sums[:], s.index.groupLengths(), s.groups, cuts)
	s.effort.Spend(len(s.groups))
}

// scale chooses the terms that are added up, and the unit of their sums.
func (s *Searcher) scale() {
	s.scaledFor, s.optional, s.left = s.least, 0, 0
	for s.optional < len(s.terms)-1 && float32(s.left+s.terms[s.optional].bound) < optionalShare*float32(s.least) {
		s.left += s.terms[s.optional].bound
		s.optional++
	}
	s.unit = float32(max(s.least-s.left, s.terms[len(s.terms)-1].bound/2)) / unitsOfLeast
	for i := range s.terms[s.optional:] {
		t := &s.terms[s.optional+i]
		for p := 1; p < len(t.table); p++ {
			t.table[p] = uint8(min(float32(t.atMost[p])/s.unit+1, math.MaxUint8))
		}
	}
	s.cuts.Usual = uint8(s.usual)
	units := float32(s.least-s.left) / s.unit
	for class, stretch := range s.stretch {
		s.cuts.ByClass[class] = uint8(min(max(units/stretch, 1), math.MaxUint8))
	}
}

// scoreRows is step 3. It leaves the rows that may have enough points pending.
func (s *Searcher) scoreRows() {
	s.pending = s.pending[:0]
	for row := range s.rows {
		for i := range s.terms {
			s.postings[s.terms[i].number] = s.terms[i].at(row)
		}
		s.effort.Spend(2 * len(s.terms))
		if sum, ok := s.scorer.Add(s.postings, s.index.lengths[row]); ok && sum.AtMost() >= s.least {
			s.pending = append(s.pending, pendingRow{row, sum})
		}
	}
}

// offerPending is step 4. The best rows go first, so that the least points rise past the others.
func (s *Searcher) offerPending() {
	if len(s.pending) <= mostSorted {
		slices.SortFunc(s.pending, func(a, b pendingRow) int { return int(b.sum.AtMost() - a.sum.AtMost()) })
	}
	for some := range slices.Chunk(s.pending, wordingsAtOnce) {
		some = slices.DeleteFunc(some, func(p pendingRow) bool { return p.sum.AtMost() < s.least })
		s.touchWordings(some)
		for _, p := range some {
			var wording keyword.Wording
			if s.scorer.NeedsWording(p.sum) {
				wording = s.index.wording(p.row)
				s.effort.Spend(10 + len(wording)/32)
			}
			if points, ok := s.scorer.Finish(p.sum, wording); ok && points >= s.least {
				s.offer(p.row, points)
			}
		}
	}
}

// touchWordings loads the wordings that some rows need, in loops so tight that the cache misses overlap.
func (s *Searcher) touchWordings(rows []pendingRow) {
	const cacheLine = 64
	x, touched := s.index, s.touched
	for _, p := range rows {
		if s.scorer.NeedsWording(p.sum) {
			touched += uint32(x.wordingEnds[p.row])
		}
	}
	for _, p := range rows {
		if !s.scorer.NeedsWording(p.sum) {
			continue
		}
		wording := x.wording(p.row)
		for at := 0; at < min(len(wording), 5*cacheLine); at += cacheLine {
			touched += uint32(wording[at])
		}
	}
	s.touched = touched
}

func (s *Searcher) offer(row uint32, points keyword.Points) {
	if s.effort.stopped {
		return
	}
	s.least = s.collect(row, points)
}
