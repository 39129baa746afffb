// Package fingerprint recognises text that it no longer has: a whole document (Digest), a retracted
// passage inside any other text (Marks), and a file that has moved and perhaps been edited (Sketch), or
// been split or merged (Passages).
//
// All are stored formats, and use no secret. They let someone who has guessed
// a passage exactly confirm the guess, and are of no other use in recovering it.
package fingerprint

import (
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// A gap says what lies before a byte of folded text.
type gap uint8

const (
	inNumber gap = iota
	inWord
	betweenWords
)

// folded is text without what formats, editors and chunkers change: white space,
// punctuation, Markdown's symbols, letter case and Unicode forms. A number keeps its sign and its decimal point.
type folded struct {
	text []byte
	// gaps has one more element than text.
	gaps []gap
	// ends says where each chunk ends in text.
	ends []int
	// sentenceEnds has those of sentences and paragraphs too.
	sentenceEnds []int
	// openings has, for each sentence, its chunk from there on as it was written.
	openings []string
}

func foldChunks(chunks []*picketv1.Chunk) *folded {
	size := 0
	for _, chunk := range chunks {
		size += len(chunk.GetText())
	}
	f := &folded{text: make([]byte, 0, size), gaps: make([]gap, 0, size+1), ends: make([]int, len(chunks))}
	for i, chunk := range chunks {
		f.add(chunk.GetText())
		f.ends[i] = len(f.text)
		f.endSentence(len(f.text))
	}
	f.gaps = append(f.gaps, betweenWords)
	return f
}

// scratch has buffers for folding, since marking folds every part of every sentence.
var scratch = sync.Pool{New: func() any { return &folded{} }}

// foldAlone folds a text without its bounds into a buffer, which the caller returns to scratch.
func foldAlone(text string) *folded {
	f := scratch.Get().(*folded)
	f.text, f.gaps, f.sentenceEnds = f.text[:0], f.gaps[:0], f.sentenceEnds[:0]
	f.add(text)
	f.gaps = append(f.gaps, betweenWords)
	return f
}

func fold(text string) []byte {
	f := foldAlone(text)
	defer scratch.Put(f)
	return append([]byte{}, f.text...)
}

func (f *folded) chunk(i int) []byte {
	if i == 0 {
		return f.text[:f.ends[0]]
	}
	return f.text[f.ends[i-1]:f.ends[i]]
}

func (f *folded) add(text string) {
	var last rune // the last one kept, or 0 after a break between words
	var separated bool
	if !isASCII(text) {
		text = norm.NFKC.String(text)
	}
	f.beginSentence(text)
	folded, gaps := f.text, f.gaps // every byte of every file passes here, and locals are faster
	for i := 0; i < len(text); {
		r, size := rune(text[i]), 1
		var kept rune
		if r < utf8.RuneSelf {
			kept = foldedASCII[r]
		} else {
			r, size = utf8.DecodeRuneInString(text[i:])
			kept = foldRune(r)
		}
		before, after := text[:i], text[i+size:]
		i += size
		if kept == 0 && startsWithDigit(after) {
			kept = numberSign(r, before, after)
		}
		if kept == 0 {
			// One point or comma may be part of a number.
			if separated || !isDigit(last) || r != '.' && r != ',' {
				last = 0
			}
			if separated = true; r != ' ' && endsSentence(r, after) {
				f.endSentence(len(folded))
				f.beginSentence(after)
			}
			continue
		}
		switch {
		case isNumeric(last) && (isDigit(kept) || kept == '.'):
			gaps = append(gaps, inNumber)
		case last == 0 || separated || max(last, kept) >= markset.FirstUnspaced:
			gaps = append(gaps, betweenWords)
		default:
			gaps = append(gaps, inWord)
		}
		for folded = utf8.AppendRune(folded, kept); len(gaps) < len(folded); {
			gaps = append(gaps, inWord)
		}
		last, separated = kept, false
		// Most bytes are the small letters in the rest of a word, which need none of the above.
		for ; isSmall(last) && i < len(text) && isSmall(rune(text[i])); i++ {
			folded, gaps = append(folded, text[i]), append(gaps, inWord)
		}
	}
	f.text, f.gaps = folded, gaps
}

func (f *folded) beginSentence(rest string) {
	f.openings = append(f.openings[:len(f.sentenceEnds)], rest)
}

func (f *folded) endSentence(end int) {
	if n := len(f.sentenceEnds); n == 0 || f.sentenceEnds[n-1] < end {
		f.sentenceEnds = append(f.sentenceEnds, end)
	}
}

// endsSentence is for a character that is left out. A paragraph, an item of a list and a row of a table end one too.
func endsSentence(r rune, after string) bool {
	switch r {
	case '.', '!', '?':
		next, _ := utf8.DecodeRuneInString(after)
		return !unicode.IsLetter(next) && !unicode.IsDigit(next) || next >= markset.FirstUnspaced
	case '\n':
		after = strings.TrimLeft(after, " \t\r")
		return after != "" && strings.IndexByte("\n-*+|#", after[0]) >= 0
	}
	return r == '。'
}

// numberSign returns '-' or '.' if the character before a digit is a minus or a decimal point, and otherwise 0.
func numberSign(r rune, before, after string) rune {
	previous, _ := utf8.DecodeLastRuneInString(before)
	begins := before == "" || previous == '(' || unicode.IsSpace(previous) || unicode.Is(unicode.Sc, previous)
	switch r {
	case '.', ',':
		// Before just three digits it may only group thousands, as a space does, or nothing.
		digits := len(after) - len(strings.TrimLeftFunc(after, isDigit))
		if isDigit(previous) && digits != 3 || begins && r == '.' {
			return '.'
		}
	case '-', '–', '−':
		// After another number it marks a range.
		last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(before, unicode.IsSpace))
		if (begins || r == '−') && !isDigit(last) {
			return '-'
		}
	}
	return 0
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func isSmall(r rune) bool { return 'a' <= r && r <= 'z' }

func isNumeric(kept rune) bool { return isDigit(kept) || kept == '.' || kept == '-' }

func startsWithDigit(text string) bool { return text != "" && isDigit(rune(text[0])) }

var foldedASCII = func() (table [utf8.RuneSelf]rune) {
	for r := range table {
		table[r] = foldRune(rune(r))
	}
	return table
}()

// foldRune returns 0 for a character that is left out.
func foldRune(r rune) rune {
	switch {
	case isSmall(r), isDigit(r):
		return r
	case r == '−', r < utf8.RuneSelf && !unicode.IsUpper(r) && !strings.ContainsRune("$%<", r):
		return 0
	case unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark, unicode.Sc, unicode.Sm), r == '%':
		return unicode.ToLower(r)
	}
	return 0
}
