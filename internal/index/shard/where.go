package shard

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/nearest"
	"larkmoor.example/picket/internal/metadata"
)

// A condition is one clause of a search's filter, in the numbers of the part being searched.
type condition struct {
	numbers []span
	negated bool
	column  *column
	// table says whether each of a narrow column's terms meets it, as 0 or 1.
	table [256]uint8
	// runs counts the runs of its terms.
	runs int
}

// resolveWhere sets q.conditions, those with the fewest runs first. It reports whether any document can meet them.
func (q *searcher) resolveWhere() bool {
	q.conditions, q.numbers = q.conditions[:0], q.numbers[:0]
	for i := range q.where {
		if c := q.resolve(&q.where[i]); len(c.numbers) > 0 {
			q.conditions = append(q.conditions, c)
		} else if !c.negated {
			return false
		}
	}
	slices.SortFunc(q.conditions, func(a, b condition) int { return a.runs - b.runs })
	return true
}

var onlyUnchecked = []metadata.Interval{{First: metadata.Unchecked, Last: metadata.Unchecked}}

func (q *searcher) resolve(clause *metadata.Clause) condition {
	c, first := condition{negated: clause.Negated}, len(q.numbers)
	if column := q.part.dictionary.find(clause.Field); column != nil {
		if !clause.Negated {
			q.numbers = q.part.dictionary.appendNumbers(q.numbers, column, onlyUnchecked)
		}
		q.numbers = q.part.dictionary.appendNumbers(q.numbers, column, clause.Intervals)
		c.numbers, c.column = q.numbers[first:], column
	}
	for _, numbers := range c.numbers {
		c.runs += len(q.part.byTerm.of(numbers))
	}
	if len(c.numbers) > 0 && c.column.narrow != nil {
		c.fillTable()
	}
	return c
}

func (c *condition) fillTable() {
	first := c.column.numbers.start
	for term := range c.column.numbers.end - first + 1 {
		if (term > 0 && c.has(first+term-1)) != c.negated {
			c.table[term] = 1
		}
	}
}

func (c *condition) has(number uint32) bool {
	if len(c.numbers) == 1 {
		return number-c.numbers[0].start < c.numbers[0].end-c.numbers[0].start
	}
	return covers(c.numbers, number)
}

func (c *condition) holds(p *catalog, slot uint32) bool {
	switch col := c.column; {
	case col.narrow != nil:
		return c.table[col.narrow[slot]] != 0
	case col.wide != nil:
		return (col.wide[slot] > 0 && c.has(col.numbers.start+col.wide[slot]-1)) != c.negated
	}
	return slices.ContainsFunc(p.termsOf(slot), c.has) != c.negated
}

func allHold(conditions []condition, p *catalog, slot uint32) bool {
	for i := range conditions {
		if !conditions[i].holds(p, slot) {
			return false
		}
	}
	return true
}

// Costs in about nanoseconds. Only their ratios matter.
const (
	listRunCost    = 20 // finding one run of a single term, and scanning from it
	sortRunCost    = 16 // gathering and sorting one run of a term
	columnSlotCost = 2  // testing one document in a column
	termsSlotCost  = 40 // testing one document by its own terms
)

// Where a filter keeps a fair share of very many documents, the engine's refusals cost less than listing them.
// Samples tell the share.
const (
	samples = 64
	// fewestMet is how many of the samples must meet the filter. Below that, recall would fall.
	fewestMet = 8
	// keptDocuments is how many documents the filter must keep.
	keptDocuments = 2048
	// refusalsCost is about what the refusals cost, and the lower kth score that comes with them.
	refusalsCost = 250_000
)

// applyWhere narrows runs of whole documents to those that meet the conditions, or else leaves that to wants.
// It takes the cheaper way: from a condition's terms to their rows, or from the rows to their terms.
func (q *searcher) applyWhere(runs []run) []run {
	p := q.part
	for i := range q.conditions {
		c, rows := &q.conditions[i], nearest.CountRows(runs)
		documents, slotCost := rows*int(p.size())/p.rows(), termsSlotCost
		if c.column.narrow != nil || c.column.wide != nil {
			slotCost = columnSlotCost
		}
		oneTerm := len(c.numbers) == 1 && c.numbers[0].end-c.numbers[0].start == 1 && !c.negated
		ownRuns := c.runs * rows / p.rows() // of its terms, among these rows
		listCost := min(documents*slotCost, c.runs*sortRunCost)
		if oneTerm {
			listCost = min(listCost, ownRuns*listRunCost)
		}
		switch {
		case rows == 0:
			return nil
		case listCost > refusalsCost+q.searchCost(rows) && q.manyMeet(q.conditions[i:], runs, rows, documents):
			return runs
		case oneTerm && (len(q.conditions) == 1 || ownRuns < documents/4):
			runs = q.keep(runs, p.byTerm.of(c.numbers[0])) // one term's runs are sorted already
		case c.runs*sortRunCost < documents*slotCost:
			runs = q.keep(runs, q.rowsMeeting(c))
		default:
			return q.scanWhere(q.conditions[i:], runs)
		}
	}
	return runs
}

