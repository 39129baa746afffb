package inverted

import (
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// Step 2 allows for a short row as if each term stood in it once, which is when the length matters most. Where all the terms stand
// often, as in a query of stop words, that leaves a fifth of the rows promising. So a search that has scored many rows
// tabulates what each posting earns at each length that it meets, and looks a row up there before it scores it.

// leastTabulated is the scored rows from which the tables repay their making.
const leastTabulated = 1024

type earnings struct {
	scored int
	// starts has the place in byTerm of each length's first term, plus one, or 0 if the length has no tables yet.
	starts [256]uint32
	byTerm [][keyword.Postings]keyword.Points
}

// mayReach reports false if a row can't have the points that are wanted.
func (s *Searcher) mayReach(row uint32) bool {
	e := &s.earnings
	if e.scored++; e.scored <= leastTabulated {
		if e.scored == leastTabulated {
			clear(e.starts[:])
			e.byTerm = e.byTerm[:0]
		}
		return true
	}
	var bound keyword.Points
	at, shift := nibbleOf(row)
	tables := s.earningsAt(s.index.lengths[row])
	for i := range tables {
		if t := &s.terms[i]; t.form == dense { // list.at would work out the row's place again
			bound += tables[i][segfile.Bytes(t.nibbles)[at]>>shift&postingMask]
		} else {
			bound += tables[i][t.at(row)]
		}
	}
	s.effort.Spend(len(tables))
	return bound >= s.least
}

func (s *Searcher) earningsAt(length keyword.Length) [][keyword.Postings]keyword.Points {
	e := &s.earnings
	if e.starts[length] == 0 {
		e.starts[length] = uint32(len(e.byTerm)) + 1
		for i := range s.terms {
			e.byTerm = append(e.byTerm, s.atMostByPosting(s.terms[i].number, length))
		}
	}
	return e.byTerm[e.starts[length]-1:][:len(s.terms)]
}

func (s *Searcher) atMostByPosting(term int, length keyword.Length) (atMost [keyword.Postings]keyword.Points) {
	for p := range atMost {
		atMost[p] = s.scorer.AtMost(term, keyword.Posting(p), length)
	}
	return atMost
}
