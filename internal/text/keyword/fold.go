package keyword

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"larkmoor.example/picket/internal/text/words"
)

// fold does what words.Fold does, and removes what else a person leaves out in typing a word: the strokes and
// ligatures of Latin letters, as in Łódź and œuvre, and the vowel marks of Arabic and Hebrew.
func fold(word string) string {
	folded := words.Fold(word)
	if utf8.RuneCountInString(folded) == len(folded) {
		return folded
	}
	bare := strings.Map(func(r rune) rune {
		if isOptional(r) {
			return -1
		}
		return r
	}, norm.NFD.String(folded))
	return norm.NFC.String(plainLetters.Replace(bare))
}

// plainLetters respells the letters whose marks Unicode doesn't separate.
var plainLetters = strings.NewReplacer(
	"æ", "ae", "œ", "oe", "þ", "th", "ð", "d", "đ", "d", "ħ", "h", "ı", "i", "ȷ", "j", "ł", "l", "ø", "o", "ŧ", "t", "ŋ", "n",
	"ĸ", "q", "ǥ", "g", "ƀ", "b", "ɓ", "b", "ɖ", "d", "ɗ", "d", "ə", "e", "ǝ", "e", "ɛ", "e", "ƒ", "f", "ɨ", "i", "ƙ", "k",
	"ɲ", "n", "ɔ", "o", "ʉ", "u", "ƴ", "y", "ƶ", "z", "\u0671", "\u0627",
	"\u06cc", "\u064a", "\u06a9", "\u0643", // Persian is typed with its own yeh and kaf, or with the Arabic ones
)

// isOptional reports whether a word is the same without the character. The marks of kana and of the scripts of India
// and Southeast Asia are not optional.
func isOptional(r rune) bool {
	switch r {
	case '\u3099', '\u309a': // the voicing marks of kana
		return false
	case '\u0640', 'ʻ', 'ʾ', 'ʿ': // the stroke that stretches an Arabic word, and the likes of the one in Hawaiʻi
		return true
	}
	return unicode.Is(unicode.Mn, r) && unicode.In(r, unicode.Inherited, unicode.Arabic, unicode.Hebrew, unicode.Syriac)
}
