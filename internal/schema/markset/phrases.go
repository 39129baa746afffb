package markset

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// A record withholds some values and keys by their shape alone, so the tests of shape are part of what it means.

const (
	// ShortSentence is the length below which a folded sentence says too little to be looked for inside another.
	ShortSentence = 12
	// StatementWords make a statement if a full stop follows them.
	StatementWords = 4
	// RemarkWords make one even if none does.
	RemarkWords = 6
)

// PhraseWords is how many words make a phrase. Shorter values are ids, names and categories, which filters need.
const PhraseWords = 3

// FirstUnspaced is where the scripts begin that put no spaces between words, such as Thai and Chinese.
const FirstUnspaced = '\u0e00'

// IsPhrase tells a value that could be a sentence from an id, a name or a category.
func IsPhrase(value string) bool {
	isUnspaced := func(r rune) bool { return r >= FirstUnspaced && unicode.In(r, unicode.Lo) }
	return len(value) >= ShortSentence && (len(strings.Fields(value)) >= PhraseWords || strings.ContainsFunc(value, isUnspaced))
}

// IsStatement tells a key or a cell that could be a sentence from the name of a field, which the retracted text may well use.
func IsStatement(text string) bool {
	words := CountWords(text)
	return words >= RemarkWords || words >= StatementWords && EndsWithStop(text)
}

// CountWords leaves out figures. In a script without spaces, two letters count as a word.
func CountWords(text string) (words int) {
	if words, isASCII := countASCIIWords(text); isASCII {
		return words
	}
	unspaced := 0
	for word := range strings.FieldsSeq(text) {
		if strings.ContainsFunc(word, unicode.IsLetter) {
			words++
		}
	}
	for _, r := range text {
		if r >= FirstUnspaced && unicode.Is(unicode.Lo, r) {
			unspaced++
		}
	}
	return max(words, unspaced/2)
}

func countASCIIWords(text string) (words int, isASCII bool) {
	isCounted := false
	for i := range len(text) {
		switch c := text[i]; {
		case c >= utf8.RuneSelf:
			return 0, false
		case c == ' ' || '\t' <= c && c <= '\r':
			isCounted = false
		case !isCounted && 'a' <= c|0x20 && c|0x20 <= 'z':
			words, isCounted = words+1, true
		}
	}
	return words, true
}

// IsStop adds to Unicode's class the ellipsis, the Greek question mark, and the stops of Tibetan and Khmer.
func IsStop(r rune) bool {
	if r < utf8.RuneSelf {
		return r == '.' || r == '!' || r == '?'
	}
	return unicode.Is(unicode.Sentence_Terminal, r) || strings.ContainsRune("…\u037e།។", r)
}

// IsCloser is true of what may trail a stop. A quotation mark that opens in one language closes in another.
func IsCloser(r rune) bool {
	return unicode.In(r, unicode.Pe, unicode.Quotation_Mark, unicode.Cf, unicode.So, unicode.Variation_Selector) ||
		strings.ContainsRune("*_`~", r)
}

// EndsWithStop reports whether a text finishes its last sentence. With an ellipsis it may be cut short.
func EndsWithStop(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(text, func(r rune) bool { return unicode.IsSpace(r) || IsCloser(r) }))
	return IsStop(last) && last != '…'
}
