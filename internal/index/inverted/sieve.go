package inverted

import (
	"math/bits"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// wordingEffort is that of reading one row's wording.
const wordingEffort = 40

// A Sieve holds an index's rows to the condition of a query with operators, 64 at a time.
//
// Postings can't settle everything: a wording has only hashes of a phrase, and a title may have been withheld since. So
// there are two questions, whether a row may meet a condition and whether it surely does, and a negation swaps them. The
// caller reads the text of a row for which the answers differ.
type Sieve struct {
	Facts
	index  *Index
	root   *keyword.Condition
	effort *Effort

	lists     map[keyword.Term]list
	made      map[keyword.Term]bool        // as in searchTerm
	documents map[keyword.Term][]Run       // for each HasValueTerm
	rows      map[*keyword.Condition][]Run // for each HasValue
	prefixes  []prefixList
	// isSimilar says that the rows are taken to meet every part with OrSimilar.
	isSimilar bool
	// checksWordings says that the condition has a phrase, or a term of the title.
	checksWordings bool

	batch
	// stack has the masks of the conditions that are being judged.
	stack []uint64
}

// Facts are what a Sieve needs besides the postings.
type Facts struct {
	Documents Documents
	// RowsMeeting returns the rows whose documents meet a clause.
	RowsMeeting func(*metadata.Clause) []Run
	// Doubted has the rows that may have been indexed with words or values that must no longer count.
	Doubted []Run
	// Hopeful says that the caller's caller reads each row that it is given, so a likely match may pass for a sure one.
	Hopeful bool
	// Proves is asked otherwise whether a row that has been offered surely has a phrase.
	Proves func(phrase *keyword.Condition, row uint32) bool
	// HasExcluded is asked whether a row surely has a phrase that would rule it out, once its wording has that.
	HasExcluded func(v *Sieve, phrase *keyword.Condition, row uint32) bool
	// isCensus says that the sieve only counts work (census.go).
	isCensus bool
}

var sieves = sync.Pool{New: func() any {
	return &Sieve{
		lists: map[keyword.Term]list{}, made: map[keyword.Term]bool{},
		documents: map[keyword.Term][]Run{}, rows: map[*keyword.Condition][]Run{},
	}
}}

// NewSieve returns a sieve for some runs of an index. It must be closed before anything that it found is relied on.
func NewSieve(x *Index, c *keyword.Condition, runs []Run, facts Facts, effort *Effort) *Sieve {
	v := sieves.Get().(*Sieve)
	v.Facts, v.index, v.root, v.effort, v.isSimilar = facts, x, c, effort, false
	v.checksWordings = false
	for part := range c.All() {
		v.checksWordings = v.checksWordings || checksWording(part)
		switch _, known := v.lists[part.Term]; {
		case part.Test == keyword.HasValue:
			v.rows[part] = facts.RowsMeeting(part.Clause)
		case known:
		case part.Test == keyword.HasTerm:
			v.lists[part.Term], v.made[part.Term] = x.listWithValues(part.Term, runs, v.Documents, effort)
		case part.Test == keyword.HasValueTerm:
			if _, known := v.documents[part.Term]; !known {
				v.documents[part.Term] = x.documentsWith(part.Term, runs, v.Documents, effort)
			}
		case part.Test == keyword.HasPrefix:
			v.prefixes = slices.Grow(v.prefixes, 1)[:len(v.prefixes)+1] // an earlier search's memory is used again
			p := &v.prefixes[len(v.prefixes)-1]
			if p.of, v.lists[part.Term] = part, (list{}); v.gatherPrefix(p, runs) {
				v.lists[part.Term] = p.list()
			}
		}
	}
	return v
}

// Close verifies what is left to. It must not be deferred: a sieve that has tripped over damage is not used again.
func (v *Sieve) Close() {
	for _, l := range v.lists {
		v.index.verifyPlain(l.plain)
	}
	for i := range v.prefixes {
		v.prefixes[i].uncovered = nil
	}
	clear(v.lists)
	clear(v.made)
	clear(v.documents)
	clear(v.rows)
	v.Facts, v.index, v.effort, v.prefixes = Facts{}, nil, nil, v.prefixes[:0]
	sieves.Put(v)
}

// hasPrefixes is false if the sieve is nil.
func (v *Sieve) hasPrefixes() bool { return v != nil && len(v.prefixes) > 0 }

// keepPossible keeps the rows that may meet the condition, in the groups at some places of a search's batch.
func (v *Sieve) keepPossible(b *batch, places []uint8) {
	groups, masks := v.room.groups[:len(places)], v.room.masks[:len(places)]
	for i, place := range places {
		groups[i], masks[i] = b.groups[place], b.masks[place]
	}
	v.take(groups, masks)
	v.keepPossibleInBatch()
	for i, place := range places {
		b.masks[place] = masks[i]
	}
}

func (v *Sieve) keepPossibleInBatch() {
	masks := v.masks
	for i := range v.prefixes {
		for j, group := range v.groups {
			v.dropOtherForms(&v.prefixes[i], group, masks[j])
		}
	}
	if v.checksWordings { // so that it checks no more of them than a census counts
		v.keep(v.root, masks, standard{byPostings: true})
	}
	v.keep(v.root, masks, standard{})
	v.masks = masks
}

// IsSure reports whether a row that a search has offered surely matches, with the points that it was offered with.
func (v *Sieve) IsSure(row uint32) bool {
	groups, masks := append(v.room.groups[:0], row/groupRows), append(v.room.masks[:0], 1<<(row%groupRows))
	for i := range v.prefixes {
		if !v.Hopeful && v.prefixes[i].onlyUncovered(groups[0], masks[0]) != 0 {
			return false
		}
	}
	v.take(groups, masks)
	v.keep(v.root, masks, standard{surely: true})
	return masks[0] != 0
}

// AppendIfSimilar appends the rows of some runs that may match a hybrid search, if their vectors are similar enough.
func (v *Sieve) AppendIfSimilar(to, runs []Run) []Run {
	v.isSimilar = true
	for row := uint32(0); len(runs) > 0 && !v.effort.stopped; {
		runs, row = v.fill(runs, row, batchGroups)
		v.keepPossibleInBatch()
		for i, mask := range v.masks {
			for first := v.groups[i] * groupRows; mask != 0; mask &= mask + mask&-mask {
				start := uint32(bits.TrailingZeros64(mask))
				to = appendRows(to, Run{Start: first + start, End: first + start + uint32(bits.TrailingZeros64(^(mask >> start)))})
			}
		}
	}
	return to
}

// A standard is what some rows are held to: that they may meet a condition, or surely do.
type standard struct {
	surely bool
	// negated says that meeting it counts against a row.
	negated bool
	// byPostings says that no wording may be read.
	byPostings bool
}

func isEmpty(masks []uint64) bool {
	return !slices.ContainsFunc(masks, func(mask uint64) bool { return mask != 0 })
}

// push returns a copy of some masks, which lasts until the stack is cut back.
func (v *Sieve) push(masks []uint64) []uint64 {
	v.stack = append(v.stack, masks...)
	return slices.Clip(v.stack[len(v.stack)-len(masks):])
}

func remove(masks, others []uint64) {
	for i, other := range others {
		masks[i] &^= other
	}
}

// keep clears the bits of the batch's rows for which the answer is no.
func (v *Sieve) keep(c *keyword.Condition, masks []uint64, by standard) {
	if isEmpty(masks) || c.OrSimilar && v.isSimilar {
		return
	}
	v.effort.Spend(1 + len(masks)/2)
	height := len(v.stack)
	switch c.Test {
	case keyword.AllOf:
		for _, operand := range c.Operands {
			v.keep(operand, masks, by)
		}
	case keyword.AnyOf:
		failing := v.push(masks)
		v.dropAny(c.Operands, failing, by)
		remove(masks, failing)
	case keyword.NoneOf:
		v.dropAny(c.Operands, masks, standard{!by.surely, !by.negated, by.byPostings})
	default:
		if by.surely && len(v.Doubted) > 0 {
			remove(masks, v.keepWithin(v.push(masks), v.Doubted))
		}
		v.keepLeaf(c, masks, by)
	}
	v.stack = v.stack[:height]
}

// dropAny clears the bits of the rows for which any of some conditions answers yes.
func (v *Sieve) dropAny(conditions []*keyword.Condition, masks []uint64, by standard) {
	meeting := v.push(masks)
	for _, c := range conditions {
		copy(meeting, masks)
		v.keep(c, meeting, by)
		remove(masks, meeting)
	}
}

func (v *Sieve) keepLeaf(c *keyword.Condition, masks []uint64, by standard) {
	if by.byPostings && (c.Test == keyword.HasPhrase || c.InTitle && by.surely) {
		if by.surely {
			clear(masks)
		}
		return
	}
	switch c.Test {
	case keyword.HasTerm:
		if v.keepListed(masks, c.Term, c.InTitle); c.InTitle && by.surely {
			v.keepByWording(c, masks, keyword.Compelling)
		}
	case keyword.HasPhrase:
		v.keepPhrase(c, masks, by)
	case keyword.HasPrefix:
		if v.keepListed(masks, c.Term, false); by.surely && (by.negated || !v.Hopeful) {
			p := &v.prefixes[slices.IndexFunc(v.prefixes, func(p prefixList) bool { return p.of.Term == c.Term })]
			for i, group := range v.groups {
				masks[i] &^= p.onlyUncovered(group, masks[i])
			}
		}
	case keyword.HasValueTerm:
		if v.keepWithin(masks, v.documents[c.Term]); by.surely && c.NeedsValues() {
			clear(masks)
		}
	default:
		v.keepWithin(masks, v.rows[c])
	}
}

func (v *Sieve) keepPhrase(c *keyword.Condition, masks []uint64, by standard) {
	if v.isCensus { // it is taken to rule no row out
		if by.negated {
			clear(masks)
		}
		return
	}
	if len(masks) > 1 {
		v.keepPairs(c, masks)
	}
	switch {
	case !by.surely:
		v.keepByWording(c, masks, keyword.Unknown)
	case by.negated:
		v.keepByWording(c, masks, keyword.Likely)
		v.keepRows(masks, func(row uint32) bool { return v.effort.stopped || v.HasExcluded(v, c, row) })
	case v.Hopeful:
		v.keepByWording(c, masks, keyword.Likely)
	default:
		v.keepRows(masks, func(row uint32) bool { return v.Proves(c, row) })
	}
}

func (v *Sieve) keepPairs(phrase *keyword.Condition, masks []uint64) {
	v.masks = masks
	for _, hash := range phrase.Pairs() {
		v.keepPair(v.index, hash)
		v.index.verifyPairs(hash, &v.batch)
	}
}

func (v *Sieve) keepRows(masks []uint64, keeps func(row uint32) bool) {
	for i, group := range v.groups {
		for rest := masks[i]; rest != 0; rest &= rest - 1 {
			if !keeps(group*groupRows + uint32(bits.TrailingZeros64(rest))) {
				masks[i] &^= rest & -rest
			}
		}
	}
}

// Enter readies a proof for the sieve's index, and reports whether it applies there.
func (v *Sieve) Enter(p *keyword.Proof) bool { return p.Enter(v.index.FormsOf) }

// ProvesPhrase applies the proof of one of the condition's phrases to a row of the batch.
func (v *Sieve) ProvesPhrase(p *keyword.Proof, row uint32) bool {
	v.index.spendOnWording(v.effort, row)
	return readWording(v.index, row, func(w keyword.Wording) bool {
		return p.Proves(w, func(term keyword.Term) keyword.Posting {
			l := v.lists[term]
			return l.at(row)
		})
	})
}

func (v *Sieve) keepByWording(c *keyword.Condition, masks []uint64, least keyword.Evidence) {
	v.keepRows(masks, func(row uint32) bool {
		v.index.spendOnWording(v.effort, row)
		return readWording(v.index, row, c.Evidence) >= least
	})
}

// inLabel makes a sum of 1 of each posting that has the title or the metadata.
var inLabel = func() (table kernel.NibbleTable) {
	for p := range keyword.Posting(keyword.Postings) {
		if p.InLabel() {
			table[p] = 1
		}
	}
	return table
}()

// keepListed keeps the rows that have a term, or that have it in their title or metadata.
func (v *Sieve) keepListed(masks []uint64, term keyword.Term, ofLabel bool) {
	l := v.lists[term]
	l.plain, v.masks = plainFrom(l.plain, v.groups[0]*groupRows), masks
	switch {
	case l.form == plain && len(l.plain) == 0:
		clear(masks)
	case !ofLabel:
		v.effort.Spend(v.keepTerm(&l) / postingsPerEffort)
	default:
		if v.clearSums(); l.form == dense {
			kernel.AddDense(v.sums[:], []kernel.Dense{{Nibbles: l.nibbles, Table: &inLabel}}, v.groups)
		} else {
			v.effort.Spend(v.addSparse(&l, &inLabel) / postingsPerEffort)
		}
		kernel.KeepSummed(masks, v.sums[:], 1)
	}
	v.index.verifyList(&l, &v.batch)
}

// keepWithin keeps the rows that some runs have, and returns the masks.
func (v *Sieve) keepWithin(masks []uint64, runs []Run) []uint64 {
	for i, group := range v.groups {
		first, within := group*groupRows, uint64(0)
		runs = nearest.SkipTo(runs, first)
		for j := 0; j < len(runs) && runs[j].Start < first+groupRows; j++ {
			start, end := max(runs[j].Start, first)-first, min(runs[j].End-first, groupRows)
			within |= ^uint64(0) << start & (^uint64(0) >> (groupRows - end))
		}
		masks[i] &= within
	}
	return masks
}
