package inverted

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// A prefixList is the postings of a prefix, made for one search from the lists of its words. It is right only within the
// search's runs.
type prefixList struct {
	of      *keyword.Condition
	nibbles []kernel.Nibbles
	// covered has a bit for each row with a term that the prefix covers. The others that have a posting have the term of
	// an uncovered word, though perhaps in another form.
	covered []uint64
	// inPart has a bit for each row that has such a term only as a part of a code. That code begins with the prefix too, so
	// the row matches. But it earns nothing by the term, which is only read if some other row has it as a word.
	inPart    []uint64
	uncovered []uncoveredWord
}

type uncoveredWord struct {
	keyword.Word
	list
}

// list has no encoding, so nothing verifies it, and it passes for one of every row, so nothing reads all of it.
func (p *prefixList) list() list {
	return list{count: len(p.nibbles) * groupRows, form: dense, nibbles: p.nibbles}
}

// gatherPrefix fills a list for the runs, and reports whether the index has any word with the prefix.
func (v *Sieve) gatherPrefix(p *prefixList, runs []Run) bool {
	words, groups := v.index.withPrefix(p.of), groupsOf(v.index.Rows())
	if v.isCensus {
		words = p.of.AnyStems(words)
	}
	if p.uncovered = nil; len(words) == 0 {
		return false
	}
	p.nibbles, p.covered = slices.Grow(p.nibbles[:0], groups)[:groups], slices.Grow(p.covered[:0], groups)[:groups]
	p.inPart = slices.Grow(p.inPart[:0], groups)[:groups]
	for _, r := range runs {
		clear(p.inPart[r.Start/groupRows : groupsOf(int(r.End))])
		clear(p.nibbles[r.Start/groupRows : groupsOf(int(r.End))])
		clear(p.covered[r.Start/groupRows : groupsOf(int(r.End))])
	}
	var l list
	var covers bool
	for i := range words {
		if i == 0 || words[i].Term != words[i-1].Term {
			l, covers = v.index.list(words[i].Term), p.of.Covers(&words[i])
			v.index.eachPosting(&l, runs, nil, v.effort, func(postings []rowPosting) { p.add(postings, covers, !v.isCensus && words[i].IsCode()) })
		}
		if !covers {
			p.uncovered = append(p.uncovered, uncoveredWord{words[i], l})
		}
	}
	return true
}

func (p *prefixList) add(postings []rowPosting, covered, isCode bool) {
	nibbles := segfile.Bytes(p.nibbles)
	for _, each := range postings {
		at, shift := nibbleOf(each.row())
		group, bit, posting := &p.covered[each.row()/groupRows], uint64(1)<<(each.row()%groupRows), each.posting()
		earns := covered && !posting.IsOnlyInPart()
		if covered && !earns {
			p.inPart[each.row()/groupRows] |= bit
		}
		switch {
		case earns && *group&bit != 0:
			posting = posting.Join(keyword.Posting(nibbles[at] >> shift & postingMask))
		case earns:
			*group |= bit
		case *group&bit != 0 || p.of.InTitle && !posting.InLabel() && !isCode: // a posting doesn't say where a part of a code stands
			continue
		default:
			posting = keyword.Uncovered
		}
		nibbles[at] = nibbles[at]&^(postingMask<<shift) | uint8(posting)<<shift
	}
}

// onlyUncovered returns those of a group's rows that have a posting, and no covered term.
func (p *prefixList) onlyUncovered(group uint32, rows uint64) uint64 {
	if len(p.uncovered) == 0 {
		return 0
	}
	masks := [...]uint64{rows &^ (p.covered[group] | p.inPart[group])}
	kernel.KeepPresent(masks[:], p.nibbles, []uint32{group})
	return masks[0]
}

// dropOtherForms takes away the postings of those of a group's rows whose wordings have none of the words.
func (v *Sieve) dropOtherForms(p *prefixList, group uint32, rows uint64) {
	var lacking uint64
	for rest := p.onlyUncovered(group, rows); rest != 0; rest &= rest - 1 {
		row := group*groupRows + uint32(bits.TrailingZeros64(rest))
		v.effort.Spend(wordingEffort + 4*len(p.uncovered))
		if !readWording(v.index, row, func(wording keyword.Wording) bool {
			for i := range p.uncovered {
				if w := &p.uncovered[i]; w.at(row) != 0 && p.of.MayHaveWord(wording, &w.Word) {
					return true
				}
			}
			return false
		}) {
			lacking |= rest & -rest
		}
	}
	if lacking != 0 {
		p.nibbles[group] = without(p.nibbles[group], lacking)
	}
}
