package fingerprint

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Where only a space parts a remark from a long label, grammar is all that shows it. Within a sentence, a subject and its
// verb follow a comma or a word that links them to the rest. If they follow neither, they begin a sentence of their own.

var (
	// linkers lead on to a name, as joiners do.
	linkers = wordSet(`if unless until when whenever where whether while which what whom whose because since although though but nor so
		then after before once upon into between against without within about such this these those either neither no other said all both
		event case provided otherwise applicable respective additional`)
	months = wordSet(`January February March April May June July August September October November December`)
	// verbs are the common ones whose endings don't show it.
	verbs = wordSet(`is are was were have had may might must can cannot could will would shall should did do set hid took stole made
		told knew left gave got went sold paid said kept lost broke lit put ran saw sent wrote drove drank hit met owe think`)
)

func mayBeVerb(word string) bool {
	return verbs[word] || !joiners[word] && !linkers[word] &&
		(strings.HasSuffix(word, "ed") || strings.HasSuffix(word, "s") || strings.HasSuffix(word, "ly") || word == "never")
}

// leadsOn is true of a linker, a possessive, an item's number, and a verb that awaits its object.
func leadsOn(previous, word string) bool {
	word = strings.TrimPrefix(word, "(")
	return goesOn(word) || linkers[word] || strings.ContainsFunc(word, isPossessiveOrItem) || previous == "to" || previous == "shall" || previous == "will"
}

func isPossessiveOrItem(r rune) bool { return r == '\'' || r == '’' || r == ')' }

// subjectStarts returns the last few places where a name and its verb follow words that don't lead on to them.
// Of several capitals in a row, any may be the name's first.
func subjectStarts(text string) (starts []int) {
	if !hasInnerCapital(text) {
		return nil
	}
	var name []int
	previous, end, isLinked := "", 0, true
	for word := range strings.FieldsSeq(text) {
		start := end + strings.Index(text[end:], word)
		first, _ := utf8.DecodeRuneInString(withoutEmphasis(word))
		switch {
		case !unicode.IsUpper(first):
			if len(name) > 0 && !strings.ContainsAny(previous, `,)"”`) && mayBeVerb(word) {
				starts = append(starts, name...)
			}
			name, isLinked = name[:0], leadsOn(previous, word)
		case !isLinked && !months[word]:
			name = append(name, start)
		}
		previous, end = word, start+len(word)
	}
	return starts[max(0, len(starts)-mostLabels):]
}
