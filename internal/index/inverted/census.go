package inverted

import (
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// A census counts the work that a query's operators may cause beyond their postings, without doing that work. What a search
// really does depends on the order of the rows, on the scores so far and on the vocabulary, and so on every user's documents.
// What a census counts for a row follows from that row and the query alone.

// The units of a census. To check one row's wording takes about 0.15 µs.
const (
	wordingWork = 1
	// provingWork is that of making sure of an excluded phrase.
	provingWork = 4
	// ReadingWork is that of reading a chunk.
	ReadingWork = 128
)

// A CountWork function is told that some rows of a group of 64 may each take so much work. It reports whether to go on.
type CountWork func(firstRow uint32, rows uint64, work int) (goOn bool)

func checksWording(c *keyword.Condition) bool {
	return c.Test == keyword.HasPhrase || c.Test == keyword.HasTerm && c.InTitle
}

func checkingWork(c *keyword.Condition, negated bool) int {
	if c.Test == keyword.HasPhrase && negated {
		return provingWork
	}
	return wordingWork
}

// mayNeedReading reports whether postings and wordings may leave a part of a condition undecided, other than a phrase.
func mayNeedReading(c *keyword.Condition, negated bool) bool {
	return c.Test == keyword.HasTerm && c.InTitle || c.Test == keyword.HasPrefix && negated || c.Test == keyword.HasValueTerm && c.NeedsValues()
}

// MostWork bounds a census of all the index's rows. It takes only a look-up for each term, and is 0 for most conditions.
func (x *Index) MostWork(root *keyword.Condition) (work int) {
	for c, negated := range root.All() {
		for _, operand := range c.Operands {
			if operand.Test == keyword.HasPhrase {
				work += checkingWork(operand, negated != (c.Test == keyword.NoneOf)) * x.mostRows(termsBeside(c)...)
			}
		}
		switch {
		case !mayNeedReading(c, negated):
		case c.Test == keyword.HasTerm:
			work += (wordingWork + ReadingWork) * x.mostRows(c)
		case c.Test == keyword.HasPrefix && !c.InTitle: // only a stem that is no longer than the prefix can leave a doubt
			for _, stem := range c.AnyStems(nil) {
				work += ReadingWork * x.Count(stem.Term)
			}
		case c.Test == keyword.HasPrefix || x.Count(c.Term) > 0:
			work += ReadingWork * x.Rows()
		}
	}
	return work
}

// mostRows bounds the rows that meet all of some conditions of HasTerm.
func (x *Index) mostRows(terms ...*keyword.Condition) int {
	most := x.Rows()
	for _, c := range terms {
		if x.Count(keyword.InValues(c.Term)) == 0 {
			most = min(most, x.Count(c.Term))
		}
	}
	return most
}

// termsBeside returns the terms that a condition requires before it tries any phrase among its operands.
func termsBeside(c *keyword.Condition) []*keyword.Condition {
	if c.Test != keyword.AllOf {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Operands), func(operand *keyword.Condition) bool { return operand.Test != keyword.HasTerm })
}

// Census counts the work for some runs. isHybrid says that a similar vector may make up for some words. Of the facts it uses
// Documents and RowsMeeting.
func (x *Index) Census(root *keyword.Condition, runs []Run, facts Facts, isHybrid bool, effort *Effort, count CountWork) {
	v := NewSieve(x, root, runs, Facts{Documents: facts.Documents, RowsMeeting: facts.RowsMeeting, Hopeful: true, isCensus: true}, effort)
	c := census{Sieve: v, count: count}
	for part, negated := range root.All() {
		c.readsChunks = c.readsChunks || mayNeedReading(part, negated)
	}
	for row := uint32(0); len(runs) > 0 && !effort.stopped && !c.isOver; {
		if runs, row = v.fill(runs, row, batchGroups); len(v.groups) > 0 {
			c.takeBatch(isHybrid)
		}
	}
	v.Close()
}

type census struct {
	*Sieve
	count       CountWork
	readsChunks bool
	isOver      bool
}

func (c *census) takeBatch(isHybrid bool) {
	masks := c.masks
	c.isSimilar = isHybrid
	c.keep(c.root, masks, standard{byPostings: true})
	c.isSimilar = false
	if isEmpty(masks) {
		return
	}
	c.countWordings(masks)
	if !c.readsChunks || c.isOver {
		return
	}
	c.keep(c.root, masks, standard{})
	sure := c.push(masks)
	c.keep(c.root, sure, standard{surely: true})
	remove(masks, sure)
	c.stack = c.stack[:0]
	c.add(masks, ReadingWork)
}

// countWordings counts each phrase and each term of the title as if no other had ruled a row out.
func (c *census) countWordings(masks []uint64) {
	for parent, negated := range c.root.All() {
		for _, part := range parent.Operands {
			if !checksWording(part) {
				continue
			}
			reached, terms := c.push(masks), []*keyword.Condition{part}
			if part.Test == keyword.HasPhrase {
				terms = termsBeside(parent)
				c.keepPairs(part, reached)
			}
			for _, term := range terms {
				c.keep(term, reached, standard{byPostings: true})
			}
			c.add(reached, checkingWork(part, negated != (parent.Test == keyword.NoneOf)))
			c.stack = c.stack[:0]
		}
	}
}

func (c *census) add(masks []uint64, work int) {
	for i := 0; i < len(masks) && !c.isOver; i++ {
		if masks[i] != 0 {
			c.isOver = !c.count(c.groups[i]*groupRows, masks[i], work)
		}
	}
}
