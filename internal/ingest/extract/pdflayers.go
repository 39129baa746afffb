package extract

import (
	"cmp"
	"errors"
	"image"
	"slices"
	"strings"
	"unicode"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"
	"golang.org/x/text/unicode/norm"
)

// A textKey tells text objects apart by their bounds, since PDFium gives a new handle whenever it is asked for one.
type textKey = responses.FPDFPageObj_GetBounds

func (p *pdfPage) keyOf(object references.FPDF_PAGEOBJECT) textKey {
	return ask(p, p.reader.FPDFPageObj_GetBounds, requests.FPDFPageObj_GetBounds{PageObject: object})
}

// drawWith draws the page in colour, with only some of its text objects.
func (p *pdfPage) drawWith(isDrawn func(textKey) bool) colourPicture {
	activate := func(isActive bool) {
		for key, objects := range p.texts {
			for i := 0; i < len(objects) && !isDrawn(key); i++ {
				ask(p, p.reader.FPDFPageObj_SetIsActive, requests.FPDFPageObj_SetIsActive{PageObject: objects[i], Active: isActive})
			}
		}
	}
	activate(false)
	defer activate(true)
	rendered := ask(p, p.reader.RenderPageInPixels, requests.RenderPageInPixels{
		Page: p.page, Width: p.size, Height: p.size, RenderFlags: enums.FPDF_RENDER_FLAG_ANNOT,
	})
	if p.err != nil {
		return colourPicture{&image.RGBA{}}
	}
	defer rendered.Cleanup()
	drawn, isRGBA := rendered.Result.RenderedImage.(*image.RGBA)
	if !isRGBA {
		p.err = errors.New("it wasn't drawn in colour")
		return colourPicture{&image.RGBA{}}
	}
	picture := *drawn
	picture.Pix = slices.Clone(picture.Pix)
	for i := 0; rendered.Result.HasTransparency && i < len(picture.Pix); i += 4 { // it is laid on white paper
		pixel := picture.Pix[i : i+4]
		for c, value := range pixel[:3] {
			pixel[c] = uint8(255 - (255-int(value))*int(pixel[3])/255)
		}
		pixel[3] = 255
	}
	return colourPicture{&picture}
}

// judge sets the sight of each word. Text objects that overlap are drawn in turn, so that none has another's marks.
func (p *pdfPage) judge(words []word) {
	keys, heights := p.keysOf(words), make([][]int, len(words))
	strengths := make([]int, len(words)) // of each word's faintest letter, since the box of another may have a neighbour's ink
	var overlaps [][2]letterAt
	neighbours := map[textKey][]textKey{}
	eachOverlap(words, p.ground.Rect, func(a, b letterAt) {
		if first, second := keys[a.word][a.letter], keys[b.word][b.letter]; first != second {
			neighbours[first], neighbours[second] = append(neighbours[first], second), append(neighbours[second], first)
			overlaps = append(overlaps, [2]letterAt{a, b})
		} else if under, over := &words[a.word], words[b.word]; len(p.texts[first]) > 1 && under.reading[a.letter] != over.reading[b.letter] &&
			isTelling(under.reading[a.letter]) && isTelling(over.reading[b.letter]) && middleOf(over.letters[b.letter]).In(under.letters[a.letter]) {
			under.sight = doubtful // two objects with the same bounds can't be drawn in turn
		}
	})
	for i, w := range words {
		heights[i] = make([]int, len(w.letters))
	}
	layers, count := layersOf(words, keys, neighbours)
	dark := make([]int, len(words))
	for layer := 1; layer <= min(count, mostLayers); layer++ {
		picture := p.drawWith(func(key textKey) bool { return layers[key] == layer })
		for i, w := range words {
			for j, letter := range w.letters {
				if p.err == nil && layers[keys[i][j]] == layer {
					heights[i][j] = picture.markHeight(p.ground, widened(letter))
					if heights[i][j] > 0 && picture.isDarkOn(p.ground, letter) {
						dark[i]++
					}
					if count > 1 && heights[i][j] > 0 && isTelling(w.reading[j]) {
						strength := picture.markStrength(p.ground, widened(letter))
						strengths[i] = min(cmp.Or(strengths[i], strength), strength)
					}
				}
			}
		}
	}
	replaced := p.replacedTexts()
	for i := range words {
		switch w := &words[i]; {
		case w.sight == doubtful:
		case w.invisible:
			w.judgeScanned(p.ground)
		case 2*dark[i] > len(w.letters), slices.ContainsFunc(keys[i], func(key textKey) bool { return replaced[key] }):
			w.sight = doubtful
		default:
			w.judgeDrawn(heights[i], p.ground)
		}
	}
	doubtOverprinted(words, strengths, overlaps)
	p.doubtRetyped(words, keys, heights, strengths, overlaps)
	doubtMisplaced(words)
}

const mostLayers = 6

// layersOf gives text objects that overlap different layers, which count from 1.
func layersOf(words []word, keys [][]textKey, neighbours map[textKey][]textKey) (layers map[textKey]int, count int) {
	layers = map[textKey]int{}
	for i, w := range words {
		for _, key := range keys[i] {
			if layers[key] == 0 && !w.invisible {
				layer := 1
				for slices.ContainsFunc(neighbours[key], func(other textKey) bool { return layers[other] == layer }) {
					layer++
				}
				layers[key], count = layer, max(count, layer)
			}
			if layers[key] > mostLayers {
				words[i].sight = doubtful
			}
		}
	}
	return layers, count
}

