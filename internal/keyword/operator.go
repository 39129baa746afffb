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
// subsid*, flood~ or title:flood. A negative number is none, nor is a label before a code, as in Ref:CLM-1.
var operator = regexp.MustCompile(
	`^(AND|OR|NOT|NEAR(/\d+)?|&&|\|\||[-+!]["(\pL].*|\pL+(\*\pL*|~\d?)|\pL{2,}:(\pL+|["(].*))$`)

// Operators returns the words of a query, outside its phrases, that look like operators. Parse reads them as plain
// words, so whoever asked should be told.
func Operators(text string) (found []string) {
	var n normalText
	n.normalize(text)
	var outside strings.Builder
	for part, quoted := range splitQuotes(n.text) {
		if quoted {
			part = `"…"`
		}
		outside.WriteString(part)
	}
	for field := range strings.FieldsSeq(outside.String()) {
		field = strings.TrimRight(strings.TrimLeft(field, "("), "),.?")
		if strings.IndexFunc(field, func(r rune) bool { return !unicode.IsLower(r) }) < 0 {
			continue // most words, and the pattern is slow
		}
		if len(found) < maxOperators && len(field) <= maxOperatorBytes && operator.MatchString(field) && !slices.Contains(found, field) {
			found = append(found, field)
		}
	}
	return found
}
