package extract

import (
	"image"
	"slices"
	"strings"
	"unicode"
)

// A word is seen if its own letters change the page's picture. So the page is drawn without its text, and then with
// it, and the two are compared. That finds text under a box or a picture, in its ground's colour, clipped, or in a
// layer that is off, whatever other marks lie in the same place.

// A sight is what readers see of a word.
type sight int

const (
	seen sight = iota
	// blank is nothing but paper, and blotted nothing but some other colour.
	blank
	blotted
	doubtful
)

// A colourPicture has four bytes for each pixel.
type colourPicture struct{ *image.RGBA }

func (p colourPicture) row(area image.Rectangle, y int) []uint8 {
	return p.Pix[p.PixOffset(area.Min.X, y):][:4*area.Dx()]
}

func differ(a, b uint8) bool { return max(a, b)-min(a, b) >= leastContrast }

// isFlat reports whether an area has only one colour.
func (p colourPicture) isFlat(area image.Rectangle) bool {
	area = area.Intersect(p.Rect)
	darkest, lightest := [4]uint8{255, 255, 255, 255}, [4]uint8{}
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for i, value := range p.row(area, y) {
			darkest[i%4], lightest[i%4] = min(darkest[i%4], value), max(lightest[i%4], value)
			if differ(darkest[i%4], lightest[i%4]) {
				return false
			}
		}
	}
	return true
}

// emptiness says what is seen in the place of something that has left no mark.
func (p colourPicture) emptiness(area image.Rectangle) sight {
	middle := middleOf(area)
	switch c := p.RGBAAt(middle.X, middle.Y); {
	case !p.isFlat(area.Inset(1)):
		return doubtful
	case middle.In(p.Rect) && differ(min(c.R, c.G, c.B), 255):
		return blotted
	}
	return blank
}

// emptinessOfMost allows for the edge of a box, which may lie in a word's first or last letter.
func (p colourPicture) emptinessOfMost(letters []image.Rectangle) sight {
	if len(letters) > 2 {
		letters = letters[1 : len(letters)-1]
	}
	return p.emptiness(word{letters: letters}.box())
}

// markHeight counts the rows of an area in which a picture differs from another.
func (p colourPicture) markHeight(other colourPicture, area image.Rectangle) (rows int) {
	area = area.Intersect(p.Rect)
	for y := area.Min.Y; y < area.Max.Y; y++ {
		if !slices.EqualFunc(p.row(area, y), other.row(area, y), func(a, b uint8) bool { return !differ(a, b) }) {
			rows++
		}
	}
	return rows
}

// markStrength is the most by which a picture differs from another in an area.
func (p colourPicture) markStrength(other colourPicture, area image.Rectangle) (most int) {
	area = area.Intersect(p.Rect)
	for y := area.Min.Y; y < area.Max.Y; y++ {
		under := other.row(area, y)
		for i, value := range p.row(area, y) {
			most = max(most, int(max(value, under[i])-min(value, under[i])))
		}
	}
	return most
}

// isDarkOn reports whether a letter's ground is dark, and its mark too.
func (p colourPicture) isDarkOn(ground colourPicture, letter image.Rectangle) bool {
	middle := middleOf(letter)
	c := ground.RGBAAt(middle.X, middle.Y)
	room := brightestDark - int(max(c.R, c.G, c.B))
	return room > 0 && p.markStrength(ground, letter) < room
}

// isMuchFainter is false of a strength of 0, which is that of a word without letters, such as a row of signs.
func isMuchFainter(strength, other int) bool { return strength > 0 && 5*strength <= 2*other }

func isTelling(letter string) bool { return strings.ContainsFunc(letter, isAlphanumeric) }

// isInStrips is true in the scripts where a letter such as 二 may leave most of its height empty.
func isInStrips(letter string) bool {
	return unicode.In(firstLetter(letter), unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul)
}

// isCut reports whether letters have left marks, but only in a part of their height.
func (w *word) isCut(heights []int) bool {
	inStrips := 0
	for i, letter := range w.letters {
		switch {
		case heights[i] == 0 || !isTelling(w.reading[i]):
		case isInStrips(w.reading[i]):
			if 2*heights[i] < letter.Dy() {
				inStrips++
			}
		case 5*(heights[i]+1) < 3*letter.Dy():
			return true
		}
	}
	return inStrips > 2 && 2*inStrips > len(w.letters)
}

// judgeDrawn takes the height of the mark that each letter has left. It erases one that leaves only paper.
func (w *word) judgeDrawn(heights []int, ground colourPicture) {
	var marked, tallest int
	var missing []int
	for i, letter := range w.letters {
		tallest = max(tallest, letter.Dx(), letter.Dy())
		switch {
		case heights[i] > 0:
			marked++
		case letter.Dy() > leastHeight || isTelling(w.reading[i]) || ground.emptiness(widened(letter)) == blotted &&
			i > 0 && i+1 < len(w.letters): // a faint dot needn't leave one
			missing = append(missing, i)
		}
	}
	isTiny := tallest < leastHeight && len(w.letters) > 1
	switch {
	case !isTelling(w.text()) && tallest < leastHeight && (isTiny || marked == 0):
		w.sight, w.isSpeck = blank, true
	case isTiny && w.box().Overlaps(ground.Rect):
		w.sight = doubtful
	case marked == 0, len(w.letters) > 3 && slices.Max(heights[1:len(heights)-1]) == 0 && ground.emptinessOfMost(w.letters) == blotted:
		w.sight = ground.emptinessOfMost(w.letters)
	case w.isCut(heights) || len(missing) > 1 || len(missing) == 1 && ground.emptiness(w.letters[missing[0]]) != blank:
		w.sight = doubtful
	case len(missing) == 1:
		w.reading = slices.Clone(w.reading)
		w.reading[missing[0]] = ""
	}
}

