package fingerprint

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Nothing tells "Hollis, open, suspected of fraud" from prose, or "Ltd." from the end of a sentence. So retracted text is
// parted wherever it might be, and every part is marked. A chunk that has only such a part may be the retracted text in a
// changed row, or its correction. It is held back, and a person is asked which.
//
// Doubt is part of a mark's kind, so no retraction can weaken another: a text that one of them has whole is sure, whatever
// the others have. A cell of a word or two is always in doubt: see cells.go.

func isSure(m mark) bool {
	return m.Kind() != markset.KeyedCell && m.Kind() != markset.Clause && m.Kind()&markset.Guessed == 0
}

// Sure returns the marks whose text is retracted however it is parted: whole chunks, sentences, rows and cells.
func (m Marks) Sure() Marks { return m.SureIn(nil) }

// SureIn is Sure, with the guessed sentences whose bounds some chunks confirm by having them as sentences of their own.
func (m Marks) SureIn(chunks []*picketv1.Chunk) Marks {
	whole := map[mark]bool{}
	for _, chunk := range chunks {
		text := withPlainTags(chunk.GetText())
		addSureParts(whole, text)
		addStatements(whole, text)
	}
	var sure []mark
	for _, each := range m.list() {
		kind := asSought(each).Kind()
		if isSure(each) || (kind == markset.Sentence || kind == markset.Figures || kind == markset.WholeSentence) && whole[each.As(markset.Anywhere)] {
			sure = append(sure, asSought(each))
		}
	}
	return setOf(sure)
}

// HasSure reports whether some marks, which a search has found, show that it met text that is surely retracted.
func (m Marks) HasSure() bool {
	return slices.ContainsFunc(m.Sure().list(), func(each mark) bool { return each.Kind() != markset.Skeleton && each.Kind() != markset.WholeValue })
}

// A colon may begin a clause. In a row it only follows a field's name, which is no cell of its own.
const rowSigns, clauseSigns = ",;", ",;:："

// fieldsOf parts a text at some signs, unless they are in a number, and wherever a cell could end in another script.
func fieldsOf(text, signs string) (fields []string) {
	start := 0
	for i, r := range text {
		if r == ' ' || isSmall(r) {
			continue
		}
		_, size := utf8.DecodeRuneInString(text[i:])
		end := i + size
		if strings.ContainsRune(signs, r) {
			if isDigit(lastRune(text[:i])) && startsWithDigit(text[end:]) {
				continue
			}
		} else if !isCellBreak(r) && (r < utf8.RuneSelf || r == '：' || !unicode.Is(unicode.Terminal_Punctuation, r)) {
			continue
		}
		fields, start = append(fields, text[start:i]), end
	}
	return slices.DeleteFunc(append(fields, text[start:]), isBlank)
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// markClauses marks the fields of a text's sentences that would say something as cells.
func markClauses(text string) (marks []mark) {
	for whole := range sentencesOf(withoutHeadings(text)) {
		fields := fieldsOf(whole, clauseSigns)
		for _, field := range fields {
			if len(fields) > 1 && markset.CountWords(field) >= cellWords {
				if folded := fold(undecorated(field)); len(folded) >= markset.ShortSentence {
					marks = append(marks, markset.NewMark(folded, markset.Anywhere))
				}
			}
		}
	}
	return marks
}

// mayGoOn reports whether the full stop that ends a piece of text could be an abbreviation's, or an ordinal's.
func mayGoOn(piece, rest string) bool {
	words, hasStop := strings.CutSuffix(strings.TrimRight(piece, " \n"), ".")
	next := firstRune(strings.TrimLeft(rest, "\u00a0\u202f"))
	if !hasStop || rest == "" || unicode.IsSpace(next) || opensSentence(rest[:min(len(rest), nearby)]) {
		return false
	}
	return unicode.IsLower(next) || shortLastWord.MatchString(words[max(0, len(words)-len(" Messrs")):])
}

// shortLastWord is short enough for an abbreviation or a day.
var shortLastWord = lazy.NewRegexp(`(?:^|[^\pL\d])(?:\pL{1,3}|\p{Lu}\pL{3}|\d\d?)$`)

// sureSentences gives a text's sentences, but ends none at a stop after which it may go on.
func sureSentences(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start, end := 0, 0
		for piece := range sentencesOf(text) {
			if end += len(piece); mayGoOn(piece, text[end:]) {
				continue
			}
			if !yield(text[start:end]) {
				return
			}
			start = end
		}
	}
}

// wholeSentenceWords is more words than a name or a date has that lies between two abbreviations.
const wholeSentenceWords = 5

// endsInTitle matches a stop that ends no sentence for sure: its word is such as "Mr" or "Ltd".
var endsInTitle = lazy.NewRegexp(`(?:^|\PL)(?:\p{Lu}[b-df-hj-np-tv-xz]{0,3}|Co|Inc|Corp|Prof)\.\s*$`)

// addStatements adds the pieces of a text that read as whole sentences, though a stop at either end follows a short word.
// If such a piece was retracted and is back word for word, it says what it said, however those stops are read.
func addStatements(sure map[mark]bool, text string) {
	text = withoutHeadings(undecorated(text))
	end := 0
	for piece := range sentencesOf(text) {
		end += len(piece)
		isBounded := !unicode.IsLower(firstRune(piece)) && !unicode.IsLower(firstRune(text[end:])) && !startsWithDigit(text[end:])
		if isBounded && !endsInTitle.MatchString(piece[max(0, len(piece)-nearby):]) && markset.EndsWithStop(piece) && markset.CountWords(piece) >= wholeSentenceWords {
			sure[markset.NewMark(fold(piece), markset.Anywhere)] = true
		}
	}
}

// markWholeRows marks the lines that have several cells. Without outer bars, nothing else parts one row from the next.
func markWholeRows(text string) (marks []mark) {
	if !strings.ContainsFunc(text, isCellBreak) {
		return nil
	}
	for row := range rowsAt(text, "") {
		if m := markPassage(strings.Join(row, " "), markset.Anywhere); m.Length() >= markset.ShortSentence {
			marks = append(marks, m)
		}
	}
	return marks
}

// addSureParts adds to a set the sentences, rows and cells of a text whose bounds are beyond doubt, as marks of the kind
// anywhere. A finished sentence under a heading or behind a label is among them.
func addSureParts(sure map[mark]bool, text string) {
	add := func(part string) {
		sure[markset.NewMark(fold(part), markset.Anywhere)] = true
		if number := numberingOf(part); number != "" {
			sure[markset.NewMark(fold(part[len(number):]), markset.Anywhere)] = true
		}
	}
	for _, row := range markWholeRows(text) {
		sure[row.As(markset.Anywhere)] = true
	}
	for _, layout := range slices.Compact([]string{text, undecorated(text)}) {
		for whole := range sureSentences(withoutHeadings(layout)) {
			add(whole)
			for cell := range strings.FieldsFuncSeq(whole, isCellBreak) {
				if len(cell) < len(whole) {
					add(cell)
				}
				starts := likelyStarts(cell)
				for i, start := range starts {
					if isNearAnEnd(i, len(starts)) && markset.EndsWithStop(cell) && markset.CountWords(cell[start:]) >= cellWords {
						add(cell[start:])
					}
				}
			}
		}
	}
}
