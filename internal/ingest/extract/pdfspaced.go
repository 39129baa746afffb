package extract

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// A word may be set with its letters as far apart as words usually are, and PDFium then makes up a space after each.
// Only the joints are changed, so the page is laid out and cited as before. Where such letters may be one word, several, or
// none, their sentence is left out.

const (
	// leastSpacedLetters may spell a word, and from sureSpacedLetters on, one sign that they do is enough.
	leastSpacedLetters, sureSpacedLetters = 3, 4
	// mostUneven is how far, in ems, the gaps of one word may differ by rounding.
	mostUneven    = 0.04
	spacedLetters = "a sentence with letters that are spaced out"
)

// measureTracking sets the tracking of the words that follow a lone letter.
func (p *pdfPage) measureTracking(text references.FPDF_TEXTPAGE, words []word) {
	room := func(char int) (left, right, em float64) {
		box := ask(p, p.reader.FPDFText_GetLooseCharBox, requests.FPDFText_GetLooseCharBox{TextPage: text, Index: char}).Rect
		a, b := p.toPixels(float64(box.Left), float64(box.Top)), p.toPixels(float64(box.Right), float64(box.Bottom))
		return min(real(a), real(b)), max(real(a), real(b)), max(1, math.Abs(imag(a-b)))
	}
	for i := 1; i < len(words); i++ {
		if before := words[i-1]; loneLetter(before) != 0 && loneLetter(words[i]) != 0 {
			_, end, _ := room(before.chars[len(before.chars)-1])
			start, _, em := room(words[i].chars[0])
			words[i].tracking = (start - end) / em
		}
	}
}

// joinSpacedLetters sets joinsNext in the letters of such words, and marks those that it is unsure of.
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
		switch l.isSpacedWord(words, start, end, 2*typed > len(words)-(end-start)) {
		case yes:
			for i := start; i < end-1; i++ {
				words[i].joinsNext = true
			}
		case maybe:
			l.doubt(spacedLetters)
			words[start].reading = []string{Unsure(words[start].text())}
		case no:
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

// isSpacedWord says whether some letters are one word. There are two signs that their gaps are unlike those between words:
// they are half as wide, or they have no space character on a page that has them. A gap as wide as that before a column
// shows nothing. It is sure only if the gaps are even, since a wider one may end a word.
func (l *layout) isSpacedWord(words []word, start, end int, pageHasSpaces bool) truth {
	letters := words[start:end]
	if len(letters) < leastSpacedLetters || !maySpellWord(letters) {
		return no
	}
	gaps := slices.Sorted(slices.Values(spacesIn(letters)))
	usual := gaps[len(gaps)/2]
	isUntyped := pageHasSpaces && !slices.ContainsFunc(letters[1:], func(w word) bool { return w.followsSpace })
	isNarrower := false
	for _, i := range []int{start, end} {
		if i == 0 || i == len(words) || !l.goesOn(words[i-1], words[i]) {
			continue
		}
		switch width := space(words[i-1].box(), words[i].box()); {
		case width >= 2*usual:
			isNarrower = isNarrower || width <= 4*usual
		case !isUntyped || !words[i].followsSpace:
			return no // they may be only a part of their word
		}
	}
	isUneven := func(w word) bool { return math.Abs(w.tracking-letters[1].tracking) > mostUneven }
	switch {
	case !isUntyped && !isNarrower:
		return no
	case slices.ContainsFunc(letters[1:], isUneven), len(letters) < sureSpacedLetters && isUntyped != isNarrower:
		return maybe
	}
	return yes
}

// maySpellWord is false of a row of labels or marks, such as A B C D or Y N N Y.
func maySpellWord(letters []word) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyz"
	var spelled []rune
	for _, w := range letters {
		spelled = append(spelled, unicode.ToLower(loneLetter(w)))
	}
	hasVowel := strings.Trim(string(spelled), "bcdfghjklmnpqrstvwxz") != ""
	return hasVowel && !strings.Contains(alphabet, string(spelled)) &&
		len(slices.Compact(slices.Sorted(slices.Values(spelled)))) > 2
}
