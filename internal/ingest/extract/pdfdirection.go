package extract

import (
	"iter"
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
	placeBrackets(words)
	return words
}

// placeBrackets gives a bracket between two right-to-left words to the nearer. Files differ in whether they name the
// shape that is drawn or the sign that was typed, so its side of the word says which it is.
func placeBrackets(words []word) {
	isBracket := func(letter string) bool { return len(letter) == 1 && strings.ContainsAny(letter, "()[]{}") }
	for i := 0; i+1 < len(words); i++ {
		a, b := &words[i], &words[i+1]
		last := len(a.reading) - 1
		switch {
		case !hasLeftwardLetter(a.text()) || !hasLeftwardLetter(b.text()):
		case isBracket(a.reading[last]) && space(a.letters[last], b.box()) < space(a.letters[last], a.letters[last-1]):
			b.reading, b.letters = slices.Concat(a.reading[last:], b.reading), slices.Concat(a.letters[last:], b.letters)
			a.reading, a.letters = a.reading[:last], a.letters[:last]
		case isBracket(b.reading[0]) && space(b.letters[0], a.box()) < space(b.letters[0], b.letters[1]):
			a.reading, a.letters = slices.Concat(a.reading, b.reading[:1]), slices.Concat(a.letters, b.letters[:1])
			b.reading, b.letters = b.reading[1:], b.letters[1:]
		}
	}
	for _, w := range words {
		if hasLeftwardLetter(w.text()) {
			turnBrackets(slices.All(w.reading), w.reading, strings.NewReplacer(")", "(", "]", "[", "}", "{"))
			turnBrackets(slices.Backward(w.reading), w.reading, strings.NewReplacer("(", ")", "[", "]", "{", "}"))
		}
	}
}

// turnBrackets turns those in the punctuation at one end of a word.
func turnBrackets(fromEnd iter.Seq2[int, string], reading []string, turn *strings.Replacer) {
	for i, letter := range fromEnd {
		if !unicode.IsPunct(firstLetter(letter)) {
			return
		}
		reading[i] = turn.Replace(letter)
	}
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
