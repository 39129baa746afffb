package extract

import (
	"image"
	"image/draw"
	"slices"
	"strings"
)

// The older readings take a word to be shown if the picture is uneven where its letters should be. So do the answers in
// a form, which lie on top of their page. The rest is judged in pdfsight.go.
const (
	// leastContrast is out of 255.
	leastContrast = 24
	// leastHeight is that of the smallest word that can be read, in pixels.
	leastHeight = 3
)

// A drawnPage is a page's picture, and where its words lie in that.
type drawnPage struct {
	picture       *image.Gray
	words         []word
	strokes       []*stroke
	struckLetters []image.Rectangle
	// images are the areas of the page that photographs and scans take.
	images []image.Rectangle
	// rounds are those of the paths that may be circles.
	rounds []image.Rectangle
	fields []formField
	// filledIn is the page with its fields drawn.
	filledIn *drawnPage
	// doubts are the things that the page shows, but that aren't read.
	doubts []string
}

type word struct {
	// id is the position of its first character on the page, from 1. It is 0 for one in a form's field.
	id int
	// chars has the index of each letter in the page's text.
	chars []int
	sight sight
	// isSpeck is true of punctuation that is too small to leave a mark.
	isSpeck bool
	// reading has the text of each of the letters, and spelling what the earlier reader took them for.
	reading, spelling     []string
	letters               []image.Rectangle
	startsLine, invisible bool
	// followsSpace says that the file has a space character before it, and joinsNext that it is a letter of a spaced word.
	followsSpace, joinsNext bool
	// tracking is the gap, in ems, between the room that its first letter takes and that of a lone letter before it.
	// Unlike the gap between their inks, it doesn't depend on their shapes.
	tracking float64
}

func (w word) text() string { return strings.Join(w.reading, "") }

func (w word) box() (box image.Rectangle) {
	for _, letter := range w.letters {
		box = box.Union(widened(letter))
	}
	return box
}

// widened gives a letter some of its background, since one like "l" fills its own box.
func widened(letter image.Rectangle) image.Rectangle {
	if letter.Dx() <= 2 {
		letter.Min.X, letter.Max.X = letter.Min.X-1, letter.Max.X+1
	}
	if letter.Dy() <= 2 {
		letter.Min.Y, letter.Max.Y = letter.Min.Y-1, letter.Max.Y+1
	}
	return letter
}

func copyOf(picture image.Image) *image.Gray {
	if gray, ok := picture.(*image.Gray); ok {
		return &image.Gray{Pix: slices.Clone(gray.Pix), Stride: gray.Stride, Rect: gray.Rect}
	}
	gray := image.NewGray(picture.Bounds())
	draw.Draw(gray, gray.Rect, picture, gray.Rect.Min, draw.Src)
	return gray
}

func (p *drawnPage) hasContrast(area image.Rectangle) bool {
	area = area.Intersect(p.picture.Rect)
	darkest, lightest := 255, 0
	for y := area.Min.Y; y < area.Max.Y; y++ {
		row := p.picture.Pix[p.picture.PixOffset(area.Min.X, y):][:area.Dx()]
		darkest, lightest = min(darkest, int(slices.Min(row))), max(lightest, int(slices.Max(row)))
	}
	return lightest-darkest >= leastContrast
}

// isShown isn't yes if two letters in a row leave no mark: those beside them may have only the edge of a black box.
func (p *drawnPage) isShown(w word) truth {
	const edges = 2
	marked, unmarked, tallest, hasGap := 0, 0, 0, false
	for _, letter := range w.letters {
		if unmarked++; p.hasContrast(widened(letter)) {
			marked, unmarked = marked+1, 0
		}
		hasGap = hasGap || unmarked == min(2, len(w.letters))
		tallest = max(tallest, letter.Dx(), letter.Dy())
	}
	if hasGap {
		return min(maybe, truthOf(marked > edges))
	}
	return truthOf(tallest >= leastHeight || len(w.letters) == 1)
}

