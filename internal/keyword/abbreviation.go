package keyword

import "strings"

// The letters of an abbreviation, as in P&I, U.S. or I/O, say nothing apart, and some are stop words. So each is one
// term with the next, as the characters of a script without spaces are.

// abbreviationMark returns the mark that makes two words letters of an abbreviation, or 0.
func abbreviationMark(text string, before, w *word) byte {
	if before.digits|w.digits != 0 || before.letters+w.letters > 3 || before.letters > 2 || w.letters > 2 {
		return 0
	}
	switch gap := text[before.end:w.start]; {
	case strings.TrimSpace(gap) == "&":
		return '&'
	case before.letters == w.letters && (gap == "." || gap == ". " || gap == "/"):
		return gap[0]
	}
	return 0
}

// abbreviation makes a word one term with the one before it.
func abbreviation(ws []word, i int) occurrence {
	return occurrence{term: Term(joined(ws[i-1].exact, ws[i].abbreviated, ws[i].exact)), first: int32(i - 1), last: int32(i)}
}