// doubtRetyped finds the words that may lack letters, since PDFium drops one that is drawn where the same already stands.
// The sign of that is a covered letter within a seen word's text object, with no seen letter over it.
func (p *pdfPage) doubtRetyped(words []word, keys [][]textKey, heights [][]int, strengths []int, overlaps [][2]letterAt) {
	isReplaced := map[letterAt]bool{}
	for _, pair := range overlaps {
		isReplaced[pair[0]] = isReplaced[pair[0]] || heights[pair[1].word][pair[1].letter] > 0
	}
	var bare []letterAt
	for i, w := range words {
		for j := 0; j < len(w.letters) && !w.invisible; j++ {
			if heights[i][j] == 0 && !isReplaced[letterAt{i, j}] && isTelling(w.reading[j]) {
				bare = append(bare, letterAt{i, j})
			}
		}
	}
	for i, w := range words {
		box := w.box()
		beside := image.Rect(box.Min.X-box.Dy(), box.Min.Y, box.Max.X+box.Dy(), box.Max.Y)
		if w.sight == seen && !w.invisible && slices.ContainsFunc(bare, func(at letterAt) bool {
			letter := words[at.word].letters[at.letter]
			isWatermark := isMuchFainter(strengths[at.word], strengths[i])
			return !isWatermark && middleOf(letter).In(beside) && slices.ContainsFunc(keys[i], func(key textKey) bool {
				return key != keys[at.word][at.letter] && p.isInObject(key, letter)
			})
		}) {
			words[i].sight = doubtful
		}
	}
}

func (p *pdfPage) keyAt(text references.FPDF_TEXTPAGE, char int) (key textKey) {
	found, err := p.reader.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: text, Index: char})
	if err != nil {
		return key // PDFium made it up
	}
	return p.keyOf(found.TextObject)
}

// keysOf returns the text object of each letter of each word.
func (p *pdfPage) keysOf(words []word) [][]textKey {
	text := ask(p, p.reader.FPDFText_LoadPage, requests.FPDFText_LoadPage{Page: p.page}).TextPage
	defer ask(p, p.reader.FPDFText_ClosePage, requests.FPDFText_ClosePage{TextPage: text})
	keys := make([][]textKey, len(words))
	for i, w := range words {
		first := p.keyAt(text, w.chars[0])
		keys[i] = slices.Repeat([]textKey{first}, len(w.chars))
		if last := len(w.chars) - 1; last > 0 && p.keyAt(text, w.chars[last]) != first {
			for j, char := range w.chars {
				keys[i][j] = p.keyAt(text, char)
			}
		}
	}
	return keys
}

// replacedTexts finds the objects whose ActualText, which PDFium reads in their place, isn't what their letters spell.
// It takes that text off them, to have those letters read.
func (p *pdfPage) replacedTexts() map[textKey]bool {
	bearers := map[string][]references.FPDF_PAGEOBJECT{}
	var removals []requests.FPDFPageObj_RemoveMark
	for _, object := range p.textsInOrder {
		for i := range ask(p, p.reader.FPDFPageObj_CountMarks, requests.FPDFPageObj_CountMarks{PageObject: object}).Count {
			mark := ask(p, p.reader.FPDFPageObj_GetMark, requests.FPDFPageObj_GetMark{PageObject: object, Index: uint64(i)}).Mark
			if actual := p.actualText(mark); isMoreThanAGlyph(actual) {
				bearers[actual] = append(bearers[actual], object)
				removals = append(removals, requests.FPDFPageObj_RemoveMark{PageObject: object, PageObjectMark: mark})
			}
		}
	}
	if len(removals) == 0 {
		return nil
	}
	for _, removal := range removals {
		_, _ = p.reader.FPDFPageObj_RemoveMark(&removal) // objects may share their marks, and then it has gone already
	}
	text := ask(p, p.reader.FPDFText_LoadPage, requests.FPDFText_LoadPage{Page: p.page}).TextPage
	defer ask(p, p.reader.FPDFText_ClosePage, requests.FPDFText_ClosePage{TextPage: text})
	replaced := map[textKey]bool{}
	for actual, objects := range bearers {
		var spelled strings.Builder
		for _, object := range objects {
			if own, err := p.reader.FPDFTextObj_GetText(&requests.FPDFTextObj_GetText{PageObject: object, TextPage: text}); err == nil {
				spelled.WriteString(own.Text)
			}
		}
		if strings.ReplaceAll(bareLetters(spelled.String()), bareLetters(actual), "") != "" || bareLetters(spelled.String()) == "" {
			for _, object := range objects {
				replaced[p.keyOf(object)] = true
			}
		}
	}
	return replaced
}

// actualText returns "" for a mark that has none. The text is in UTF-16 or UTF-8, or has a byte for each letter.
func (p *pdfPage) actualText(mark references.FPDF_PAGEOBJECTMARK) string {
	value, err := p.reader.FPDFPageObjMark_GetParamBlobValue(
		&requests.FPDFPageObjMark_GetParamBlobValue{PageObjectMark: mark, Key: "ActualText"})
	if err != nil {
		return ""
	}
	return string(decodeEarlier(value.Value))
}

// isMoreThanAGlyph is false of a ligature, and of a syllable in a script that joins its letters.
func isMoreThanAGlyph(text string) bool {
	const longestLigature = 3
	letters := 0
	for _, r := range text {
		if unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic) {
			letters++
		} else if unicode.In(r, unicode.Han, unicode.Nd) {
			letters += 2
		}
	}
	return letters > longestLigature || len(strings.Fields(text)) > 1
}

func bareLetters(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFKC.String(text)), func(r rune) bool { return !isAlphanumeric(r) }), "")
}
