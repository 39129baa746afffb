package keyword

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The grammar of operators:
//
//	sequence = choice...
//	choice   = both ("OR" both)...
//	both     = operand ("AND" operand)...
//	operand  = ("NOT" | "-" | field ":") operand | "(" sequence ")" | word | phrase | prefix
//
// The words and phrases of a sequence that stand beside no operator are read together, as a plain query is, and its
// prefixes count as more such words. All else in it is required. So adding -cargo to a query only takes results away.

const (
	// maxDepth bounds how far brackets, fields and negations nest.
	maxDepth = 16
	// leastPasted is how many words, each after another, make a text a pasted passage, whose marks are no operators.
	leastPasted = 48
)

var (
	errUnpaired = errors.New("a bracket has no partner")
	errDangling = errors.New("an operator has nothing to apply to")
	errPasted   = errors.New("the text is as long as a passage")
	errTooDeep  = fmt.Errorf("the query's operators nest over %d deep", maxDepth)
)

// Unread is what looks like operators in a query, and is searched as plain words.
type Unread struct {
	Words []string
	// Cause is set if it says why the query has no operators at all.
	Cause error
}

// ParseOperators returns nil for a query without operators, which is left to Parse. Its error is that of a limit.
func ParseOperators(text string) (*Expr, Unread, error) {
	if !strings.ContainsFunc(text, func(r rune) bool { return r != ' ' && (r < 'a' || r > 'z') }) {
		return nil, Unread{}, nil // most queries
	}
	tokens := tokenize(text)
	readCapitalsAsWords(tokens)
	readEmphasisAsWords(tokens)
	p := parser{tokens: dropIdleStopWords(tokens)}
	var e *Expr
	switch {
	case !slices.ContainsFunc(tokens, func(t token) bool { return t.kind >= prefixToken }):
	case isPasted(tokens):
		p.err = errPasted
	default:
		if e = p.sequence("", 0); len(p.tokens) > 0 {
			p.fail(errUnpaired)
		}
	}
	if errors.Is(p.err, errTooDeep) {
		return nil, Unread{}, p.err
	}
	if e != nil && p.err == nil {
		text = strings.Join(p.plain, " ")
	} else {
		e = nil
	}
	unread := slices.DeleteFunc(Operators(text), func(word string) bool {
		return slices.Contains(tokens, token{text: word, shouted: true})
	})
	return e, Unread{unread, p.err}, nil
}

func isPasted(tokens []token) bool {
	following := 0
	for i := 1; i < len(tokens); i++ {
		if tokens[i-1].kind == wordToken && tokens[i].kind == wordToken {
			following++
		}
	}
	return following >= leastPasted
}

type parser struct {
	tokens []token // those that are left
	plain  []string
	err    error
}

// fail ends the parse, and returns a stand-in for what was expected.
func (p *parser) fail(err error) *Expr {
	p.tokens, p.err = nil, cmp.Or(p.err, err)
	return &Expr{}
}

func (p *parser) take(kind tokenKind) bool {
	found := len(p.tokens) > 0 && p.tokens[0].kind == kind
	if found {
		p.tokens = p.tokens[1:]
	}
	return found
}

func (p *parser) sequence(field string, depth int) *Expr {
	var texts []string
	var loose, required []*Expr
	for first := true; first || len(p.tokens) > 0 && p.tokens[0].kind != closeToken; first = false {
		switch e := p.choice(field, depth); {
		case e.Op > Prefix || e.optional != nil || e.Field != field || isKey(field) && strings.HasPrefix(e.Text, `"`):
			required = append(required, e)
		case e.Op == Prefix || isKey(field):
			loose = append(loose, e)
		default:
			texts = append(texts, e.Text)
		}
	}
	// As in a plain query, words like "the" count only if nothing else is sought.
	seeksMore := len(loose) > 0 || slices.ContainsFunc(required, func(e *Expr) bool { return e.Op != Not })
	if text := strings.Join(texts, " "); len(texts) > 0 && (len(loose)+len(required) == 0 || counts(text, !seeksMore)) {
		plain := &Expr{Text: text, Field: field}
		if len(loose) > 0 && Parse(text).HasPhrases() {
			plain.optional, loose = loose, nil
		}
		loose = slices.Insert(loose, 0, plain)
	}
	if len(loose) > 0 {
		required = slices.Insert(required, 0, combine(Or, loose...))
		required[0].loose = depth == 0
	}
	return combine(And, required...)
}

// counts reports whether plain text has any term that does.
func counts(text string, stopWordsToo bool) bool {
	return slices.ContainsFunc(Parse(text).Terms, func(t QueryTerm) bool { return stopWordsToo || !t.stop || !t.loose })
}

func (p *parser) choice(field string, depth int) *Expr {
	operands := []*Expr{p.both(field, depth)}
	for p.take(orToken) {
		operands = append(operands, p.both(field, depth))
	}
	return join(Or, operands)
}

func (p *parser) both(field string, depth int) *Expr {
	operands := []*Expr{p.operand(field, depth)}
	for p.take(andToken) {
		operands = append(operands, p.operand(field, depth))
	}
	return join(And, operands)
}

func join(op Op, operands []*Expr) *Expr {
	for i := 0; i < len(operands) && len(operands) > 1; i++ {
		operands[i] = keptTogether(operands[i])
	}
	return combine(op, operands...)
}

// keptTogether makes a phrase of an operand that is several words without a space, so that -third-party spares "third".
func keptTogether(e *Expr) *Expr {
	if e.Op != Words || isKey(e.Field) || strings.ContainsAny(e.Text, `" `) {
		return e
	}
	terms := slices.DeleteFunc(Parse(e.Text).Terms, func(t QueryTerm) bool { return t.half || t.joined })
	if len(terms) > 1 {
		e.Text = `"` + e.Text + `"`
	}
	return e
}

func (p *parser) operand(field string, depth int) *Expr {
	if len(p.tokens) == 0 {
		return p.fail(errDangling)
	}
	if depth > maxDepth {
		return p.fail(errTooDeep)
	}
	t := p.tokens[0]
	switch p.tokens = p.tokens[1:]; t.kind {
	case andToken, orToken, closeToken:
		return p.fail(errDangling)
	case notToken, minusToken:
		return &Expr{Op: Not, Operands: []*Expr{keptTogether(p.operand(field, depth+1))}}
	case fieldToken:
		return keptTogether(p.operand(t.text, depth+1))
	case openToken:
		e := p.sequence(field, depth+1)
		if !p.take(closeToken) {
			return p.fail(errUnpaired)
		}
		return e
	case prefixToken:
		if !isKey(field) {
			return &Expr{Op: Prefix, Text: t.text, Field: field}
		}
		t.text += "*" // shards have only a hash of a value that is one word
	case wordToken, phraseToken:
	}
	if !isKey(field) || !isNegative(t.text) {
		p.plain = append(p.plain, t.text)
	}
	return &Expr{Text: t.text, Field: field}
}
