package keyword

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// These bound what is reported of one query's operators.
const maxOperators, maxOperatorBytes = 8, 80

// operator matches a word that other search engines take for an operator, or that has one: NOT, -cargo, +"cargo,
// subsid*, flood~, w/5 or title:flood. A phone turns the minus into a dash. A label before a code is none, as in Ref:CLM-1.
var operator = regexp.MustCompile(
	`^(("…")?(AND|OR|NOT|XOR|NEAR)([("].*)?|(?i:near|w|pre)/\d+|&&|\pL*\|\|?\pL*|[-+!` + dash + `]["(\pL].*|` +
		`[-` + dash + `]\p{Sc}?\pN.*|"…"\*|.*\pL{2}\)-[(\pL].*|_?\pL[\pL\pN_.-]+:[-+<>=\[{*#@!~\p{Sc}].*|` +
		`[\pL\pN][\pL\pN-]*\*\pL*|\*\pL+|(\pL+|"…")(~\d*|\^\d+)|\pL{2,}:(\pL[\pL.]*|["(].*))$`)

// wildcard matches a star, which nothing obeys within a phrase.
var wildcard = regexp.MustCompile(`[\pL\pN]*\*[\pL\pN]*`)

// betweenPhrases matches what joins two phrases as an operator would, in small letters too.
var betweenPhrases = regexp.MustCompile(`(?i)"…"\s*(or|not)\s*"…"`)

// Operators returns the words of plain text that look like operators. Parse reads them as
// words, so whoever asked should be told.
func Operators(text string) (found []string) {
	var n normalText
	n.normalize(text)
	var outside strings.Builder
	add := func(word string) {
		if len(found) < maxOperators && len(word) <= maxOperatorBytes && !slices.Contains(found, word) {
			found = append(found, word)
		}
	}
	for part, quoted := range splitQuotes(n.text) {
		if quoted {
			outside.WriteString(`"…"`)
			for _, word := range wildcard.FindAllString(n.text[part.start:part.end], maxOperators) {
				add(word)
			}
		} else {
			outside.WriteString(n.text[part.start:part.end])
		}
	}
	for field := range strings.FieldsSeq(outside.String()) {
		field = strings.TrimRight(strings.TrimLeft(field, "("), "),.?")
		if strings.IndexFunc(field, func(r rune) bool { return !unicode.IsLower(r) }) < 0 {
			continue // most words, and the pattern is slow
		}
		if len(field) <= maxOperatorBytes && operator.MatchString(field) {
			add(field)
		}
	}
	if strings.Contains(outside.String(), `"…"`) {
		for _, m := range betweenPhrases.FindAllStringSubmatch(outside.String(), maxOperators) {
			add(m[1])
		}
	}
	return found
}