// markedPart drops a single letter that leaves no mark, unless it is a faint dot, or OCR may have misplaced it.
func (p *drawnPage) markedPart(w word) word {
	w.reading, w.spelling = slices.Clone(w.reading), slices.Clone(w.spelling)
	for i, letter := range w.letters {
		area := widened(letter)
		area.Min.Y -= 2 // a bold "I" fills its own box
		if !w.invisible && letter.Dy() > leastHeight && !p.hasContrast(area) {
			w.reading[i], w.spelling[i] = "", ""
		}
	}
	return w
}

// shownWords leaves out invisible words where the marks are those of other words, and not of a scan.
// It calls doubt for a word that is partly shown.
func (p *drawnPage) shownWords(words []word, doubt func()) (shownWords []word) {
	var drawn []image.Rectangle
	for _, w := range words {
		if !w.invisible {
			drawn = append(drawn, w.box())
		}
	}
	startsLine := true
	for _, w := range words {
		startsLine = startsLine || w.startsLine
		shown := p.isShown(w)
		if shown == maybe && !w.invisible {
			doubt()
		}
		if shown != yes || w.invisible && slices.ContainsFunc(drawn, w.box().Overlaps) {
			continue
		}
		w.startsLine, startsLine = startsLine, false
		shownWords = append(shownWords, p.markedPart(w))
	}
	return shownWords
}

// measure returns where most of a line's letters stand, and how tall its tall ones are.
func measure(line []word) (baseline, height int) {
	var bottoms []int
	for _, w := range line {
		for _, letter := range w.letters {
			bottoms, height = append(bottoms, letter.Max.Y), max(height, letter.Dy())
		}
	}
	slices.Sort(bottoms)
	return bottoms[len(bottoms)/2], height
}

// A leading is the usual step from one line's baseline to the next.
type leading int

func usualStep(steps []int) leading {
	downwards := slices.DeleteFunc(slices.Sorted(slices.Values(steps)), func(step int) bool { return step < 2*leastHeight })
	return leading(append(downwards, 0)[len(downwards)/8])
}

// parts reports whether a paragraph ends between two lines: they are further apart than usual, or go back up the page.
func (usual leading) parts(above, below []word) bool {
	last, _ := measure(above)
	baseline, height := measure(below)
	step := baseline - last
	return step < -height || 4*step > 5*int(usual) || step > 4*height
}

// hasUnreadPicture reports whether much of the page is a picture, most of whose ink belongs to no word.
// A scan is such whatever is stamped on it, until OCR has given it words. So are letters that are drawn as shapes.
func (p *drawnPage) hasUnreadPicture(shown []word) bool {
	const tile, leastStrokes = 12, 1000
	page := p.picture.Rect
	isOutlined := len(p.strokes) >= leastStrokes
	if len(p.images) == 0 && !isOutlined {
		return false
	}
	hasWord := map[image.Point]bool{}
	for _, w := range shown {
		box := w.box().Inset(-2).Intersect(page)
		for y := box.Min.Y / tile; y <= box.Max.Y/tile; y++ {
			for x := box.Min.X / tile; x <= box.Max.X/tile; x++ {
				hasWord[image.Pt(x, y)] = true
			}
		}
	}
	all, covered, read, unread := 0, 0, 0, 0
	for y := 0; y < page.Max.Y; y += tile {
		for x := 0; x < page.Max.X; x += tile {
			area := image.Rect(x, y, x+tile, y+tile)
			if all++; !isOutlined && !slices.ContainsFunc(p.images, area.Overlaps) {
				continue
			}
			covered++
			if hasWord[area.Min.Div(tile)] {
				read++
			} else if p.hasContrast(area) {
				unread++
			}
		}
	}
	return 4*covered >= all && unread > 2*read && 200*unread >= all
}
