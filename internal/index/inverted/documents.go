package inverted

import (
	"larkmoor.example/picket/internal/text/keyword"
)

// A term of metadata holds for all of a document's rows, and need be stored with only one of them. To store it with each would
// add a twenty-fifth to the postings. See journal/words-in-metadata.md.

// Documents says which rows belong together.
type Documents interface {
	// WholeDocuments returns the rows of the documents that some rows, at least one, belong to.
	WholeDocuments(Run) Run
}

// documentsWith returns the rows of the documents that have one of keyword.Reader.DocumentTerms. It may leave out those
// that have no row in the runs.
func (x *Index) documentsWith(term keyword.Term, runs []Run, of Documents, effort *Effort) (rows []Run) {
	l := x.list(term)
	if l.count == 0 {
		return nil
	}
	x.eachPosting(&l, runs, of, effort, func(postings []rowPosting) {
		effort.Spend(2 * len(postings))
		for _, p := range postings {
			if len(rows) == 0 || p.row() >= rows[len(rows)-1].End {
				rows = appendRows(rows, of.WholeDocuments(Run{Start: p.row(), End: p.row() + 1}))
			}
		}
	})
	return rows
}

func appendRows(runs []Run, r Run) []Run {
	if last := len(runs) - 1; last >= 0 && runs[last].End == r.Start {
		runs[last].End = r.End
		return runs
	}
	return append(runs, r)
}

// eachPosting lends use a list's postings in order, some at a time, and verifies them. It gives at least those in the runs,
// and unless of is nil, in the rest of their documents.
func (x *Index) eachPosting(l *list, runs []Run, of Documents, effort *Effort, use func([]rowPosting)) {
	const rowsAtOnce, lookUpEffort = 4 * windowRows, 60
	effort.Spend(lookUpEffort)
	step := uint32(rowsAtOnce)
	if l.form == plain || l.count < 4*len(runs) { // to enter it for each run would cost more
		runs, step = []Run{{End: uint32(x.Rows())}}, MaxRows
	}
	var postings []rowPosting
	verifier, next := x.newListVerifier(l), uint32(0)
	for _, r := range runs {
		if of != nil && r.Start < r.End {
			r = of.WholeDocuments(r)
		}
		for next = max(next, r.Start); next < r.End && !effort.stopped; next = min(r.End, next+step) {
			some := Run{Start: next, End: min(r.End, next+step)}
			postings = l.appendRun(postings[:0], some)
			verifier.verifyRun(some)
			x.verifyPlain(l.plain)
			effort.Spend(1 + len(postings))
			use(postings)
		}
	}
}

// listWithValues is Index.list for a term that may be an identifier in metadata, which counts as if the title had it. If any
// document in the runs has it there, the list is made anew, and is right only within the runs.
func (x *Index) listWithValues(term keyword.Term, runs []Run, of Documents, effort *Effort) (_ list, made bool) {
	own, rows := x.list(term), x.documentsWith(keyword.InValues(term), runs, of, effort)
	if len(rows) == 0 {
		return own, false
	}
	var all []rowPosting
	// addBefore adds the rows before one, and reports whether that is the next.
	addBefore := func(row uint32) bool {
		for ; len(rows) > 0; rows = rows[1:] {
			for r := &rows[0]; r.Start < r.End; r.Start++ {
				if r.Start >= row {
					return r.Start == row
				}
				all = append(all, pack(r.Start, keyword.Posting(0).WithLabel()))
			}
		}
		return false
	}
	x.eachPosting(&own, runs, nil, effort, func(postings []rowPosting) {
		for _, p := range postings {
			if addBefore(p.row()) {
				p = pack(p.row(), p.posting().WithLabel())
				rows[0].Start++
			}
			all = append(all, p)
		}
	})
	addBefore(MaxRows)
	effort.Spend(len(all))
	return openList(appendList(nil, all, x.Rows()), x.Rows()), true
}

// openTerm returns the list of the query's term with a number.
func (s *Searcher) openTerm(number int, runs []Run) searchTerm {
	t, wanted := searchTerm{number: number}, &s.scorer.Terms[number]
	var known bool
	if s.Sieve != nil {
		t.list, known = s.Sieve.lists[wanted.Term]
		t.made = s.Sieve.made[wanted.Term]
	}
	switch {
	case known:
	case wanted.MayBeInValues():
		t.list, t.made = s.index.listWithValues(wanted.Term, runs, s.Documents, s.effort)
	default:
		t.list = s.index.list(wanted.Term)
	}
	return t
}
