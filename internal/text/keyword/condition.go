package keyword

import (
	"bytes"
	"iter"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// A Condition says which chunks match a query that has operators. It looks at nothing but one chunk, its title and its
// document's metadata, so no other document changes whether it holds. It is immutable.
type Condition struct {
	Test     Test
	Operands []*Condition
	// Term belongs to HasTerm and HasValueTerm. That of HasPrefix stands for all its words, and is in no index.
	Term   Term
	Prefix string
	Clause *metadata.Clause
	// InTitle narrows HasTerm, HasPhrase or HasPrefix to the title.
	InTitle bool
	// OrSimilar says that in a hybrid search, a chunk that is similar enough need not meet it.
	OrSimilar bool

	// phrase belongs to HasPhrase. That of a HasValueTerm is a field, and then the parts that one of its values must have.
	phrase *phrase
	stem   byte // from stemByteOf, for a term of the title
	// ofPhrase says that a term is required for a phrase's sake, so no synonym can stand for it. Shards aren't told.
	ofPhrase bool
}

// A Test is the kind of a Condition. Its values are sent to shards.
type Test uint8

// The first three combine their operands.
const (
	AllOf Test = iota
	AnyOf
	NoneOf
	HasTerm
	HasPhrase
	HasPrefix
	// HasValue holds for the documents that meet a filter's clause.
	HasValue
	// HasValueTerm holds for those with a field term (values.go).
	HasValueTerm
)

// All yields the condition and all below it, and whether each is negated.
func (c *Condition) All() iter.Seq2[*Condition, bool] {
	return func(yield func(*Condition, bool) bool) {
		if c != nil {
			c.walk(false, yield)
		}
	}
}

func (c *Condition) walk(negated bool, yield func(*Condition, bool) bool) bool {
	return yield(c, negated) && !slices.ContainsFunc(c.Operands, func(operand *Condition) bool {
		return !operand.walk(negated != (c.Test == NoneOf), yield)
	})
}

// Has reports whether any part of a condition, which may be nil, makes one of some tests.
func (c *Condition) Has(tests ...Test) bool {
	for part := range c.All() {
		if slices.Contains(tests, part.Test) {
			return true
		}
	}
	return false
}

// NamesTitle reports whether any part of a condition, which may be nil, is about the title alone.
func (c *Condition) NamesTitle() bool {
	for part := range c.All() {
		if part.InTitle {
			return true
		}
	}
	return false
}

// needsTerm reports whether every chunk that meets the condition has a term that is sought.
func (c *Condition) needsTerm() bool {
	switch c.Test {
	case AllOf:
		return slices.ContainsFunc(c.Operands, (*Condition).needsTerm)
	case AnyOf:
		return !slices.ContainsFunc(c.Operands, func(operand *Condition) bool { return !operand.needsTerm() })
	default:
		return c.Test == HasTerm || c.Test == HasPhrase || c.Test == HasPrefix
	}
}

// NeedsValues reports whether a condition of HasValueTerm asks more than its term's postings can tell.
func (c *Condition) NeedsValues() bool { return c.phrase != nil }

// holds judges the reader's chunk. isSimilar says that it is similar enough for OrSimilar.
func (c *Condition) holds(r *Reader, isSimilar bool) bool {
	holds := func(operand *Condition) bool { return operand.holds(r, isSimilar) }
	if c.OrSimilar && isSimilar {
		return true
	}
	switch c.Test {
	case AllOf:
		return !slices.ContainsFunc(c.Operands, func(operand *Condition) bool { return !holds(operand) })
	case AnyOf, NoneOf:
		return slices.ContainsFunc(c.Operands, holds) == (c.Test == AnyOf)
	case HasTerm:
		if c.InTitle {
			return r.ofTitle.hasWhole(c.Term)
		}
		return r.tally(c.Term) != 0
	case HasPhrase:
		if c.InTitle {
			return c.phrase.isInText(&r.ofTitle)
		}
		return c.phrase.isIn(r)
	case HasPrefix:
		return c.prefixPosting(r) != 0
	case HasValue:
		return r.values != nil && metadata.Where{*c.Clause}.Matches(r.values.single, r.values.lists)
	case HasValueTerm:
		return r.values != nil && slices.Contains(r.values.allFieldTerms(), c.Term) &&
			(!c.NeedsValues() || r.values.hasInTurn(c.phrase.exact[0], c.phrase.exact[1:]))
	}
	return false
}

// MatchesIfSimilar reports whether the reader's chunk matches a hybrid search once its vector is similar enough.
func (q *Query) MatchesIfSimilar(r *Reader) bool {
	return q.TakesSimilar() && (q.Condition == nil || q.Condition.holds(r, true))
}

// TakesSimilar reports whether a similar vector can make up for any of the query's words.
func (q *Query) TakesSimilar() bool {
	for part := range q.Condition.All() {
		if part.OrSimilar {
			return true
		}
	}
	return q.Condition == nil && !q.HasPhrases()
}

// Evidence is what a wording says of a condition.
type Evidence uint8

// They rise in strength.
const (
	// Refuted means that the condition doesn't hold.
	Refuted Evidence = iota
	// Unknown means that only the text can tell.
	Unknown
	// Likely is wrong for up to one chunk in a hundred, and Compelling only where two forms of a word have one code.
	Likely
	Compelling
)

// Evidence judges a phrase, or a term of the title whose posting says that the title or the metadata has it.
func (c *Condition) Evidence(w Wording) Evidence {
	title, names, hasSecond := w.sections()
	if c.Test == HasTerm {
		if c.stem == 0 || bytes.IndexByte(names, c.stem) >= 0 || slices.ContainsFunc(names, isStopByte) {
			return Unknown
		}
		return Compelling
	}
	place := w
	if c.InTitle {
		place = title
	}
	const twoWords = 4
	switch wanted := c.phrase.wording; {
	case len(wanted) == 0:
		return Unknown
	case bytes.Contains(place, wanted):
		if len(wanted) >= twoWords || len(wanted) == len(c.phrase.exact) { // a stop word's byte is no hash
			return Compelling
		}
		return Likely
	case place.mayHave(c.phrase) || hasSecond && w.mayHave(c.phrase):
		return Unknown
	}
	return Refuted
}

// Pairs is Query.PhrasePairs for a condition of HasPhrase.
func (c *Condition) Pairs() []PairHash { return (&Query{phrases: []phrase{*c.phrase}}).PhrasePairs() }

func (c *Condition) wire() *wire.Condition {
	sent := &wire.Condition{
		Test: uint32(c.Test), Term: uint64(c.Term), Prefix: c.Prefix, InTitle: c.InTitle, OrSimilar: c.OrSimilar, Stem: uint32(c.stem),
	}
	for _, operand := range c.Operands {
		sent.Operands = append(sent.Operands, operand.wire())
	}
	if c.phrase != nil {
		sent.Phrase = appendPhrases(nil, *c.phrase)
	}
	if c.Clause != nil {
		sent.Key, sent.Clause = c.Clause.Key, metadata.Where{*c.Clause}.Wire()[0]
	}
	return sent
}

// conditionOf returns nil if what was sent is malformed.
func conditionOf(sent *wire.Condition) *Condition {
	c := &Condition{
		Test: Test(sent.Test), Term: Term(sent.Term), Prefix: sent.Prefix, InTitle: sent.InTitle, OrSimilar: sent.OrSimilar, stem: byte(sent.Stem),
	}
	for _, operand := range sent.Operands {
		c.Operands = append(c.Operands, conditionOf(operand))
	}
	if phrases, ok := decodePhrases(sent.Phrase); ok && len(phrases) == 1 {
		c.phrase = &phrases[0]
	}
	if sent.Clause != nil {
		c.Clause = &metadata.WhereOf([]*wire.Clause{sent.Clause})[0]
		c.Clause.Key = sent.Key
	}
	if c.Test > HasValueTerm || slices.Contains(c.Operands, nil) || c.Test == HasPhrase && c.phrase == nil ||
		c.Test == HasValue && c.Clause == nil || c.Test == HasPrefix && len(c.Prefix) < shortestPrefix {
		return nil
	}
	return c
}
