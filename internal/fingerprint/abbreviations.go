package fingerprint

import (
	"regexp"
	"strings"
	"unicode"
)

// "According to Mr." is no sentence, and its mark would hold back any that begins alike. But to miss a true end would let
// a sentence return. So a full stop is passed over only where the words on both sides leave no doubt. "Ltd." and "St." do.
var falseStops = []struct{ before, after *regexp.Regexp }{
	// A title and its initials, before a name. After a name or an ordinal, "Dr." may be a street.
	{
		regexp.MustCompile(`(?:(?:^|[\s(|*_"“])(?:Mrs?|Ms|Messrs|Mme|Prof)|(?:^|[,:|.]|(?:^|\s)\p{Ll}+\s|^\s*\pL+\s)[\s(*_"“]*Dr)\.(?: \p{Lu}\.)*\s$`),
		regexp.MustCompile(`^\p{Lu}`),
	},
	// What only ever leads on.
	{regexp.MustCompile(`[\s(](?:e\.g|i\.e|cf|viz|vs|z\.B|d\.h|bzw|vgl)\.\s$`), regexp.MustCompile(`^[\pL\pN\p{Sc}]`)},
	// A reference. A count or a year may begin the sentence after the answer "no".
	{regexp.MustCompile(`(?:^|[\s(])(?:Nr|(?i:(?:policy|claim|account|invoice|order|case|file|contract|serial) no))\.\s$`), regexp.MustCompile(`^[\p{Lu}-]*\d`)},
	{regexp.MustCompile(`(?:^|[\s(])[Nn]os?\.\s$`), regexp.MustCompile(`^(?:\d{5}|\d{3,}[.,;)](?:\s|$))`)},
	// The day of a German date, however its umlauts are spelt.
	{
		regexp.MustCompile(`(?:^|\s)(?i:am|vom|zum|bis|ab|seit|de[mnr]) [0-3]?\d\.\s$`),
		regexp.MustCompile(`^(?:Januar|J\pL{0,2}nner|Februar|M\pL{0,2}rz|April|Mai|Ju[nl]i|August|September|Oktober|November|Dezember)\b`),
	},
}

// endsFalsely reports whether a piece of text ends with a full stop after which its sentence surely goes on in the rest.
func endsFalsely(piece, rest string) bool {
	// The patterns are slow, and most sentences end with a longer word than theirs.
	words, hasStop := strings.CutSuffix(strings.TrimSpace(piece), ".")
	last := words[len(strings.TrimRightFunc(words, unicode.IsLetter)):]
	if !hasStop || len(last) > len("Mrs") && last != "Prof" && last != "Messrs" {
		return false
	}
	piece, rest = piece[max(0, len(piece)-nearby):], strings.TrimLeft(rest[:min(len(rest), nearby)], "\u00a0\u202f")
	if next, _, _ := strings.Cut(rest, " "); openers[next] || joiners[strings.ToLower(next)] && unicode.IsUpper(firstRune(next)) {
		return false
	}
	for _, stop := range falseStops {
		if stop.after.MatchString(rest) && stop.before.MatchString(piece) {
			return true
		}
	}
	return false
}

// isOnlyAName reports whether a text has nothing but a few capitalised words and figures.
func isOnlyAName(text string) bool {
	for word := range strings.FieldsSeq(text) {
		if !capitalised.MatchString(word) && countWords(word) > 0 {
			return false
		}
	}
	return countWords(text) < cellWords
}
