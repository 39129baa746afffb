package keyword

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"larkmoor.example/picket/internal/text/words"
)

// A token is an operator of a query, or what stands between two spaces or quotation marks.
type token struct {
	kind tokenKind
	// text lacks a field's colon and a prefix's star.
	text string
	// shouted says that it is a word of a clause in capitals, which nobody meant as an operator.
	shouted bool
}

type tokenKind uint8

const (
	wordToken tokenKind = iota
	phraseToken
	openToken
	closeToken
	// A query needs one of the following to have operators.
	prefixToken
	fieldToken
	minusToken
	notToken
	andToken
	orToken
)

var spelledOperators = map[string]tokenKind{"AND": andToken, "OR": orToken, "NOT": notToken}

// notFields are the words that a colon follows in pasted text, and that name a field only before a phrase or a bracket.
var notFields = strings.Fields("ref re fw fwd mailto tel urn doi")

// shortestPrefix is in letters. A shorter one would match most chunks, and cost as much as reading them.
const shortestPrefix = 3

var (
	operatorAfterBracket = regexp.MustCompile(`\)((AND|OR|NOT)([(\s]|$))`)
	// A minus before a number may be its sign, unless that is a year, a date or a serial number.
	unsigned = regexp.MustCompile(`^((19|20)\d\d([),.;?]*$|[-/]\d\d)|0\d{4})`)
)

func tokenize(text string) (tokens []token) {
	var normal normalText
	normal.normalize(text)
	for part, quoted := range splitQuotes(normal.text) {
		rest := normal.text[part.start:part.end]
		if quoted {
			tokens = append(tokens, token{kind: phraseToken, text: `"` + rest + `"`})
			continue
		}
		rest = operatorAfterBracket.ReplaceAllString(rest, ") $1")
		fields := strings.Fields(rest)
		for i, field := range fields {
			touchesPhrase := i == len(fields)-1 && part.end < len(normal.text) && strings.HasSuffix(rest, field)
			tokens = appendTokens(tokens, field, touchesPhrase)
		}
	}
	return tokens
}

// appendTokens appends those of some text without spaces.
func appendTokens(tokens []token, text string, touchesPhrase bool) []token {
	// A word keeps the brackets that pair up within it, as those of 512(f) and (a)(1) do.
	opened, closed := strings.Count(text, "("), strings.Count(text, ")")
	// Each cut reads the rest of the text, so they end once the query is sure to nest too deep.
	start := len(tokens)
	follows := func(kind tokenKind) bool { return len(tokens) > start && tokens[len(tokens)-1].kind == kind }
	for text != "" && len(tokens)-start <= maxDepth+1 {
		first, rest, ok := cutOperator(text, touchesPhrase, follows(minusToken))
		if follows(fieldToken) && isNegative(text) {
			break
		}
		if !ok && text[0] == '(' && (opened > closed || !closesEarly(text)) {
			first, rest, ok, opened = token{kind: openToken}, text[1:], true, opened-1
		}
		if !ok {
			break
		}
		tokens, text = append(tokens, first), rest
	}
	closing := 0
	for ; closing < closed-opened; closing++ {
		before, found := strings.CutSuffix(strings.TrimRight(text, ",.;?"), ")")
		if !found {
			break
		}
		text = before
	}
	if _, isSpelled := spelledOperators[text]; isSpelled && follows(fieldToken) { // as in state:OR
		tokens = append(tokens, token{kind: phraseToken, text: `"` + text + `"`})
	} else if text != "" {
		tokens = append(tokens, wordOrOperator(text))
	}
	return append(tokens, slices.Repeat([]token{{kind: closeToken}}, closing)...)
}

func isNegative(text string) bool {
	return len(text) > 1 && text[0] == '-' && leadingDigits(text[1:]) > 0
}

// closesEarly reports whether more of a word follows its first closing bracket.
func closesEarly(text string) bool {
	_, after, _ := strings.Cut(text, ")")
	return strings.Trim(after, "),.;?") != ""
}

// cutOperator cuts off an operator that stands against its operand: a minus, a field's name, or a word before a bracket.
func cutOperator(text string, touchesPhrase, isExcluded bool) (first token, rest string, ok bool) {
	isEnclosed := func(operand string) bool { return operand == "" && touchesPhrase || strings.HasPrefix(operand, "(") }
	if rest, found := strings.CutPrefix(text, "-"); found { // but not -5, or a caption's -and-
		return token{kind: minusToken}, rest, isEnclosed(rest) || (startsName(rest) || unsigned.MatchString(rest)) && !endsAsCaption(rest)
	}
	rest = strings.TrimLeftFunc(text, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) || strings.ContainsRune("_-.", r) })
	name := text[:len(text)-len(rest)]
	if kind, found := spelledOperators[name]; found && isEnclosed(rest) {
		return token{kind: kind, text: name}, rest, true
	}
	rest, found := strings.CutPrefix(rest, ":")
	if !found || !startsName(name) {
		return token{}, "", false
	}
	if strings.EqualFold(name, TitleField) {
		name = TitleField
	}
	isValue := unicode.In(firstRune(rest), unicode.L, unicode.N) || isNegative(rest)
	return token{kind: fieldToken, text: name}, rest, isEnclosed(rest) || isValue && !isLabelOf(name, rest, isExcluded)
}

