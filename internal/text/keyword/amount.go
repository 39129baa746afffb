package keyword

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// An amount is one word however it is written: 1,250, 1,250.00, 1'250 and 1.250,00 all read as 1250. Any other fraction
// is a second word of a chain, and keeps its zeros, since clause 4.10 is not clause 4.1. Where a text is plainly
// a sum, its second reading has the other spelling.

// thousandsMarks are the marks that may stand between the groups of an amount's digits.
var thousandsMarks = []string{",", ".", "'", groupSpace}

// spaces may stand between a number and its sign.
const spaces = " " + groupSpace

// These words announce a list of numbers. The short ones may end in a dot.
var (
	listWords      = strings.Fields("page pages sections clauses paragraphs articles chapters rules exhibits forms rooms")
	shortListWords = strings.Fields("p pp paras nos")
)

// countWords make a list's word announce how many there are.
var countWords = []string{"total", "number of", "no. of", "count of"}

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
	switch end := int32(len(text) - len(rest)); {
	case end == w.end:
	case continuesCode(text, ws):
		w.mayBeAmount = true
	default:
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

// otherFraction returns "5" if the last word is the 50 of $12.50 or 1,250.50, and the reverse. Otherwise it returns "".
func otherFraction(text string, ws []word) string {
	last := len(ws) - 1
	if last < 1 || ws[last].joiner != '.' || ws[last].letters > 0 || ws[last-1].letters > 0 {
		return ""
	}
	whole, w := &ws[last-1], &ws[last]
	digits := text[w.start:w.end]
	tenths := strings.TrimRight(digits, "0")
	switch {
	case len(tenths) != 1 || len(digits) > 2 || !endsNumber(text[w.end:]):
		return ""
	case !whole.amount && !isBesideCurrency(text, whole.start, w.end):
		return ""
	case digits == tenths:
		return tenths + "0"
	}
	return tenths
}

// isBesideCurrency reports whether a number has a currency sign. One between two numbers, as in 4.10 € 500, counts only
// for a number that it touches. If it touches neither, the row's ends say which way its signs go. Where both ends are
// numbers, as in "2025 $ 10.25 $ 12.50", the sum is the one that has cents as its neighbour does.
func isBesideCurrency(text string, start, end int32) bool {
	before, after := rowBefore(text[:start]), rowAfter(text[end:])
	return before.givesSign() || after.givesSign() || len(before.numbers) > 0 && len(after.numbers) > 0
}

// row is what stands on one side of a number: signs and numbers in turn, with spaces between them.
type row struct {
	numbers []string // the nearest first
	spare   bool     // it has a sign more than it has numbers
}

func (r row) givesSign() bool {
	return r.spare || len(r.numbers) > 1 && cents.MatchString(r.numbers[0]) && !cents.MatchString(r.numbers[len(r.numbers)-1])
}

// figures is a number in a statement, where a loss has a minus or brackets. An item's number or a year in brackets is none.
const figures = `(?:[-` + dash + `]?\.?\d(?:[\d.,` + spaces + `]*\d)?|\((?:\d{3}|\d{5,}|\d+(?:[.,` + spaces + `]\d+)+)\))`

var firstFigures, lastFigures = regexp.MustCompile(`^` + figures), regexp.MustCompile(figures + `$`)

var cents = regexp.MustCompile(`\.\d\d\)?$`)

// longestRow bounds how far a row of sums is followed.
const longestRow = 16

// rowBefore is rowAfter, read backwards. The digits that end a word, as in Q1, are no number.
func rowBefore(before string) (r row) {
	head := strings.TrimRight(before, spaces)
	if head == before {
		return row{spare: endsInSign(head)}
	}
	for range longestRow {
		beyond := strings.TrimRightFunc(head, isSign)
		other := strings.TrimRight(beyond, spaces)
		if beyond == head {
			return r
		}
		number := lastFigures.FindString(other[max(0, len(other)-maxStemmed):])
		rest := strings.TrimSuffix(other, number)
		if last, _ := utf8.DecodeLastRuneInString(rest); number == "" || unicode.IsLetter(last) {
			break
		}
		if other == beyond {
			return r
		}
		r.numbers, head = append(r.numbers, number), strings.TrimRight(rest, spaces)
	}
	return row{spare: true}
}

// rowAfter follows a row of sums to its end, since the signs of "4.10 $ 500 $ 600" all go with what follows them.
func rowAfter(after string) (r row) {
	tail := strings.TrimLeft(after, spaces)
	if tail == after {
		return row{spare: startsWithSign(tail)}
	}
	for range longestRow {
		beyond := strings.TrimLeftFunc(tail, isSign)
		if beyond == tail || leadingDigits(beyond) > 0 {
			return r
		}
		other := strings.TrimLeft(beyond, spaces)
		number := firstFigures.FindString(other[:min(len(other), maxStemmed)])
		if number == "" {
			break
		}
		r.numbers, tail = append(r.numbers, number), strings.TrimLeft(other[len(number):], spaces)
	}
	return row{spare: true}
}

func isSign(r rune) bool { return unicode.Is(unicode.Sc, r) }

func startsWithSign(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return isSign(first)
}

func endsInSign(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(text)
	return isSign(last)
}

// endsInListWord reports whether a text ends in a word that numbers of pages or the like follow. The end of a name, as
// in S&P, is no such word. Nor is the end of a count's label, as in "Scanned pages:" or "number of pages".
func endsInListWord(text string) bool {
	text = strings.TrimRight(text, spaces)
	text, isLabel := strings.CutSuffix(strings.TrimRight(strings.TrimSuffix(text, "\n"), spaces+"\r"), ":")
	text, dotted := strings.CutSuffix(strings.TrimRight(text, spaces), ".")
	head := strings.TrimRightFunc(text, unicode.IsLetter)
	switch last := strings.ToLower(text[len(head):]); {
	case slices.Contains(shortListWords, last):
		return strings.TrimRight(head, "&./-0123456789") == head && (dotted || last == text[len(head):])
	case slices.Contains(listWords, last):
		head = strings.ToLower(strings.TrimRight(head[max(0, len(head)-maxStemmed):], spaces))
		isCount := isLabel && strings.TrimRightFunc(head, unicode.IsLetter) != head ||
			slices.ContainsFunc(countWords, func(words string) bool { return strings.HasSuffix(head, words) })
		return !dotted && !isCount
	}
	return strings.HasSuffix(text, "§")
}

// isList reports whether an amount may as well be a list, as in "pages 101,102": rising numbers of three digits, after
// a word that calls for them.
func isList(text string, w *word) bool {
	if !w.amount || !endsNumber(text[w.end:]) || !endsInListWord(text[:w.start]) || isBesideCurrency(text, w.start, w.end) {
		return false
	}
	before := ""
	for item := range strings.SplitSeq(text[w.start:w.end], ",") {
		if len(item) != 3 || leadingDigits(item) != 3 || item <= before {
			return false
		}
		before = item
	}
	return true
}

// commasIn returns the places of the commas in an amount.
func commasIn(text string, w *word) (places []int32) {
	for at := w.start; at < w.end; at++ {
		if text[at] == ',' {
			places = append(places, at)
		}
	}
	return places
}
