package keyword

import (
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/text/metadata"
)

const (
	// MaxOperands bounds the terms of a query with operators, counting exclusions and repeats. None of them is cut.
	MaxOperands = 64
	// MaxPrefixes bounds its prefixes, each of which may cost as much as many common words.
	MaxPrefixes = 4
)

// Query compiles the expression. parse reads its plain text, as Parse does. The error is that of a limit.
//
// The query's Terms are all that it seeks, wherever they stand, and a chunk is scored by them as a plain query's is.
// Its Condition says which chunks match.
func (e *Expr) Query(parse func(text string) *Query) (*Query, error) {
	c := compiler{parse: parse}
	q := &Query{Condition: c.compile(e, false)}
	switch {
	case c.operands > MaxOperands:
		return nil, fmt.Errorf("a query with operators may have up to %d terms: use fewer, or list alternatives without OR", MaxOperands)
	case c.prefixes > MaxPrefixes:
		return nil, fmt.Errorf("a query may have up to %d prefixes", MaxPrefixes)
	}
	if !q.Condition.needsTerm() { // a chunk is found only through some term
		c.sought = append(c.sought, QueryTerm{Term: AnyChunk, stop: true})
	}
	q.addTerms(c.sought)
	return q, nil
}

type compiler struct {
	parse              func(string) *Query
	sought             []QueryTerm
	operands, prefixes int
}

func (c *compiler) compile(e *Expr, negated bool) (made *Condition) {
	switch {
	case c.operands > MaxOperands:
		return &Condition{}
	case e.Op == Prefix:
		made = c.prefix(e, negated)
	case e.Op == Words && isKey(e.Field):
		made = c.value(e.Field, strings.Trim(e.Text, `"`))
	case e.Op == Words:
		made = c.words(e, negated)
	default:
		made = &Condition{Test: map[Op]Test{And: AllOf, Or: AnyOf, Not: NoneOf}[e.Op]}
		for _, operand := range e.Operands {
			made.Operands = append(made.Operands, c.compile(operand, negated != (e.Op == Not)))
		}
	}
	made.OrSimilar = e.loose && !made.Has(HasPhrase)
	return made
}

func (c *compiler) seek(t QueryTerm, negated bool) {
	if c.operands++; !negated {
		t.Required = false
		c.sought = append(c.sought, t)
	}
}

func (c *compiler) prefix(e *Expr, negated bool) *Condition {
	made := newPrefix(fold(e.Text), e.Field == TitleField)
	c.prefixes++
	c.seek(QueryTerm{Term: made.Term}, negated)
	return made
}

func (c *compiler) words(e *Expr, negated bool) *Condition {
	q := c.parse(e.Text)
	for _, t := range q.Terms {
		c.seek(t, negated)
	}
	if len(q.Terms) == 0 {
		c.operands++
	}
	made := conditionOfWords(q, e.Field == TitleField)
	for _, prefix := range e.optional { // a shard scores only the prefixes of the condition, so each goes beside a part that holds anyway
		made.Operands = append(made.Operands, &Condition{Test: AnyOf, Operands: []*Condition{new(*made.Operands[0]), c.prefix(prefix, negated)}})
	}
	return made
}

// conditionOfWords requires each phrase of a plain query, or else any of its terms.
func conditionOfWords(q *Query, ofTitle bool) *Condition {
	made := &Condition{Test: AnyOf}
	if q.HasPhrases() {
		made.Test = AllOf
	}
	for _, t := range q.Terms {
		if t.Required || !q.HasPhrases() {
			has := &Condition{Test: HasTerm, Term: t.Term, InTitle: ofTitle, ofPhrase: t.Required}
			if ofTitle && !t.joined {
				has.stem = stemByteOf(t)
			}
			made.Operands = append(made.Operands, has)
		}
	}
	for i := range q.phrases {
		made.Operands = append(made.Operands, &Condition{Test: HasPhrase, InTitle: ofTitle, phrase: &q.phrases[i]})
	}
	return made
}

// stemByteOf returns the byte that a Wording has for every word with a term, or 0 if the term is not that of one such word.
func stemByteOf(t QueryTerm) byte {
	if m := meaningOf(fold(t.spelling), false); m.term == t.Term && !m.stop && m.digits == 0 {
		return m.code.stem
	}
	return 0
}

// value tries the key in small letters too, since a phone gives a query's first word a capital.
func (c *compiler) value(key, text string) *Condition {
	made, parts := &Condition{Test: AnyOf}, partsOfValue(text, false)
	c.operands += max(1, len(parts))
	for _, key := range slices.Compact([]string{key, strings.ToLower(key)}) {
		bare := fold(strings.TrimRight(text, ",.;?*"))
		clause := metadata.OneOf(key, text, bare, strings.ToUpper(bare))
		made.Operands = append(made.Operands, &Condition{Test: HasValue, Clause: &clause})
		inTurn := &Condition{Test: AllOf}
		for _, term := range valueTermsSought(key, parts) {
			inTurn.Operands = append(inTurn.Operands, &Condition{Test: HasValueTerm, Term: term})
		}
		// The pairs may stand apart, even in different items, and have no signs. Unless other terms tell, only the values can.
		if graded := partsOfValue(text, true); len(parts) > 2 || !slices.Equal(parts, graded) {
			inTurn.Operands[0].phrase = &phrase{exact: append([]uint64{fieldOf(key)}, graded...)}
			if !slices.Equal(parts, graded) {
				inTurn.Operands = append(inTurn.Operands, signsAllow(key, graded))
			}
			made.Operands = append(made.Operands, &Condition{Test: HasValueTerm, Term: runTerm(key, graded)})
		} else if len(parts) == 1 && leadingDigits(text) > 0 { // a number has the term of its negative
			negative := &Condition{Test: HasValue, Clause: new(metadata.OneOf(key, "-"+bare))}
			elsewhere := &Condition{Test: HasValueTerm, Term: inTurn.Operands[0].Term, phrase: &phrase{exact: []uint64{fieldOf(key), parts[0]}}}
			inTurn.Operands = append(inTurn.Operands, &Condition{Test: AnyOf, Operands: []*Condition{{Test: NoneOf, Operands: []*Condition{negative}}, elsewhere}})
			inTurn.Operands = append(inTurn.Operands, signsAllow(key, parts))
		}
		if len(inTurn.Operands) > 0 {
			made.Operands = append(made.Operands, inTurn)
		}
	}
	return made
}
