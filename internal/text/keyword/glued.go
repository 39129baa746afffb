package keyword

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A sum may run on from its currency's code, as in GBP1,250, and a time from its date, as in 2026-03-14T09:30.
// A code may run on from its label, as in RefCLM-2026-004417.
// A chunk's second reading takes them apart. A query's does so only for a sum in groups, since SAR2026 may be a code.

var currencyCodes = strings.Fields("USD EUR GBP JPY CHF CAD AUD NZD CNY RMB HKD SGD INR KRW SEK NOK DKK PLN CZK HUF ZAR BRL MXN AED SAR")

var dateAndHour = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d`)

// startsWithSum reports whether a text begins with a currency's code and a digit.
func startsWithSum(text string) bool {
	return len(text) > 3 && text[3]-'0' <= 9 && slices.Contains(currencyCodes, text[:3])
}

var (
	endsInSum = regexp.MustCompile(`(` + strings.Join(currencyCodes, "|") + `)\d[\d.,']*[^\pL\pN]$`)
	// codeGoesOn captures what is joined to a number. A unit, as in /month, is no part of a code.
	codeGoesOn = regexp.MustCompile(`^(?:\.\d+)*(?:[-/_@` + dash + `]([\pL\pN].*)|[.+](\S*@)|(\.\d+\.\d{1,2}\b))`)
	unit       = regexp.MustCompile(`^(\.\d+)?(/(\p{Ll}+2?|\p{Lu}\p{Ll}{2,})|(-a)?(-\p{Ll}{3,})+)[^\pL\pN]*(\s|$)`)
)

// isInIdentifier reports whether a word that looks like a sum is joined to one that is neither a sum nor its unit.
func isInIdentifier(text string, w *word) bool {
	before, after := text[max(0, w.start-maxStemmed):w.start], text[w.end:min(len(text), int(w.end)+maxStemmed)]
	if groups, _, _ := cutGroups(after); groups != "" {
		return false
	}
	if w.isJoinedBy("-/_@.") && !endsInSum.MatchString(before) {
		return true
	}
	joined := codeGoesOn.FindStringSubmatch(after)
	return joined != nil && !startsWithSum(joined[1]) && !unit.MatchString(after)
}

// seamOf returns where the first part of such a word ends, and where the second starts. Both are 0 for any other word.
func seamOf(text string, w *word) (end, start int32) {
	const beforeDay = int32(len("2026-03-"))
	switch label := gluedLabel(text, w); {
	case label > 0:
		return w.start + label, w.start + label
	case w.digits == 0 || w.letters == 0:
	case w.letters == 3 && startsWithSum(text[w.start:w.end]) && !isInIdentifier(text, w),
		w.letters == 3 && isInGroups(text, w) && startsWithSum(strings.ToUpper(text[w.start:w.end])):
		return w.start + 3, w.start + 3
	case w.joiner == '-' && w.digits >= 4 && w.start >= beforeDay && dateAndHour.MatchString(text[w.start-beforeDay:w.end]):
		return w.start + 2, w.start + 3
	}
	return 0, 0
}

var startsCode = regexp.MustCompile(`^([A-Z]{2,}[-/]?\d|\d{5})`)

// gluedLabel returns the length of the label that a word begins with, if a code runs on from it, and else 0.
func gluedLabel(text string, w *word) int32 {
	end := w.start + 1
	for end < w.end && text[end]-'a' < 26 {
		end++
	}
	if w.keepsLabel || end == w.start+1 || end == w.end || text[w.start]-'A' >= 26 || !labels[xxh3.HashString(fold(text[w.start:end]))] ||
		!startsCode.MatchString(text[end:min(len(text), int(end)+maxStemmed)]) {
		return 0
	}
	return end - w.start
}

func isGlued(text string, w *word) bool {
	end, _ := seamOf(text, w)
	return end > 0
}

func startsGroupedSum(text string, w *word) bool {
	return isInGroups(text, w) && startsWithSum(text[w.start:w.end])
}

func isInGroups(text string, w *word) bool {
	groups, _, _ := cutGroups(text[w.end:min(len(text), int(w.end)+maxStemmed)])
	return groups != "" && w.digits <= 3
}

// appendUnglued appends both parts of a word. The second takes in the rest of its amount.
func appendUnglued(ws []word, text string, w *word) []word {
	end, start := seamOf(text, w)
	for _, part := range []word{{start: w.start, end: end, ties: w.ties}, {start: start, end: w.end}} {
		part.meaning = meaningOf(fold(text[part.start:part.end]), false)
		ws = append(ws, part)
	}
	extendAmount(text, ws)
	ws[len(ws)-2].rejoined, ws[len(ws)-1].rejoined = true, true
	return ws
}
