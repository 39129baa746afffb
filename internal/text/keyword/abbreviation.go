package keyword

import (
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
)

// The letters of an abbreviation, as in P&I, U.S. or I/O, say nothing apart, and some are stop words. So each is one
// term with the next, as the characters of a script without spaces are.

// escapedAmpersand is what text that was taken from HTML or XML may have for the mark.
const escapedAmpersand = "&amp;"

// isEscapedAmpersand reports whether a word is only the letters of that.
func isEscapedAmpersand(text string, w *word) bool {
	return w.start > 0 && strings.HasPrefix(text[w.start-1:], escapedAmpersand)
}

// abbreviationMark returns the mark that makes two words letters of an abbreviation, or 0.
func abbreviationMark(text string, before, w *word) byte {
	if before.digits|w.digits != 0 || before.letters+w.letters > 3 || before.letters > 2 || w.letters > 2 {
		return 0
	}
	switch gap := text[before.end:w.start]; {
	case strings.TrimSpace(gap) == "&", strings.TrimSpace(gap) == escapedAmpersand:
		return '&'
	case before.letters == w.letters && (gap == "." || gap == ". " || gap == "/"):
		return gap[0]
	}
	return 0
}

// abbreviation makes a word one term with the one before it. A plural, as in T&Cs, is the term of its singular.
func abbreviation(text string, ws []word, i int) occurrence {
	w, exact := &ws[i], ws[i].exact
	if w.abbreviated == '&' && w.end-w.start == 2 && text[w.end-1]|0x20 == 's' {
		exact = xxh3.HashString(fold(text[w.start : w.end-1]))
	}
	return occurrence{term: Term(joined(ws[i-1].exact, w.abbreviated, exact)), first: int32(i - 1), last: int32(i)}
}

// mayBeChoice reports whether a word and the one before may be no abbreviation, but one letter or the other, as in x/y.
func mayBeChoice(text string, ws []word, i int) bool {
	return ws[i].abbreviated == '/' && !strings.ContainsFunc(text[ws[i-1].start:ws[i].end], unicode.IsUpper)
}

var codeOfAnd = code{stem: stopWords["and"]}

// endsSpeltAmpersand reports whether a word is the last of two letters with "and" between them, as in "R and D".
func endsSpeltAmpersand(text string, ws []word, i int) bool {
	isLetter := func(w *word) bool { return w.letters == 1 && w.digits == 0 }
	return i >= 2 && ws[i-1].code == codeOfAnd && isLetter(&ws[i]) && isLetter(&ws[i-2]) &&
		ws[i].start-ws[i-2].end == int32(len(" and ")) && !strings.HasSuffix(text[:ws[i-2].start], "'")
}

// speltAmpersand makes those three words the term that they would be with an ampersand.
func speltAmpersand(ws []word, i int) occurrence {
	return occurrence{term: Term(joined(ws[i-2].exact, '&', ws[i].exact)), first: int32(i - 2), last: int32(i)}
}

// otherInitials returns the term that two initials have when they are spelt the other way: U.K. for UK, and UK for U.K.
// It has none for U.S., which would find every "us", nor for a stop word among other capitals.
func (s spelling) otherInitials(first, last int) (term Term, spelt string, ok bool) {
	written := s.text[s.words[first].start:s.words[last].end]
	if len(written) < 2 || len(written) > 3 || written[0]-'A' >= 26 || written[len(written)-1]-'A' >= 26 {
		return 0, "", false
	}
	a, b := fold(written[:1]), fold(written[len(written)-1:])
	if len(written) == 2 {
		return Term(joined(xxh3.HashString(a), '.', xxh3.HashString(b))), a, !s.words[first].stop || !s.shouted || len(s.words) == 1
	}
	isWhole := s.words[first].abbreviated == 0 && (last+1 == len(s.words) || s.words[last+1].abbreviated == 0)
	m := meaningOf(a+b, false)
	return m.term, a + b, written[1] == '.' && isWhole && !m.stop
}