// endsAsCaption reports whether a minus ends the text, and is not the grade of a key's value, as it is in grade:A-.
func endsAsCaption(text string) bool {
	if !strings.HasSuffix(text, "-") {
		return false
	}
	first, _, ok := cutOperator(text, false, true)
	return !ok || first.kind != fieldToken
}

func startsName(text string) bool { return unicode.IsLetter(firstRune(strings.TrimPrefix(text, "_"))) }

// hostOrStandard matches a host with its port, or a standard with its year, such as iso9001:2015.
var hostOrStandard = regexp.MustCompile(`^((localhost|[^:]+\.[^:]+\.[^:]+):\d{2,5}\b|[^:]+\.[^:]+:\d{2,5}/|[^:]*\d{4}:(19|20)\d\d$)`)

// isLabelOf reports whether a name and a colon only say what the text after them is, as in Ref:CLM-2026-004417.
// Pasted text has no minus before a label, so -Year:2026 names a key.
func isLabelOf(name, text string, isExcluded bool) bool {
	text = text[:min(len(text), maxOperatorBytes)]
	return slices.Contains(notFields, strings.ToLower(name)) ||
		!isExcluded && unicode.IsUpper(firstRune(name)) && (strings.ContainsFunc(text, unicode.IsDigit) || stopWords[text] != 0) ||
		strings.ContainsFunc(name, words.IsSpaceless) || // no space follows a colon in such a script
		hostOrStandard.MatchString(name+":"+text) ||
		len(name) <= 4 && strings.Contains(text, ":") && strings.Trim(name, "0123456789abcdefABCDEF") == "" // an address in hex
}

func wordOrOperator(text string) token {
	if kind, found := spelledOperators[text]; found {
		return token{kind: kind, text: text}
	}
	if letters, found := strings.CutSuffix(strings.TrimRight(text, ",.;?"), "*"); found && utf8.RuneCountInString(fold(letters)) >= shortestPrefix &&
		!strings.ContainsFunc(letters, func(r rune) bool { return !isLetterOrMark(r) || words.IsSpaceless(r) }) {
		return token{kind: prefixToken, text: letters}
	}
	return token{text: text}
}

func isLetterOrMark(r rune) bool { return unicode.In(r, unicode.L, unicode.M) }

func (t token) hasSmallLetter() bool { return strings.ContainsFunc(t.text, unicode.IsLower) }

// isInCapitals is false for a code, such as CLM-7.
func (t token) isInCapitals() bool {
	return t.kind == wordToken && !t.hasSmallLetter() &&
		strings.ContainsFunc(t.text, unicode.IsUpper) && !strings.ContainsFunc(t.text, unicode.IsDigit)
}

func (t token) isStopWord() bool {
	return t.kind == wordToken && stopWords[strings.ToLower(t.text)] != 0
}

// readCapitalsAsWords makes words of each AND, OR and NOT within a clause in capitals. That is a run of tokens without
// small letters, in which two words stand side by side.
func readCapitalsAsWords(tokens []token) {
	var end int
	for start := 0; start < len(tokens); start = end + 1 {
		isClause := false
		for end = start; end < len(tokens) && !tokens[end].hasSmallLetter(); end++ {
			isClause = isClause || end > start && tokens[end-1].isInCapitals() && tokens[end].isInCapitals()
		}
		for i := start; i < end && isClause; i++ {
			joinsOtherText := i == start && start > 0 || i == end-1 && end < len(tokens) // as in NEW YORK OR boston
			if tokens[i].kind >= notToken && !joinsOtherText {
				tokens[i].kind, tokens[i].shouted = wordToken, true
			}
		}
	}
}

// readEmphasisAsWords makes a word of each NOT that reads as part of a sentence, as in "is NOT covered" and "GOODS NOT
// COVERED". To obey it would exclude the very chunk that it was copied from.
func readEmphasisAsWords(tokens []token) {
	hasSmallLetter := slices.ContainsFunc(tokens, token.hasSmallLetter)
	for i := 0; i+1 < len(tokens); i++ {
		before, after := tokens[max(0, i-1)], tokens[i+1]
		if tokens[i].kind == notToken && after.kind == wordToken &&
			(before.isStopWord() || after.isStopWord() || after.isInCapitals() && (before.isInCapitals() || !hasSmallLetter)) {
			tokens[i].kind = wordToken
		}
	}
}

// dropIdleStopWords removes the words like "the" that stand between AND or OR and what it joins, as in "flood OR the storm".
func dropIdleStopWords(tokens []token) (kept []token) {
	joins := func(t token) bool { return t.kind == andToken || t.kind == orToken }
	isOneOf := func(t token, kinds ...tokenKind) bool {
		return t.kind == wordToken || t.kind == phraseToken || t.kind == prefixToken || slices.Contains(kinds, t.kind)
	}
	for start := 0; start < len(tokens); {
		end := start
		for end < len(tokens) && tokens[end].isIdle() {
			end++
		}
		isBetween := 0 < start && start < end && end < len(tokens) &&
			(joins(tokens[start-1]) && isOneOf(tokens[end], openToken, fieldToken) || isOneOf(tokens[start-1], closeToken) && joins(tokens[end]))
		if end = max(end, start+1); !isBetween {
			kept = append(kept, tokens[start:end]...)
		}
		start = end
	}
	return kept
}

// isIdle reports whether it is a stop word that can't be a name or a noun, as IT, A and "will" can.
func (t token) isIdle() bool {
	return t.kind == wordToken && (stopWords[t.text] != 0 && t.text != "will" && t.text != "may" || t.text == "The")
}
