package extract

import (
	"cmp"
	"image"
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"
)

// A pdfPage asks PDFium about one page. It keeps the first error.
type pdfPage struct {
	reader   pdfium.Pdfium
	document references.FPDF_DOCUMENT
	page     requests.Page
	// size is the longer side of its picture, in pixels.
	size     int
	toPixels transform
	// texts has its text objects, and ground is its picture without them. The older readings have no ground.
	texts          map[textKey][]references.FPDF_PAGEOBJECT
	textsInOrder   []references.FPDF_PAGEOBJECT
	ground         colourPicture
	strokes        []*stroke
	images, rounds []image.Rectangle
	// spaces has what takes each text object's bounds to pixels, which differs for one that is nested in a form XObject.
	spaces        map[textKey][]transform
	hasNestedText bool
	// hasUnevenNumber says that some digit stands higher than the one before it.
	hasUnevenNumber bool
	// lastDash and underline are the latest that were met.
	lastDash  point
	underline underline
	// struck has what annotations strike out, or mark for redaction.
	struck []image.Rectangle
	// sketches has the areas of what is drawn in other ways than by level strokes, and sketchedLines the annotations' lines.
	sketches      []image.Rectangle
	sketchedLines []stroke
	// struckLetters has those that words has left out.
	struckLetters []image.Rectangle
	err           error
}

// ask returns an empty answer once any call has failed.
func ask[Request, Answer any](p *pdfPage, call func(*Request) (*Answer, error), request Request) (none Answer) {
	if p.err != nil {
		return none
	}
	answer, err := call(&request)
	if p.err = err; err != nil {
		return none
	}
	return *answer
}

// transform allows for how the page is cropped and rotated.
func (p *pdfPage) transform(size image.Point) transform {
	// PDFium rounds to whole pixels, so it is asked about a finer picture.
	const span, finer = 1000, 100
	at := func(x, y float64) point {
		pixel := ask(p, p.reader.FPDF_PageToDevice, requests.FPDF_PageToDevice{
			Page: p.page, SizeX: size.X * finer, SizeY: size.Y * finer, PageX: x, PageY: y,
		})
		return complex(float64(pixel.DeviceX), float64(pixel.DeviceY)) / finer
	}
	origin := at(0, 0)
	right, up := (at(span, 0)-origin)/span, (at(0, span)-origin)/span
	return func(x, y float64) point { return origin + right*complex(x, 0) + up*complex(y, 0) }
}

// turnUpright rotates the page so that most of its text runs from left to right, which lines are told apart by.
func (p *pdfPage) turnUpright() {
	const samples = 16
	text := ask(p, p.reader.FPDFText_LoadPage, requests.FPDFText_LoadPage{Page: p.page}).TextPage
	count := ask(p, p.reader.FPDFText_CountChars, requests.FPDFText_CountChars{TextPage: text}).Count
	var votes [4]int
	for i := 0; i < count; i += 1 + count/samples {
		char := ask(p, p.reader.FPDFText_GetUnicode, requests.FPDFText_GetUnicode{TextPage: text, Index: i})
		if char.Unicode > ' ' {
			m := ask(p, p.reader.FPDFText_GetMatrix, requests.FPDFText_GetMatrix{TextPage: text, Index: i}).Matrix
			votes[int(math.Round(math.Atan2(float64(m.B), float64(m.A))/(math.Pi/2)))&3]++
		}
	}
	ask(p, p.reader.FPDFText_ClosePage, requests.FPDFText_ClosePage{TextPage: text})
	turns := enums.FPDF_PAGE_ROTATION(slices.Index(votes[:], slices.Max(votes[:])))
	ask(p, p.reader.FPDFPage_SetRotation, requests.FPDFPage_SetRotation{Page: p.page, Rotate: turns})
}

// brokenWord is what PDFium gives for a hyphen at the end of a line, in place of the line's end too.
const brokenWord = "\x02"

