package fingerprint

import (
	"strings"
	"unicode"

	"larkmoor.example/picket/internal/base/lazy"
)

// A clause that moves gets another number. So a sentence is known both with and without the one that it begins with.
const (
	labelWords  = `clause|section|article|paragraph|para|rule|item|part|condition|exclusion|schedule|step|note`
	clauseLabel = `(?i:` + labelWords + `)\s+`
	numeral     = `(?:[A-Z]\.?)?\d{1,3}(?:\.\d{1,3})*[a-zA-Z]?`
	bracketed   = `[(\[]?(?:` + numeral + `|[a-zA-Z]{1,2}|` + roman + `)[)\]][*_]*\s*`
	// roman is a numeral below 400, in either case.
	roman      = `(?i:c{0,3}(?:` + romanTens + romanUnits + `?|` + romanUnits + `)|c{1,3})`
	romanTens  = `(?:x[cl]|lx{0,3}|x{1,3})`
	romanUnits = `(?:i[xv]|vi{0,3}|i{1,3})`
	// longestNumbering is in bytes, with the white space and Markdown before it.
	longestNumbering = 64
)

// numbering's group that matches ends where the clause's words begin. Without a bracket, a capital must follow.
var numbering = lazy.NewRegexp(`^[\s>*_|#+§•"'”’)-]*(?:` +
	`((?:` + clauseLabel + `)?(?:` + numeral + `\s*)?(?:` + bracketed + `)+)|` +
	`(` + clauseLabel + `(?:[IVXL]{1,8}|[A-Z])|(?:` + clauseLabel + `)?` + numeral + `)[*_:]*[\s|:–—-]+[*_"“]*\p{Lu})`)

var clauseLabels = wordSet(strings.ReplaceAll(labelWords, "|", " "))

// unit can't begin a clause, as "GB residents" or "TB of the lungs" can.
var unit = lazy.NewRegexp(`^ ?(?:[KMG]B|[KMGTP](?:iB|bps|bit|Hz|Wh?)|` + currencyCode + `) (?:of|per) `)

// isQuantity reports whether a place in a text lies between a figure and its unit.
func isQuantity(text string, at int) bool {
	return isDigit(lastRune(strings.TrimRight(text[:at], " "))) && unit.MatchString(text[at:])
}

// mayBeNumbered spares the pattern, which is slow, a text that begins with an ordinary word, or has neither a bracket nor a
// capital after its first letter.
func mayBeNumbered(start string) bool {
	start = strings.TrimLeft(start, " ")
	word, _, _ := strings.Cut(start, " ")
	if isASCII(word) && !strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsLetter(r) }) && !clauseLabels[strings.ToLower(word)] {
		return false
	}
	return strings.ContainsAny(start, ")]") || strings.ContainsFunc(start[min(1, len(start)):], unicode.IsUpper)
}

// numberingOf returns the beginning of a sentence that is only its number, such as "4.2", "(a)" or "Clause 4".
func numberingOf(sentence string) string {
	start := sentence[:min(len(sentence), longestNumbering)]
	if !mayBeNumbered(start) {
		return ""
	}
	at := numbering.FindStringSubmatchIndex(start)
	if at == nil || isQuantity(sentence, max(at[3], at[5])) {
		return ""
	}
	return sentence[:max(at[3], at[5])]
}
