package keyword

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Initials are written with stops or without, and each spelling finds the other:
//
//	UK      The query also seeks the term of U.K.
//	U.S.A.  The query also seeks the word "USA". If that is a stop word, it seeks it only in capitals, which have a term of their own.
//	USA     A chunk's second reading has "U.S.A." as one word. To seek it would give every query with an acronym another term.

// mostInitials bounds the letters that make one word.
const mostInitials = 8

func isCapital(b byte) bool { return b-'A' < 26 }

func isInitial(text string, w *word) bool { return w.end == w.start+1 && isCapital(text[w.start]) }

// initialsAt returns the letters of the initials that begin at a word, or nothing unless that is the first of several.
func initialsAt(text string, ws []word, first int) string {
	if ws[first].abbreviated != 0 || first+1 == len(ws) || ws[first+1].abbreviated != '.' {
		return ""
	}
	var letters []byte
	for i := first; i == first || i < len(ws) && ws[i].abbreviated != 0; i++ {
		if !isInitial(text, &ws[i]) || i > first && ws[i].abbreviated != '.' || len(letters) == mostInitials {
			return ""
		}
		letters = append(letters, text[ws[i].start])
	}
	return string(letters)
}

// inCapitals returns the term that a stop word has besides its own where it may be initials.
func inCapitals(m *meaning) Term { return Term(joined(0, '.', m.exact)) }

// mayBeInitials reports whether a stop word is in capitals, as in "the US", and is not amid others that are.
func mayBeInitials(text string, ws []word, i int) bool {
	if w := &ws[i]; w.end-w.start < 2 || !isCapital(text[w.start]) || !isCapital(text[w.end-1]) {
		return false
	}
	around := text[ws[max(0, i-1)].start:ws[min(len(ws)-1, i+1)].end]
	return len(ws) == 1 || around != strings.ToUpper(around)
}

// otherInitials returns the term that some initials have when they are spelt the other way, if a query's term with these words
// ends them. It has none for a stop word among other capitals.
func (s spelling) otherInitials(first, last int) (term Term, spelt string, ok bool) {
	if written := s.word(first); first == last {
		if len(written) != 2 || !isCapital(written[0]) || !isCapital(written[1]) {
			return 0, "", false
		}
		a, b := fold(written[:1]), fold(written[1:])
		return Term(joined(xxh3.HashString(a), '.', xxh3.HashString(b))), a, !s.words[first].stop || !s.shouted || len(s.words) == 1
	}
	for first > 0 && s.words[first].abbreviated != 0 && last-first < mostInitials {
		first--
	}
	if spelt = fold(initialsAt(s.text, s.words, first)); len(spelt) != 1+last-first {
		return 0, "", false
	}
	m := meaningOf(spelt, false)
	if m.stop {
		return inCapitals(&m), spelt, true
	}
	return m.term, spelt, true
}

// WithoutOtherInitials leaves the chunk with the terms that postings had before format 9. Its title stays so until the reader
// has another, or is closed.
func (r *Reader) WithoutOtherInitials() {
	for t := range r.texts {
		for _, each := range [...]*reading{&t.reading, &t.second} {
			each.occurrences = slices.DeleteFunc(each.occurrences, func(o occurrence) bool {
				w := &each.words[o.first]
				return w.initials || w.stop && o.term == inCapitals(&w.meaning)
			})
		}
	}
}
