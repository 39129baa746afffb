package fingerprint

import (
	"regexp"
	"slices"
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

// leadIns are the words with which offices lead up to a name, a reference or a date. A count of words would not do, since
// "The report was written by Dr." is as long as "The claimant was raped by Mr.".
var leadIns = wordSet(`mr mrs ms messrs mme prof dr no nos nr eg ie cf viz vs zb dh bzw vgl
	this was were be been has have will please dear according regards sincerely yours attention further details see
	ask call contact refer send sent write written signed prepared reviewed checked approved issued handled addressed
	report letter form document policy claim loss account invoice order case file contract agreement serial
	falls covered filed registered
	der die das dem den dieser diese am vom zum bis ab seit ist wird wurde gilt beginnt endet vertrag versicherung schreiben bericht`)

// isStub reports whether a text says nothing before the abbreviation that it ends with.
func isStub(text string) bool {
	words := strings.Fields(text)
	return !slices.ContainsFunc(words[:max(0, len(words)-1)], func(word string) bool {
		word = string(fold(word))
		return word != "" && !joiners[word] && !leadIns[word]
	})
}
