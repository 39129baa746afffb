package extract

import (
	"image"
	"image/color"
	"slices"

	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// An annotation, a gradient or a freehand path has no level stroke that says which letters it strikes out. Where one of
// those lies, a word is doubtful if the page without its text shows a thin line through it.

// addSketch notes an annotation. PDFium draws no line that lacks a stored look, as viewers do, so its points are kept too.
func (p *pdfPage) addSketch(note references.FPDF_ANNOTATION) {
	p.sketches = append(p.sketches, p.areaOf(note))
	var points []structs.FPDF_FS_POINTF
	if line, err := p.reader.FPDFAnnot_GetLine(&requests.FPDFAnnot_GetLine{Annotation: note}); err == nil {
		points = append(points, line.Start, line.End)
	} else if bent, err := p.reader.FPDFAnnot_GetVertices(&requests.FPDFAnnot_GetVertices{Annotation: note}); err == nil {
		points = bent.Vertices
	}
	at := func(i int) point { return p.toPixels(float64(points[i].X), float64(points[i].Y)) }
	for i := 1; i < min(len(points), mostSegments); i++ {
		p.sketchedLines = append(p.sketchedLines, stroke{from: at(i - 1), to: at(i)})
	}
}

// doubtCrossed asks for two letters in a row, since an arrow or a ring around other words may pass through one.
func (p *pdfPage) doubtCrossed(words []word) {
	for i := range words {
		w := &words[i]
		if w.sight != seen || !isTelling(w.text()) || !slices.ContainsFunc(p.sketches, w.box().Overlaps) {
			continue
		}
		baseline, _ := measure(words[i : i+1])
		height, inRow := baseline-w.box().Min.Y, 0
		for _, letter := range w.letters {
			isClear := func(x int) bool { return !p.isCrossedAt(x, baseline-height, baseline-height/5, w.invisible) }
			if inRow++; slices.ContainsFunc([]int{letter.Min.X, middleOf(letter).X, letter.Max.X - 1}, isClear) {
				inRow = 0
			}
			if inRow == min(2, len(w.letters)) {
				w.sight = doubtful
			}
		}
	}
}

// thinnestMarker is in pixels, and is nearly 3 points.
const thinnestMarker = 4

// isHighlightedAt reports whether a point lies in a broad band of a bright colour, with nothing darker near it.
// The older readings have no ground, and took a marker for a strike.
func (p colourPicture) isHighlightedAt(at image.Point) bool {
	const darkest = 200 // of 255, which is paler than a translucent red
	if p.RGBA == nil {
		return false
	}
	own, rows := p.RGBAAt(at.X, at.Y), 0
	for y := at.Y - thinnestMarker; y <= at.Y+thinnestMarker; y++ {
		for x := at.X - thinnestMarker; x <= at.X+thinnestMarker; x++ {
			if grey, _, _, _ := color.GrayModel.Convert(p.RGBAAt(x, y)).RGBA(); grey>>8 < darkest {
				return false
			}
		}
		if c := p.RGBAAt(at.X, y); !differ(c.R, own.R) && !differ(c.G, own.G) && !differ(c.B, own.B) {
			rows++
		}
	}
	return rows >= thinnestMarker-1 && differ(max(own.R, own.G, own.B), min(own.R, own.G, own.B)) // its edges are blurred
}

// isCrossedAt looks in part of a column of pixels for one that is unlike those above and below it, which are alike.
// A scan's own letters are such marks, so there only a line in colour counts.
func (p *pdfPage) isCrossedAt(x, top, bottom int, isScanned bool) bool {
	const faintestLine = 80 // of 255, which is more than a watermark has
	distance := func(a, b uint8) uint8 { return max(a, b) - min(a, b) }
	areUnlike := func(y, other int) bool {
		a, b := p.ground.RGBAAt(x, y), p.ground.RGBAAt(x, other)
		return max(distance(a.R, b.R), distance(a.G, b.G), distance(a.B, b.B)) >= faintestLine
	}
	reach := max(2, (bottom-top+1)/2)
	for y := max(top, reach); y < min(bottom, p.ground.Rect.Max.Y-reach); y++ {
		c := p.ground.RGBAAt(x, y)
		isInColour := max(c.R, c.G, c.B)-min(c.R, c.G, c.B) >= faintestLine
		if (isInColour || !isScanned) && areUnlike(y, y-reach) && areUnlike(y, y+reach) && !areUnlike(y-reach, y+reach) &&
			!p.ground.isHighlightedAt(image.Pt(x, y)) {
			return true
		}
	}
	return slices.ContainsFunc(p.sketchedLines, func(s stroke) bool {
		share := (float64(x) - real(s.from)) / real(s.to-s.from)
		y := imag(s.from) + share*imag(s.to-s.from)
		return 0 <= share && share <= 1 && float64(top) <= y && y < float64(bottom)
	})
}
