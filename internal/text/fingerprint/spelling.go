package fingerprint

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
)

// A file that passes through another program may lose its accents, have its UTF-8 misread, or have a question mark for
// each character that didn't fit. So text is marked, and looked for, in a few spellings besides its own.

// spellings returns the readings of some chunks that differ from them.
func spellings(chunks []*picketv1.Chunk) (others [][]*picketv1.Chunk) {
	if mended, changed := rewritten(chunks, func(text string) string { return withLostBytesGuessed(Ungarbled(text)) }); changed {
		chunks, others = mended, append(others, mended)
	}
	others = append(others, respellings(chunks)...)
	if plain, changed := rewritten(chunks, withPlainBounds); changed {
		others = append(append(others, plain), respellings(plain)...)
	}
	for _, unquoted := range withoutMailSigns(chunks) {
		others = append(append(others, unquoted), respellings(unquoted)...)
	}
	return others
}

// respellings returns those that have other letters.
func respellings(chunks []*picketv1.Chunk) (others [][]*picketv1.Chunk) {
	for _, respell := range []func(string) string{unaccented, withoutAccentedLetters, umlautsSpeltOut, withoutMarksOnNouns} {
		if other, changed := rewritten(chunks, respell); changed {
			others = append(others, other)
		}
	}
	return append(others, guessesAtLost(chunks)...)
}

var umlauts = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "å", "aa", "ø", "oe", "Ä", "Ae", "Ö", "Oe", "Ü", "Ue", "Å", "Aa", "Ø", "Oe")

func umlautsSpeltOut(text string) string {
	if isASCII(text) {
		return text
	}
	if spelt := umlauts.Replace(text); spelt != text {
		return unaccented(spelt)
	}
	return text
}

// lost finds the characters that a decoder gave up on, each with the figure beside it, if there is one.
var lost = lazy.NewRegexp(`(\d ?)?\x{fffd}+( ?\d)?`)

// guessesAtLost returns readings in which U+FFFD is what it most often stands for: a currency's sign beside a figure,
// and otherwise a vowel. A digest can only be met exactly, so each is tried.
func guessesAtLost(chunks []*picketv1.Chunk) (others [][]*picketv1.Chunk) {
	if !slices.ContainsFunc(chunks, func(c *picketv1.Chunk) bool { return strings.Contains(c.GetText(), "\ufffd") }) {
		return nil
	}
	for _, guess := range "€£¥aeiou" {
		other, changed := rewritten(chunks, func(text string) string {
			return lost.ReplaceAllStringFunc(text, func(found string) string {
				if strings.ContainsFunc(found, isDigit) != isWideCurrency(guess) {
					return found
				}
				return lost.ReplaceAllString(found, "${1}"+string(guess)+"${2}")
			})
		})
		if changed {
			others = append(others, other)
		}
	}
	return others
}

// markedSpellings returns the other spellings in which a retracted chunk is marked. One has lost its currency signs too.
// Text is not looked for in that one, or else a sentence with another currency would be the same.
func markedSpellings(chunk *picketv1.Chunk) (texts []string) {
	for _, other := range spellings([]*picketv1.Chunk{chunk}) {
		texts = append(texts, other[0].GetText())
	}
	if text := chunk.GetText(); strings.ContainsFunc(text, isWideCurrency) {
		texts = append(texts, without(isWideCurrency, withoutAccentedLetters(text)))
	}
	return texts
}

func isASCII(text string) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// isWideCurrency reports whether a character is a currency's sign outside ASCII.
func isWideCurrency(r rune) bool { return r >= utf8.RuneSelf && unicode.Is(unicode.Sc, r) }

// mostGarblings is twice as many as real text has had. Each takes a pass over the text.
const mostGarblings = 8

// lostBytes are what is left of a garbled character when one of its bytes was misread as a control character, which a mail
// program has dropped or a reader has put its gap for.
var lostBytes = strings.NewReplacer(
	"â€Â[…]", "”", "â€[…]", "”", "â€\ufffd", "”", "â€?", "”", "â€Â", "”", "â€", "”",
	"â[…]¬", "€", "â[…]¢", "™", "â[…]¦", "…", "â[…]", "’",
	"Ã[…]", "\ufffd", "Ä[…]", "\ufffd", "Å[…]", "\ufffd",
)

func withLostBytesGuessed(text string) string {
	if !strings.Contains(text, "\xc3") {
		return text
	}
	return lostBytes.Replace(text)
}

// Ungarbled undoes each reading of UTF-8 as Windows-1252 or Latin-1.
func Ungarbled(text string) string {
	for range mostGarblings {
		if !strings.Contains(text, "\xc3") { // which begins the first of the characters that any one becomes
			break
		}
		var out strings.Builder
		for rest := text; rest != ""; {
			r, size := garbledRune(rest)
			out.WriteRune(r)
			rest = rest[size:]
		}
		if out.Len() >= len(text) {
			break
		}
		text = out.String()
	}
	return text
}

// garbledRune returns the character whose bytes a text begins with, misread, or else the text's own first one.
func garbledRune(text string) (r rune, size int) {
	if r, size = utf8.DecodeRuneInString(text); r < 'Â' || r > 'ô' {
		return r, size
	}
	encoded := make([]byte, 0, utf8.UTFMax)
	for i, next := range text {
		b, fits := charmap.Windows1252.EncodeRune(next)
		if next <= unicode.MaxLatin1 {
			b, fits = byte(next), true
		}
		if encoded = append(encoded, b); !fits || utf8.FullRune(encoded) {
			if meant, n := utf8.DecodeRune(encoded); fits && n > 1 {
				return meant, i + utf8.RuneLen(next)
			}
			break
		}
	}
	return r, size
}

func isAccent(r rune) bool { return '\u0300' <= r && r <= '\u036f' }

// isAccented reports whether a character is a letter of Latin script outside ASCII, or an accent.
func isAccented(r rune) bool {
	return 'À' <= r && r <= 'ɏ' && r != '×' && r != '÷' || isAccent(r) || 'Ḁ' <= r && r <= 'ỿ'
}

// plainLetters respells the common letters whose marks Unicode doesn't separate.
var plainLetters = map[rune]string{
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'þ': "th", 'ð': "d", 'đ': "d", 'ħ': "h", 'ı': "i", 'ł': "l", 'ø': "o",
}

func unaccented(text string) string {
	if isASCII(text) {
		return text
	}
	var out strings.Builder
	out.Grow(len(text))
	for i, r := range text {
		if isAccented(r) {
			if parts := norm.NFD.PropertiesString(text[i:]).Decomposition(); parts != nil {
				r, _ = utf8.DecodeRune(parts)
			}
			if plain := plainLetters[unicode.ToLower(r)]; plain != "" || isAccent(r) {
				out.WriteString(plain)
				continue
			}
		}
		out.WriteRune(r)
	}
	return out.String()
}

// withoutAccentedLetters folds as a text does whose accented letters have become U+FFFD.
func withoutAccentedLetters(text string) string { return without(isAccented, text) }

// without leaves out some characters, none of which is ASCII.
func without(isLost func(rune) bool, text string) string {
	if isASCII(text) {
		return text
	}
	return strings.Map(func(r rune) rune {
		if isLost(r) {
			return -1
		}
		return r
	}, text)
}
