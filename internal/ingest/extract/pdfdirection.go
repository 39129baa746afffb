package extract

import (
	"slices"
	"strings"
	"unicode"
)

// PDFium gives right-to-left text in the order in which it is read, or backwards, depending on how it is drawn.
// Where its letters and words stand tells which.

func runsLeft(r rune) bool {
	return r >= '\u0590' && unicode.IsLetter(r) && unicode.In(r, unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Thaana)
}

func hasLeftwardLetter(text string) bool { return strings.ContainsFunc(text, runsLeft) }

// eachRun visits each longest run of two or more items that belong together.
func eachRun[T any](items []T, belongs func(T) bool, visit func(start, end int)) {
	start := 0
	for end := range len(items) + 1 {
		if end < len(items) && belongs(items[end]) {
			continue
		}
		if end-start > 1 {
			visit(start, end)
		}
		start = end + 1
	}
}

// inReadingOrder turns round the letters and words of a segment that come against their script's direction.
func (l *layout) inReadingOrder(words []word) []word {
	isLeftward := func(w word) bool { return slices.ContainsFunc(w.reading, hasLeftwardLetter) }
	if !slices.ContainsFunc(words, isLeftward) || !l.rewords() {
		return words
	}
	words = slices.Clone(words)
	for i := range words {
		if w := &words[i]; isLeftward(*w) {
			w.turnLetters()
		}
	}
	for _, leftward := range []bool{true, false} {
		belongs := func(w word) bool {
			return isLeftward(w) == leftward && strings.ContainsFunc(w.text(), unicode.IsLetter)
		}
		eachRun(words, belongs, func(start, end int) {
			if first, last := words[start].box(), words[end-1].box(); isLevel(first, last) && first.Min.X < last.Min.X == leftward {
				slices.Reverse(words[start:end])
			}
		})
	}
	return words
}

func (w *word) turnLetters() {
	const tatweel = "\u0640" // which only lengthens a joint
	w.reading, w.letters = slices.Clone(w.reading), slices.Clone(w.letters)
	belongs := func(letter string) bool {
		return hasLeftwardLetter(letter) || letter == tatweel || unicode.IsMark(firstLetter(letter))
	}
	eachRun(w.reading, belongs, func(start, end int) {
		if middleOf(w.letters[start]).X < w.letters[end-1].Min.X {
			slices.Reverse(w.reading[start:end])
			slices.Reverse(w.letters[start:end])
		}
	})
}
