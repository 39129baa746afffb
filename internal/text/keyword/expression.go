package keyword

import (
	"slices"
	"strings"
)

// An Expr is a query that has operators, as it was typed. Query compiles it.
type Expr struct {
	Op Op
	// Text belongs to Words and Prefix. Field is empty, TitleField, or a key of the metadata.
	Text, Field string
	Operands    []*Expr
	// loose says that it is the words and prefixes which stood beside no operator.
	loose bool
	// optional has the prefixes beside the phrases of Words. As words there do, they only add to a score.
	optional []*Expr
}

// An Op is the kind of an Expr.
type Op uint8

// The first two have no operands.
const (
	// Words is plain text, which matches as it would by itself.
	Words Op = iota
	// Prefix matches the words that begin with its text.
	Prefix
	// And and Or have two operands or more, and Not has one.
	And
	Or
	Not
)

// TitleField names the title, and no key of the metadata.
const TitleField = "title"

func isKey(field string) bool { return field != "" && field != TitleField }

// combine returns a lone operand as it is.
func combine(op Op, operands ...*Expr) *Expr {
	if len(operands) == 1 {
		return operands[0]
	}
	return &Expr{Op: op, Operands: operands}
}

// String spells out every operator, so that a reader can tell what was searched for.
func (e *Expr) String() string {
	text, _ := e.spell()
	return text
}

// spell also returns the operator that joins the outermost parts of the text, or Not if it has only one.
func (e *Expr) spell() (text string, outermost Op) {
	switch e.Op {
	case Not:
		return "NOT " + e.Operands[0].spellWithin(Not), Not
	case And, Or:
		var parts []string
		for _, operand := range e.Operands {
			parts = append(parts, operand.spellWithin(e.Op))
		}
		return strings.Join(parts, map[Op]string{And: " AND ", Or: " OR "}[e.Op]), e.Op
	case Prefix:
		text, outermost = e.Text+"*", Not
	case Words:
		text, outermost = spellWords(e.Text)
		for _, prefix := range e.optional {
			text, outermost = text+" "+prefix.Text+"*", Words
		}
	}
	if e.Field == "" {
		return text, outermost
	}
	if outermost != Not {
		text = "(" + text + ")"
	}
	return e.Field + ":" + text, Not
}

func spellWords(text string) (_ string, outermost Op) {
	tokens := tokenize(text)
	switch {
	case len(tokens) == 1:
		return text, Not
	case slices.ContainsFunc(tokens, func(t token) bool { return t.kind == phraseToken }):
		return text, Words
	}
	words := strings.Fields(text)
	for i, word := range words {
		if _, isOperator := spelledOperators[word]; isOperator {
			words[i] = strings.ToLower(word)
		}
	}
	return strings.Join(words, " OR "), Or
}

func (e *Expr) spellWithin(parent Op) string {
	text, outermost := e.spell()
	if outermost == Not || outermost == parent {
		return text
	}
	return "(" + text + ")"
}

// Sought returns the words and phrases that a chunk is to have, as plain text. It leaves out exclusions, prefixes and metadata.
func (e *Expr) Sought() string {
	var parts []string
	e.Rewrite(func(text string) string {
		parts = append(parts, text)
		return text
	})
	return strings.Join(parts, " ")
}

// Rewrite returns a copy with other plain text in place of each part of Sought.
func (e *Expr) Rewrite(change func(text string) string) *Expr { return e.rewrite(change, false) }

func (e *Expr) rewrite(change func(string) string, negated bool) *Expr {
	next := *e
	if e.Op == Words && !negated && !isKey(e.Field) {
		next.Text = change(e.Text)
	}
	next.Operands = nil
	for _, operand := range e.Operands {
		next.Operands = append(next.Operands, operand.rewrite(change, negated != (e.Op == Not)))
	}
	return &next
}