// searchCost estimates what the engine would spend on so many rows of the part. Where that is much, listing pays.
func (q *searcher) searchCost(rows int) int {
	if vectors, ok := q.part.segment.vectors.(*nearest.Segment); ok {
		return vectors.Cost(rows)
	}
	return rows
}

// manyMeet reports whether enough of some evenly spaced rows of the runs meet all the conditions.
func (q *searcher) manyMeet(conditions []condition, runs []run, rows, documents int) bool {
	if first := &conditions[0]; !first.negated && first.runs < keptDocuments/8 {
		return false // so few runs are quick to list, whatever they hold
	}
	met, step := 0, max(1, rows/samples)
	next := step / 2
	for _, r := range runs {
		length := int(r.End - r.Start)
		for ; next < length; next += step {
			if allHold(conditions, q.part.catalog, q.part.slotOf(r.Start+uint32(next))) {
				met++
			}
		}
		next -= length
	}
	return met >= fewestMet && documents*met/samples >= keptDocuments
}

// rowsMeeting returns all the rows that meet a condition, in q.other.
func (q *searcher) rowsMeeting(c *condition) []run {
	q.other.runs = q.other.runs[:0]
	for _, numbers := range c.numbers {
		q.other.runs = append(q.other.runs, q.part.byTerm.of(numbers)...)
	}
	q.other.normalize(q.part.rows())
	if c.negated {
		q.other.invert(q.part.rows())
	}
	return q.other.runs
}

// scanWhere tests each document of the runs, 64 at a time.
func (q *searcher) scanWhere(conditions []condition, runs []run) []run {
	p, kept := q.part.catalog, q.set.spare[:0]
	var pace pacer
	for _, r := range runs {
		slots := p.slotsOf(r)
		for start := slots.start; start < slots.end; start += 64 {
			some := span{start, min(start+64, slots.end)}
			met := ^uint64(0) >> (64 - (some.end - start))
			for i := 0; i < len(conditions) && met != 0; i++ {
				pace.step(1)
				met = conditions[i].sift(p, some, met)
			}
			for met != 0 {
				first := bits.TrailingZeros64(met)
				end := first + bits.TrailingZeros64(^(met >> first))
				entries := p.entries[start:]
				kept = appendRun(kept, run{Start: entries[first].rows, End: entries[end].rows})
				met &^= 1<<end - 1
			}
		}
	}
	q.set.runs, q.set.spare = kept, q.set.runs
	return kept
}

// sift takes a bit for each of up to 64 slots, and clears those of the slots that don't meet the condition.
// Columns are read without a branch, since no predictor could learn them.
func (c *condition) sift(p *catalog, slots span, candidates uint64) (met uint64) {
	switch col := c.column; {
	case col.narrow != nil:
		for i, term := range col.narrow[slots.start:slots.end] {
			met |= uint64(c.table[term]) << (i & 63)
		}
	case col.wide != nil && len(c.numbers) == 1:
		first, count := c.numbers[0].start-col.numbers.start+1, uint64(c.numbers[0].end-c.numbers[0].start)
		for i, term := range col.wide[slots.start:slots.end] {
			met |= (uint64(term-first) - count) >> 63 << (i & 63)
		}
		if c.negated {
			met = ^met
		}
	default:
		for rest := candidates; rest != 0; rest &= rest - 1 {
			if i := bits.TrailingZeros64(rest); c.holds(p, slots.start+uint32(i)) {
				met |= 1 << i
			}
		}
	}
	return met & candidates
}

// keep returns the rows that are in both lists, in q.set.
func (q *searcher) keep(runs, other []run) []run {
	if len(other) == 0 {
		return nil
	}
	both := q.set.intersect(runs, other)
	q.set.runs = append(q.set.runs[:0], both...) // it may be the other list itself, whose memory is about to be reused
	return q.set.runs
}

// invert replaces normal runs by the gaps between them, below rows.
func (s *runSet) invert(rows int) {
	gaps, at := s.spare[:0], uint32(0)
	for _, r := range s.runs {
		gaps, at = appendRun(gaps, run{Start: at, End: r.Start}), r.End
	}
	s.runs, s.spare = appendRun(gaps, run{Start: at, End: uint32(rows)}), s.runs
}
