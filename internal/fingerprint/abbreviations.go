package fingerprint

import (
	"regexp"
	"strings"
	"unicode"
)

// "According to Mr." is no sentence, and its mark would hold back any that begins alike. But to miss a true end would let
// a sentence return. So a sentence is marked across these stops, and also up to them unless that is a stub.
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
		regexp.MustCompile(`^` + germanMonth + `\b`),
	},
}

const germanMonth = `(?:Januar|J\pL{0,2}nner|Februar|M\pL{0,2}rz|April|Mai|Ju[nl]i|August|September|Oktober|November|Dezember)`

var restOfDate = regexp.MustCompile(`^` + germanMonth + ` \d{4}\.\s*$`)

// endsFalsely reports whether a piece of text ends with a full stop after which its sentence probably goes on in the rest.
func endsFalsely(piece, rest string) bool {
	// The patterns are slow, and most sentences end with a longer word than theirs.
	words, hasStop := strings.CutSuffix(strings.TrimSpace(piece), ".")
	last := words[len(strings.TrimRightFunc(words, unicode.IsLetter)):]
	if !hasStop || len(last) > len("Mrs") && last != "Prof" && last != "Messrs" {
		return false
	}
	piece, rest = piece[max(0, len(piece)-nearby):], strings.TrimLeft(rest[:min(len(rest), nearby)], "\u00a0\u202f")
	if opensSentence(rest) {
		return false
	}
	for _, stop := range falseStops {
		if stop.after.MatchString(rest) && stop.before.MatchString(piece) {
			return true
		}
	}
	return false
}

// stub has the whole phrases with which offices lead up to a name, a reference or a date. Each is unfinished without it.
// A list of words would not do, since clerical words also make statements, such as "Your claim has been approved, Mr.".
var stub = regexp.MustCompile(`^(?:` + strings.Join([]string{
	`(?:(?:according to|dear|attention|regards|(?:yours )?sincerely|(?:please )?(?:ask|call|contact)|` +
		`(?:the|this) (?:report|letter|document) was (?:written|prepared) by) )?(?:mrs?|ms|messrs|mme|prof|dr)`,
	`(?:(?:for further details )?(?:please )?see )?(?:e g|i e|cf|viz|vs|z b|d h|bzw|vgl)`,
	`(?:the |see |the loss falls under )?(?:policy|claim|account|invoice|order|case|file|contract|serial) (?:nos?|nr)`,
	`(?:(?:der vertrag|die versicherung) (?:beginnt|endet|gilt) )?(?:am|vom|zum|bis|ab|seit) \d\d?`,
	`nos?|nr|\pL`,
}, "|") + `)$`)

// isStub reports whether a text says nothing before the abbreviation that it ends with.
func isStub(text string) bool {
	words := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.In(r, unicode.L, unicode.N) })
	return stub.MatchString(strings.Join(words, " "))
}

// opensSentence reports whether a text begins with a word such as "The", which is no name.
func opensSentence(text string) bool {
	first, _, _ := strings.Cut(text, " ")
	return openers[first] || joiners[strings.ToLower(first)] && unicode.IsUpper(firstRune(first))
}