// words leaves out each letter that is struck out, since a tracked change may replace part of a word or a number.
func (p *pdfPage) words() (words []word) {
	found := ask(p, p.reader.GetPageTextStructured, requests.GetPageTextStructured{
		Page: p.page, Mode: requests.GetPageTextStructuredModeChars,
	})
	text := ask(p, p.reader.FPDFText_LoadPage, requests.FPDFText_LoadPage{Page: p.page}).TextPage
	startsWord, startsLine, followsSpace := true, true, false
	// These are the last letter that is no superscript, in each of the two readings.
	var base, earlierBase baseLetter
	var nameless string
	var last point
	lastStruck, wasCrossed := -2, false
	for i, char := range found.Chars {
		at := char.PointPosition
		toPixels := p.spaceOf(text, i, at, last)
		box := toPixels.box(at.Left, at.Top, at.Right, at.Bottom)
		if char.Text == "" && box.Dx() > 1 {
			nameless = string(utf8.RuneError)
		}
		if strings.TrimSpace(char.Text) == "" {
			startsWord, startsLine = true, startsLine || char.Text == "\n"
			followsSpace = followsSpace || at.Left != at.Right // one that PDFium makes up has no width
			continue
		}
		letter := strings.ReplaceAll(char.Text, "\ufffe", brokenWord)
		centre := toPixels((at.Left+at.Right)/2, (at.Top+at.Bottom)/2)
		last = centre
		struck, isGrazed := yes, false
		if !slices.ContainsFunc(p.struck, pixelAt(centre).In) {
			struck, isGrazed = p.isStruck(text, i, box, centre)
		}
		if struck != yes {
			if startsWord {
				words = append(words, word{id: i + 1, startsLine: startsLine, followsSpace: followsSpace, invisible: p.isInvisible(text, i)})
			}
			w, meaning := &words[len(words)-1], p.meaning(text, i, letter)
			// A raised digit of full size would change the number that it follows. OCR's letters stand too unevenly to tell.
			inNumber := !startsWord && !w.invisible && unicode.IsDigit(firstLetter(meaning)) && (base.letter == 0 || unicode.IsDigit(base.letter))
			p.hasUnevenNumber = p.hasUnevenNumber || inNumber && box.Max.Y < base.bottom-1
			anySize := inNumber && p.ground.RGBA != nil
			w.reading = append(w.reading, nameless+p.placed(text, i, box, meaning, raised(meaning, base.letter), anySize, &base))
			w.spelling = append(w.spelling, p.placed(text, i, box, letter, raisedDigits.Replace(letter), false, &earlierBase))
			w.letters, w.chars = append(w.letters, box), append(w.chars, i)
			if wasCrossed = struck == maybe; wasCrossed && lastStruck == i-1 || isGrazed {
				w.sight = doubtful // a line shows in only a part of it
			}
			startsWord, startsLine, followsSpace, nameless = false, false, false, ""
		} else {
			if wasCrossed && !startsWord {
				words[len(words)-1].sight = doubtful
			}
			p.struckLetters, lastStruck = append(p.struckLetters, box), i
		}
		if letter == brokenWord {
			startsWord, startsLine = true, true
		}
	}
	p.measureTracking(text, words)
	ask(p, p.reader.FPDFText_ClosePage, requests.FPDFText_ClosePage{TextPage: text})
	return words
}

// spaceOf returns what takes a character's box to pixels. PDFium gives the letters of ActualText, such as a ligature's,
// slices of their object's bounds, and leaves those in the space of its form. Of equal objects, the nearest is meant.
func (p *pdfPage) spaceOf(text references.FPDF_TEXTPAGE, char int, at responses.CharPosition, near point) transform {
	if !p.hasNestedText || p.ground.RGBA == nil {
		return p.toPixels
	}
	key := p.keyAt(text, char)
	const slack = 0.01
	if len(p.spaces[key]) == 0 || math.Abs(at.Top-float64(key.Top)) > slack || math.Abs(at.Bottom-float64(key.Bottom)) > slack ||
		at.Left < float64(key.Left)-slack || at.Right > float64(key.Right)+slack ||
		p.isInObject(key, p.toPixels.box(at.Left, at.Top, at.Right, at.Bottom)) {
		return p.toPixels
	}
	distance := func(t transform) float64 { return cmplx.Abs(t(at.Left, at.Bottom) - near) }
	return slices.MinFunc(p.spaces[key], func(a, b transform) int { return cmp.Compare(distance(a), distance(b)) })
}

// isInObject reports whether the middle of a letter lies within the bounds of a text object.
func (p *pdfPage) isInObject(key textKey, letter image.Rectangle) bool {
	return slices.ContainsFunc(p.spaces[key], func(t transform) bool {
		return middleOf(letter).In(t.box(float64(key.Left), float64(key.Top), float64(key.Right), float64(key.Bottom)).Inset(-1))
	})
}

