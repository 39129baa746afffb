package shard

import (
	"slices"
	"sort"
	"strings"

	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// firstStage is how many runs of rows the first values of an order must have, to be searched together.
const firstStage = 256

// A sorter finds the first matching documents in an order, each with its best row.
//
// Numbers and dates go first, and a part's dictionary has them in order. So it searches the rows of the first few
// values, then of four times as many, and stops once no later value could get into the list. Only if the list is still
// short does it go through all the matches, for those with text or with no value.
type sorter struct {
	*lister
	order metadata.Order
	limit int
	read  ReadValues

	// kept has the first documents so far, among others, and places finds them by content id.
	kept   []listed
	places map[uint64]int
	// last is the one that a document must go before. It is nil until there have been enough.
	last *listed

	// numbers are those of the key's values in the current part.
	numbers sets.Span
	// texts is nil while only numbers and dates are wanted. readFor has the document that each was read for.
	texts   map[metadata.Value]metadata.SortKey
	readFor []listed
	// termsLeft has what termsOf has had to read for, by slot of the current part.
	termsLeft map[uint32][]uint32

	scratch        metadata.SortKey
	staged, shared sets.RunSet
}

func newSorter(l *lister, limit int, read ReadValues) *sorter {
	order := metadata.Order{Key: l.req.Listing.Order.Key, Descending: l.req.Listing.Order.Descending}
	return &sorter{lister: l, order: order, limit: limit, read: read, places: map[uint64]int{}, termsLeft: map[uint32][]uint32{}}
}

// first returns the documents of the list, and describes their order.
func (s *sorter) first(out *wire.Listing) []listed {
	s.eachPart(s.searchOrdered)
	if s.last == nil {
		s.texts = map[metadata.Value]metadata.SortKey{}
		s.eachPart(func() { s.visit(s.planRows(), s.triage, s.offer) })
	}
	if len(s.readFor) > metadata.MaxSortedTexts {
		out.TooManyTexts, s.kept = true, s.readFor
	}
	for i := range s.kept {
		out.SortKeys = append(out.SortKeys, s.kept[i].sortKey)
	}
	out.More = s.last != nil
	return s.kept
}

func (s *sorter) eachPart(search func()) {
	for i := 0; i < len(s.view.parts) && !s.done; i++ {
		s.part = &s.view.parts[i]
		s.numbers = numbersOfKey(s.part, s.order.Key)
		clear(s.termsLeft)
		search()
		s.trim()
	}
}

// searchOrdered searches the current part's documents that have a number or a date.
func (s *sorter) searchOrdered() {
	p, rest := s.part, s.numbers
	values := p.Dictionary.Values[rest.Start:rest.End]
	rest.Start += uint32(sort.Search(len(values), func(i int) bool { return values[i].Ordered() }))
	if rest.Start == rest.End {
		return
	}
	plan := s.planRows()
	planned := nearest.CountRows(plan)
	documents := planned * int(p.Size()) / p.Rows()
	if s.scorer != nil && s.scorer.Condition == nil {
		documents = min(documents, s.expectedAmong(planned))
	}
	for runs := firstStage; len(plan) > 0 && rest.Start < rest.End && !s.done && s.mayEnter(rest); runs *= 4 {
		var stage sets.Span
		if stage, rest = s.nextStage(rest, runs); len(p.ByTerm.Of(stage)) > documents {
			s.visit(plan, s.triage, s.offer) // so few match that it costs less to go through them all
			return
		}
		s.searchValues(plan, stage)
		s.trim()
	}
}

// mayEnter reports whether a document with one of some ordered values could still get into the list.
func (s *sorter) mayEnter(numbers sets.Span) bool {
	best := numbers.Start
	if s.order.Descending {
		best = numbers.End - 1
	}
	return s.last == nil || s.order.Compare(s.part.Dictionary.Values[best].AppendSortKey(nil), s.last.sortKey) <= 0
}

// nextStage splits off the first values in the order that have so many runs between them.
func (s *sorter) nextStage(numbers sets.Span, runs int) (stage, rest sets.Span) {
	split := func(count uint32) (stage, rest sets.Span) {
		if s.order.Descending {
			return sets.Span{Start: numbers.End - count, End: numbers.End}, sets.Span{Start: numbers.Start, End: numbers.End - count}
		}
		return sets.Span{Start: numbers.Start, End: numbers.Start + count}, sets.Span{Start: numbers.Start + count, End: numbers.End}
	}
	return split(uint32(sort.Search(int(numbers.End-numbers.Start), func(count int) bool {
		stage, _ := split(uint32(count))
		return len(s.part.ByTerm.Of(stage)) >= runs
	})))
}

// searchValues searches the rows of a plan that have one of some values.
func (s *sorter) searchValues(plan []sets.Run, numbers sets.Span) {
	if s.staged.Runs = append(s.staged.Runs[:0], s.part.ByTerm.Of(numbers)...); len(s.staged.Runs) > 0 {
		s.staged.Normalize(s.part.Rows())
		s.visit(s.shared.Intersect(plan, s.staged.Runs), s.triage, s.offer)
	}
}

func (s *sorter) compare(a, b *listed) int {
	if byKey := s.order.Compare(a.sortKey, b.sortKey); byKey != 0 {
		return byKey
	}
	return strings.Compare(a.Doc, b.Doc)
}

func (s *sorter) isTooLate(d *listed) bool { return s.last != nil && s.compare(d, s.last) > 0 }

// place returns a document with its key, unless that must be read, and reports whether this pass may want it.
func (s *sorter) place(slot uint32) (d listed, byText, wanted bool) {
	d = listed{Key: s.part.Key(slot), part: s.part, slot: slot}
	var hasText bool
	d.sortKey, hasText = s.orderedKey(slot)
	isOrdered, wantsOrdered := d.sortKey != nil, s.texts == nil
	byText = hasText && !isOrdered
	return d, byText, isOrdered == wantsOrdered && (byText || !s.isTooLate(&d))
}

// triage passes over the documents that can't get into the list, which is nearly all once it is full.
func (s *sorter) triage(slot, row uint32) uint32 {
	if _, _, wanted := s.place(slot); !wanted {
		return s.part.RowsOf(slot).End
	}
	return row
}

func (s *sorter) offer(slot, row uint32, points keyword.Points) {
	d, byText, wanted := s.place(slot)
	if d.row, d.points = row, points; !wanted {
		return
	}
	if at, known := s.places[d.ID]; known {
		if best := &s.kept[at]; d.isBetterRow(best) && s.confirm(&d) && d.isBetterRow(best) {
			best.row, best.points = d.row, d.points
		}
		return
	}
	if !s.confirm(&d) {
		return
	}
	if byText {
		d.sortKey = s.textKey(d)
	}
	if !s.isTooLate(&d) {
		d.sortKey = slices.Clone(d.sortKey)
		s.places[d.ID], s.kept = len(s.kept), append(s.kept, d)
	}
	if len(s.kept) == 2*s.limit {
		s.trim()
	}
}

func (d *listed) isBetterRow(than *listed) bool {
	return d.points > than.points || d.points == than.points && d.row < than.row
}

// termsOf returns the numbers of a document's values. Those of the order's key are without any that the request says are withheld.
// Values that are only unchecked stay, since the gateway may yet clear them.
func (s *sorter) termsOf(slot uint32) []uint32 {
	terms := s.part.TermsOf(slot)
	if s.withheld == nil {
		return terms
	}
	told := s.withheld[s.part.ID(slot)]
	if told == nil || told.AllValues {
		return terms
	}
	if known, ok := s.termsLeft[slot]; ok {
		return known
	}
	s.effort.Spend(readingEffort)
	if left, ok := s.valuesLeft(slot, told, s.order.Key); ok {
		terms = slices.DeleteFunc(slices.Clone(terms), func(number uint32) bool {
			return !slices.Contains(left, s.part.Dictionary.Values[number])
		})
	}
	s.termsLeft[slot] = terms
	return terms
}

// orderedKey returns a document's key if that takes no reading, and otherwise nil. It is valid until the next call.
func (s *sorter) orderedKey(slot uint32) (key metadata.SortKey, hasText bool) {
	if s.numbers.Start == s.numbers.End {
		return nil, false
	}
	var first *metadata.Value
	for _, number := range s.termsOf(slot) {
		if !isAmong(number, s.numbers) {
			continue
		}
		switch v := &s.part.Dictionary.Values[number]; {
		case !v.Ordered():
			hasText = true
		case first == nil || (v.Compare(*first) > 0) == s.order.Descending:
			first = v
		}
	}
	if first == nil {
		return nil, hasText
	}
	s.scratch = first.AppendSortKey(s.scratch[:0])
	return s.scratch, hasText
}

// textKey returns the key of a document whose values are all text. Each different text is read once.
func (s *sorter) textKey(d listed) (first metadata.SortKey) {
	var stored map[metadata.Value]string
	for _, number := range s.termsOf(d.slot) {
		if !isAmong(number, s.numbers) || s.done {
			continue
		}
		v := s.part.Dictionary.Values[number]
		key, known := s.texts[v]
		if !known {
			if stored == nil {
				stored = s.readTexts(d.hit())
			}
			text, ok := stored[v]
			if !ok {
				return metadata.UnknownKey
			}
			if key = metadata.SortKeyOf(text); s.toldWithheld(d.row) == nil { // or else it may have passed a filter by a withheld value
				s.texts[v], s.readFor = key, append(s.readFor, d)
			}
			s.done = s.done || len(s.readFor) > metadata.MaxSortedTexts
		}
		if s.order.Compare(key, first) < 0 {
			first = key
		}
	}
	return first
}

// readTexts also returns those that are withheld, which the dictionary lacks.
func (s *sorter) readTexts(of Hit) map[metadata.Value]string {
	s.shard.source.Prefetch([]Hit{of}, s.turn)
	s.effort.Spend(readingEffort)
	texts := map[metadata.Value]string{}
	for _, text := range s.read(of, s.order.Key) {
		texts[metadata.ValueOf([]byte(text))] = text
	}
	return texts
}

// trim sorts what is kept, and cuts it to the limit.
func (s *sorter) trim() {
	slices.SortFunc(s.kept, func(a, b listed) int { return s.compare(&a, &b) })
	if len(s.kept) >= s.limit {
		s.kept, s.last = s.kept[:s.limit], new(s.kept[s.limit-1])
	}
	clear(s.places)
	for i := range s.kept {
		s.places[s.kept[i].ID] = i
	}
}
