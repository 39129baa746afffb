package keyword

import (
	"slices"
	"strings"
)

// An amount is one word however it is written: 1,250, 1,250.00, 1'250 and 1.250,00 all read as 1250. Any other fraction
// is a second word of a chain, and keeps its zeros, since clause 4.10 is not clause 4.1.

// thousandsMarks are the marks that may stand between the groups of an amount's digits.
var thousandsMarks = []string{",", ".", "'", "’", "\u00a0", "\u2009", "\u202f"}

// extendAmount makes the last word, which is a number, take in the rest of its amount.
func extendAmount(text string, ws []word) {
	w := &ws[len(ws)-1]
	whole, rest := text[w.start:w.end], text[w.end:]
	if len(rest) < len(".00") || rest[0] == ' ' || rest[1] == ' ' || leadingDigits(whole) != len(whole) {
		return
	}
	point := "."
	if len(whole) <= 3 && whole[0] != '0' {
		var groups string
		groups, point, rest = cutGroups(rest)
		whole += groups
	}
	if after, found := strings.CutPrefix(rest, point+"00"); found && endsNumber(after) {
		rest = after
	}
	if end := int32(len(text) - len(rest)); end > w.end && !continuesCode(text, ws) {
		w.meaning, w.end, w.amount = meaningOf(whole, false), end, true
	}
}

// cutGroups reads the groups of digits that follow an amount's first. It also returns the amount's decimal point.
func cutGroups(text string) (digits, point, rest string) {
	at := slices.IndexFunc(thousandsMarks, func(mark string) bool { return strings.HasPrefix(text, mark) })
	if at < 0 {
		return "", ".", text
	}
	mark, rest := thousandsMarks[at], text
	// In India, groups have two digits until the last.
	for unread, pairs := text, ""; strings.HasPrefix(unread, mark) && len(digits) <= maxStemmed; {
		size := leadingDigits(unread[len(mark):])
		isPair := size == 2 && mark == "," && digits == "" && len(pairs) < maxPiece
		if size != 3 && !isPair {
			break
		}
		pairs, unread = pairs+unread[len(mark):][:size], unread[len(mark)+size:]
		if !isPair {
			digits, pairs, rest = digits+pairs, "", unread
		}
	}
	switch {
	case digits != "" && mark != "," && strings.HasPrefix(rest, ",") && leadingDigits(rest[1:]) == 2:
		return digits, ",", rest
	case mark == ".": // without a decimal comma, 1.250 may be a fraction or a clause
		return "", ".", text
	}
	return digits, ".", rest
}

func leadingDigits(text string) (count int) {
	for count < len(text) && text[count]-'0' <= 9 {
		count++
	}
	return count
}

// endsNumber reports whether a number is complete where the given text follows it.
func endsNumber(after string) bool {
	if rest, dotted := strings.CutPrefix(after, "."); dotted {
		return leadingDigits(rest) == 0
	}
	return after == "" || after[0] >= 0x80 || !mayStartWord[after[0]]
}

// continuesCode reports whether the last word belongs to what stands before it, as in HP-123,456 or 4.2,100, or in a
// row of fields with commas between them.
func continuesCode(text string, ws []word) bool {
	last := len(ws) - 1
	if last > 0 && text[ws[last-1].end:ws[last].start] == "," || ws[last].joiner == '.' && ws[last-1].digits > 0 {
		return true
	}
	for i := last; strings.IndexByte("-/_", ws[i].joiner) >= 0 && i > last-maxPiece; i-- {
		if ws[i-1].letters > 0 {
			return true
		}
	}
	return false
}
