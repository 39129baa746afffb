// Package words folds text and tells its scripts apart, for the built-in embedding and for keyword search. Stored
// vectors follow from it, so it must never change.
package words

import (
	_ "embed" // for the stop words
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var (
	// StopList has the stop words, with white space between them.
	//go:embed stop.txt
	StopList  string
	stopWords = func() map[uint64]bool {
		set := map[uint64]bool{}
		for word := range strings.FieldsSeq(StopList) {
			set[xxh3.HashString(word)] = true
		}
		return set
	}()

	spaceless = []*unicode.RangeTable{
		unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul,
		unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
	}
)

// IsStop reports whether the folded word with this XXH3 hash is too common in English to say anything.
func IsStop(hash uint64) bool { return stopWords[hash] }

// InWord reports whether r is a letter, digit or mark of a script that puts spaces between its words.
func InWord(r rune) bool {
	if r < utf8.RuneSelf {
		return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
	}
	return unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark) && !IsSpaceless(r)
}

// IsSpaceless reports whether r is of a script that is written without spaces.
// The long-vowel mark belongs to no one script, but is only used in kana.
func IsSpaceless(r rune) bool {
	return r >= utf8.RuneSelf && (r == 'ー' || unicode.In(r, spaceless...))
}

// Fold removes differences of case, accents, ligatures, width and soft hyphens.
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	bare := strings.Map(func(r rune) rune {
		if r == '\u00ad' || '\u0300' <= r && r <= '\u036f' {
			return -1
		}
		return r
	}, norm.NFKD.String(text))
	return norm.NFC.String(cases.Fold().String(bare))
}