// judgeScanned is for a word that OCR has laid over a picture. Its letters' boxes are only roughly right, so it looks
// for upright strokes in the lower half of the line, where the level edge of a box is no mark.
func (w *word) judgeScanned(ground colourPicture) {
	baseline, height := measure([]word{*w})
	core := w.box()
	if isTelling(w.text()) {
		core.Min.Y, core.Max.Y = baseline-(height+1)/2, baseline-height/8
	}
	marked, unmarked, hasGap := 0, 0, false
	for i, letter := range w.letters {
		letter = widened(letter)
		hasStroke := false
		for y := core.Min.Y; y < core.Max.Y && !hasStroke; y++ {
			hasStroke = !ground.isFlat(image.Rect(letter.Min.X, y, letter.Max.X, y+1))
		}
		if hasStroke {
			marked, unmarked = marked+1, 0
		} else if isTelling(w.reading[i]) {
			unmarked++
		}
		hasGap = hasGap || unmarked == min(2, len(w.letters))
	}
	switch {
	case !isTelling(w.text()) && !ground.isFlat(core):
	case marked == 0 && ground.emptiness(core) != doubtful:
		w.sight = ground.emptiness(core)
	case hasGap || marked == 0 || height < leastHeight:
		w.sight = doubtful
	}
}

// A letterAt is a word's position on its page, and a letter's in that word.
type letterAt struct{ word, letter int }

// eachOverlap visits the pairs of drawn letters in which the middle of the first lies in the second.
func eachOverlap(words []word, page image.Rectangle, visit func(a, b letterAt)) {
	const tile, mostInTile = 16, 200
	tiles := map[image.Point][]letterAt{}
	each := func(do func(at letterAt, box image.Rectangle)) {
		for i, w := range words {
			for j := 0; j < len(w.letters) && !w.invisible; j++ {
				do(letterAt{i, j}, w.letters[j].Intersect(page))
			}
		}
	}
	each(func(at letterAt, box image.Rectangle) {
		if key := middleOf(box).Div(tile); len(tiles[key]) >= mostInTile {
			words[at.word].sight = doubtful
		} else if !box.Empty() {
			tiles[key] = append(tiles[key], at)
		}
	})
	each(func(b letterAt, box image.Rectangle) {
		for y := box.Min.Y / tile; y <= box.Max.Y/tile; y++ {
			for x := box.Min.X / tile; x <= box.Max.X/tile; x++ {
				for _, a := range tiles[image.Pt(x, y)] {
					if a != b && middleOf(words[a.word].letters[a.letter]).In(box) {
						visit(a, b)
					}
				}
			}
		}
	})
}

// doubtOverprinted finds the words that others of about their size are typed over, as a row of crosses may be.
// Much fainter words, such as a watermark's, hide nothing.
func doubtOverprinted(words []word, strengths []int, overlaps [][2]letterAt) {
	const leastLetters = 3 // an accent or a slash may be a letter of its own
	overprinted := map[letterAt]bool{}
	for _, pair := range overlaps {
		a, b := pair[0], pair[1]
		under, over := words[a.word], words[b.word]
		if under.sight == seen && over.sight == seen && under.reading[a.letter] != over.reading[b.letter] &&
			!isMuchFainter(strengths[b.word], strengths[a.word]) && under.text() != over.text() && over.letters[b.letter].Dy() < 3*under.letters[a.letter].Dy() {
			overprinted[a] = true
		}
	}
	counts := map[int]int{}
	for at := range overprinted {
		if counts[at.word]++; counts[at.word] >= leastLetters {
			words[at.word].sight = doubtful
		}
	}
}

const coveredText = "text that is covered or blank"

// seenWords returns what readers see. A gap takes the place of words that are blotted out or missing from within a
// line, and a doubtful word takes its sentence with it.
func (p *drawnPage) seenWords(b *builder) (words []word) {
	var drawn []image.Rectangle
	for _, w := range p.words {
		if !w.invisible && w.sight == seen {
			drawn = append(drawn, w.box())
		}
	}
	startsLine := true
	for i, w := range p.words {
		startsLine = startsLine || w.startsLine
		switch {
		case w.isSpeck, w.invisible && w.sight != blotted && slices.ContainsFunc(drawn, w.box().Overlaps):
			continue // an invisible word's marks are those of other words, and not of a scan
		case w.sight == doubtful:
			b.doubt(maybeHidden)
			w.reading, w.letters = []string{Unsure(w.text())}, []image.Rectangle{w.box()}
		case w.sight == blank && (startsLine || !isSeenLater(p.words[i+1:])):
			continue
		case w.sight != seen:
			b.doubt(coveredText)
			if last := len(words) - 1; !startsLine && words[last].text() == gap && space(words[last].box(), w.box()) < w.box().Dy() {
				words[last].letters = append(words[last].letters, w.letters...)
				continue
			}
			w.reading, w.letters = []string{gap}, slices.Clone(w.letters)
		}
		w.startsLine, startsLine = startsLine, false
		words = append(words, w)
	}
	return words
}

// isSeenLater reports whether any word is seen before the next line starts.
func isSeenLater(words []word) bool {
	i := slices.IndexFunc(words, func(w word) bool { return w.startsLine || w.sight == seen })
	return i >= 0 && !words[i].startsLine
}