// A baseLetter is one that a superscript may follow.
type baseLetter struct {
	char, bottom int
	letter       rune
}

// placed returns a letter's small form if it is a superscript, and otherwise makes it the base of the next.
func (p *pdfPage) placed(
	text references.FPDF_TEXTPAGE, char int, box image.Rectangle, letter, small string, anySize bool, base *baseLetter,
) string {
	if strings.HasPrefix(small, "^") && strings.ContainsAny(letter, "snrt") { // it begins the end of an ordinal
		small = letter
	}
	if small != letter && box.Max.Y < base.bottom-1 && p.isRaised(text, char, base.char, anySize) {
		base.letter = 0
		return small
	}
	*base = baseLetter{char, box.Max.Y, firstLetter(letter)}
	return letter
}

// meaning returns U+FFFD for a character whose font doesn't say what it is.
func (p *pdfPage) meaning(text references.FPDF_TEXTPAGE, char int, letter string) string {
	if letter == brokenWord {
		return letter
	}
	r := firstLetter(letter)
	isUnmapped := ask(p, p.reader.FPDFText_HasUnicodeMapError,
		requests.FPDFText_HasUnicodeMapError{TextPage: text, Index: char}).HasUnicodeMapError
	if !isUnmapped && (r < utf8.RuneSelf || r > 0xff && r&^0xff != privateSymbols) {
		return letter
	}
	font := ""
	if info, err := p.reader.FPDFText_GetFontInfo(&requests.FPDFText_GetFontInfo{TextPage: text, Index: char}); err == nil {
		font = info.FontName[strings.Index(info.FontName, "+")+1:]
	}
	switch {
	case isUnmapped:
		return string(utf8.RuneError)
	case (r == privateSymbols+0xb7 || r == privateSymbols+0xa7) && !symbolFont.MatchString(font): // Word's bullets
		return "•"
	case r > 0xff || strings.Contains(font, "ingdings"):
		return inFont(font, letter)
	case r == '\u00ad': // a soft hyphen that is drawn is a hyphen, or a minus
		return "-"
	}
	return letter
}

// isRaised reports whether one character is a superscript to another.
func (p *pdfPage) isRaised(text references.FPDF_TEXTPAGE, char, base int, anySize bool) bool {
	const lowest, highest, furthest = 0.2, 0.7, 3 // ems
	small, large := p.frameOf(text, char, 0), p.frameOf(text, base, 0)
	at := large.place(small.origin)
	return (anySize || small.em() < smallerType*large.em()) &&
		lowest < real(at) && real(at) < highest && math.Abs(imag(at)) < furthest
}

// isInvisible reports whether a character is set not to be drawn, as OCR's are.
func (p *pdfPage) isInvisible(text references.FPDF_TEXTPAGE, char int) bool {
	object, err := p.reader.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: text, Index: char})
	if err != nil {
		return false // PDFium made it up
	}
	mode, err := p.reader.FPDFTextObj_GetTextRenderMode(&requests.FPDFTextObj_GetTextRenderMode{PageObject: object.TextObject})
	return err != nil || mode.TextRenderMode == enums.FPDF_TEXTRENDERMODE_INVISIBLE
}

func (p *pdfPage) struckBy(note references.FPDF_ANNOTATION) (areas []image.Rectangle) {
	for quad := uint64(0); ; quad++ {
		points, err := p.reader.FPDFAnnot_GetAttachmentPoints(
			&requests.FPDFAnnot_GetAttachmentPoints{Annotation: note, Index: quad})
		if err != nil { // there are no more
			break
		}
		q := points.QuadPoints
		areas = append(areas, p.toPixels.box(
			float64(min(q.X1, q.X2, q.X3, q.X4)), float64(max(q.Y1, q.Y2, q.Y3, q.Y4)),
			float64(max(q.X1, q.X2, q.X3, q.X4)), float64(min(q.Y1, q.Y2, q.Y3, q.Y4))))
	}
	if len(areas) > 0 {
		return areas
	}
	return []image.Rectangle{p.areaOf(note)}
}

func (p *pdfPage) areaOf(note references.FPDF_ANNOTATION) image.Rectangle {
	r := ask(p, p.reader.FPDFAnnot_GetRect, requests.FPDFAnnot_GetRect{Annotation: note}).Rect
	return p.toPixels.box(float64(r.Left), float64(r.Top), float64(r.Right), float64(r.Bottom))
}
