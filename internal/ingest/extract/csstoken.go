package extract

import (
	"slices"
	"strings"

	"github.com/tdewolff/parse/v2"
	"github.com/tdewolff/parse/v2/css"
)

// deepestNesting bounds brackets within brackets, and variables that name variables.
const deepestNesting = 32

// A token of CSS that opens a bracket holds what lies within it.
type token struct {
	kind  css.TokenType
	text  string
	inner tokens
}

type tokens []token

var closers = map[css.TokenType]string{
	css.FunctionToken: ")", css.LeftParenthesisToken: ")", css.LeftBracketToken: "]", css.LeftBraceToken: "}",
}

func lex(text string) tokens {
	return lexUntil(css.NewLexer(parse.NewInputString(strings.TrimPrefix(text, "\ufeff"))), "", 0)
}

func lexUntil(lexer *css.Lexer, closer string, depth int) (all tokens) {
	for {
		kind, text := lexer.Next()
		t := token{kind: kind, text: string(text)}
		switch {
		case kind == css.ErrorToken, t.text == closer:
			return all
		case kind == css.CommentToken, kind == css.CDOToken, kind == css.CDCToken:
			continue
		case closers[kind] != "" && depth < deepestNesting:
			t.inner = lexUntil(lexer, closers[kind], depth+1)
		}
		all = append(all, t)
	}
}

func (t token) String() string { return t.text + t.inner.String() + closers[t.kind] }

func (t token) isSpace() bool { return t.kind == css.WhitespaceToken }

func (t token) name() string { return strings.ToLower(t.text) }

func (all tokens) String() string {
	var text strings.Builder
	for _, t := range all {
		text.WriteString(t.String())
	}
	return text.String()
}

func (all tokens) trimmed() tokens {
	for len(all) > 0 && all[0].isSpace() {
		all = all[1:]
	}
	for len(all) > 0 && all[len(all)-1].isSpace() {
		all = all[:len(all)-1]
	}
	return all
}

// words is the tokens but for white space, in lower case.
func (all tokens) words() (words []string) {
	for _, t := range all {
		if !t.isSpace() {
			words = append(words, strings.ToLower(t.String()))
		}
	}
	return words
}

// cut divides the tokens at the first one of a kind, and trims both sides.
func (all tokens) cut(kind css.TokenType) (before, after tokens, found bool) {
	i := slices.IndexFunc(all, func(t token) bool { return t.kind == kind })
	if i < 0 {
		return all.trimmed(), nil, false
	}
	return all[:i].trimmed(), all[i+1:].trimmed(), true
}

// list divides the tokens at commas.
func (all tokens) list() (items []tokens) {
	for more := true; more; {
		var item tokens
		item, all, more = all.cut(css.CommaToken)
		items = append(items, item)
	}
	return items
}

// statements yields each declaration or rule. body is nil unless it has braces.
func (all tokens) statements(yield func(head tokens, body *token) bool) {
	for start, i := 0, 0; i <= len(all); i++ {
		var body *token
		if i < len(all) && all[i].kind == css.LeftBraceToken {
			body = &all[i]
		} else if i < len(all) && all[i].kind != css.SemicolonToken {
			continue
		}
		if head := all[start:i].trimmed(); len(head) > 0 && !yield(head, body) {
			return
		}
		start = i + 1
	}
}
