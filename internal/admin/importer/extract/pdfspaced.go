package extract

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A word may be set with its letters as far apart as words usually are, and PDFium then makes up a space after each.
// Only the joints are changed, so the page is laid out and cited as before.

const leastSpacedLetters = 4

// joinSpacedLetters sets joinsNext in the letters of such words.
func (l *layout) joinSpacedLetters(words []word) {
	typed := 0
	for _, w := range words {
		if w.followsSpace {
			typed++
		}
	}
	for start := 0; start < len(words); {
		end := start + 1
		for end < len(words) && l.areCloseLetters(words[end-1], words[end]) {
			end++
		}
		if end-start >= leastSpacedLetters && l.isSpacedWord(words, start, end, 2*typed > len(words)) {
			for i := start; i < end-1; i++ {
				words[i].joinsNext = true
			}
		}
		start = end
	}
}

// loneLetter returns a word's letter if it has only one, besides punctuation, and otherwise 0.
func loneLetter(w word) rune {
	text := strings.TrimFunc(w.text(), unicode.IsPunct)
	letter, size := utf8.DecodeRuneInString(text)
	if size < len(text) || w.invisible || w.id == 0 || !unicode.In(letter, unicode.Upper, unicode.Lower) {
		return 0
	}
	return letter
}

// areCloseLetters reports whether two words are single letters that are too close to be a table's cells.
func (l *layout) areCloseLetters(a, b word) bool {
	return loneLetter(b) == firstLetter(b.text()) && strings.HasSuffix(a.text(), string(loneLetter(a))) &&
		l.goesOn(a, b) && a.box().Max.X <= b.box().Min.X &&
		space(a.box(), b.box()) < max(l.height, a.box().Dy()) && !l.isRuledBetween(a.box(), b.box())
}

// isSpacedWord reports whether some letters have even gaps, unlike those between words: half as wide, or without a space
// character on a page that has them. A gap as wide as that before a column shows nothing.
func (l *layout) isSpacedWord(words []word, start, end int, pageHasSpaces bool) bool {
	letters := words[start:end]
	gaps := slices.Sorted(slices.Values(spacesIn(letters)))
	if _, height := measure(letters); gaps[len(gaps)-1]-gaps[0] > height/3+1 || !maySpellWord(letters) {
		return false
	}
	usual := gaps[len(gaps)/2]
	isUntyped := pageHasSpaces && !slices.ContainsFunc(letters[1:], func(w word) bool { return w.followsSpace })
	isNarrower := false
	for _, i := range []int{start, end} {
		if i == 0 || i == len(words) || !l.goesOn(words[i-1], words[i]) || isUntyped && words[i].followsSpace {
			continue
		}
		width := space(words[i-1].box(), words[i].box())
		if width < 2*usual {
			return false // they may be only a part of their word
		}
		isNarrower = isNarrower || width <= 4*usual
	}
	return isUntyped || isNarrower
}

// maySpellWord is false of a row of labels or marks, such as A B C D or Y N N Y.
func maySpellWord(letters []word) bool {
	var spelled []rune
	for _, w := range letters {
		spelled = append(spelled, unicode.ToLower(loneLetter(w)))
	}
	hasVowel := strings.Trim(string(spelled), "bcdfghjklmnpqrstvwxz") != ""
	return hasVowel && !slices.IsSorted(spelled) && len(slices.Compact(slices.Sorted(slices.Values(spelled)))) > 2
}
