package extract

import (
	"image"
	"math"
	"math/cmplx"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// A line strikes a letter out if it runs along the letter's baseline, at about half its height. Both are placed in the
// page's picture first, so it makes no difference how either is nested, scaled or turned. These are shares of an em.
const (
	lowestStrike, highestStrike = 0.12, 0.6
	lowestUnderline             = -0.2
	// A band that is thicker than thickestStrike is a background.
	thickestStrike = 0.5
	steepestStrike = 0.2
	// A pale line that is narrower than narrowestMarker is a strike.
	narrowestMarker = 0.2
	// A subscript or superscript is smallerType than the text that it follows.
	smallerType = 0.9
	// A path of more than mostSegments is a drawing.
	mostSegments = 4000
)

// Dots of at most widestDot pixels, each within widestDash of the last, are one broken line.
// So are such parts of a path that has leastDashes or more.
const widestDot, widestDash, leastDashes = 4, 12, 4

// A point is x+yi, so that dividing by one turns and scales.
type point = complex128

// A transform places a point in the page's picture.
type transform func(x, y float64) point

// within returns the transform for what a matrix places.
func (t transform) within(m structs.FPDF_FS_MATRIX) transform {
	return func(x, y float64) point {
		return t(float64(m.A)*x+float64(m.C)*y+float64(m.E), float64(m.B)*x+float64(m.D)*y+float64(m.F))
	}
}

func pixelAt(p point) image.Point {
	return image.Pt(int(math.Round(real(p))), int(math.Round(imag(p))))
}

func (t transform) box(left, top, right, bottom float64) image.Rectangle {
	return image.Rectangle{Min: pixelAt(t(left, top)), Max: pixelAt(t(right, bottom))}.Canon()
}

// A stroke is a straight line, or the middle of a filled band.
type stroke struct {
	from, to  point
	thickness float64
	bounds    image.Rectangle
}

// A frame is a point on a letter's baseline, and its upward em.
type frame struct{ origin, up point }

func (f frame) em() float64 { return cmplx.Abs(f.up) }

// place returns a point's height in ems as the real part. The imaginary part runs along the baseline.
func (f frame) place(p point) point { return (p - f.origin) / f.up }

// frameOf takes a character's index, and the longer side of its box.
func (p *pdfPage) frameOf(text references.FPDF_TEXTPAGE, char, size int) frame {
	origin := ask(p, p.reader.FPDFText_GetCharOrigin, requests.FPDFText_GetCharOrigin{TextPage: text, Index: char})
	matrix := ask(p, p.reader.FPDFText_GetMatrix, requests.FPDFText_GetMatrix{TextPage: text, Index: char}).Matrix
	font := ask(p, p.reader.FPDFText_GetFontSize, requests.FPDFText_GetFontSize{TextPage: text, Index: char})
	placed := p.toPixels.within(matrix)
	// Up is square to the baseline even in slanted type. A bitmap font may state a size that is far too small.
	forward := placed(font.FontSize, 0) - placed(0, 0)
	forward /= complex(cmplx.Abs(forward), 0)
	height := imag((placed(0, font.FontSize) - placed(0, 0)) / forward)
	up := forward * complex(0, math.Copysign(max(math.Abs(height), float64(size)), height))
	return frame{p.toPixels(origin.X, origin.Y), up}
}

// heightAt says how high a stroke passes a letter's middle, if it does so along the baseline.
func (s *stroke) heightAt(centre point, f frame) (height float64, passes bool) {
	from, run := f.place(s.from), f.place(s.to)-f.place(s.from)
	share := (imag(f.place(centre)) - imag(from)) / imag(run)
	isLevel := math.Abs(real(run)) < steepestStrike*math.Abs(imag(run))
	return real(from) + share*real(run), isLevel && 0 <= share && share <= 1 && s.thickness <= thickestStrike*f.em()
}

// climbsThrough reports whether a stroke slants along a letter's line, so that it strikes out some of that.
func (s *stroke) climbsThrough(f frame) bool {
	from, to := real(f.place(s.from)), real(f.place(s.to))
	return min(from, to) < highestStrike && max(from, to) > lowestStrike
}

// An underline is a letter, and the height of the line beneath it.
type underline struct {
	frame
	height float64
}

func (u underline) crossesSubscript(s *stroke, letter frame) bool {
	const tolerance = 0.03
	return letter.em() < smallerType*u.em() && math.Abs(real(u.place(s.from))-u.height) < tolerance
}

// isStruck takes a character's index and box. It says maybe of one that is crossed only by a line that doesn't show there.
// One is grazed by a slanting line that strikes out others of its line.
func (p *pdfPage) isStruck(text references.FPDF_TEXTPAGE, char int, box image.Rectangle, centre point) (struck truth, isGrazed bool) {
	struck = no
	size := max(box.Dx(), box.Dy())
	reach := box.Inset(-4*size - 2) // a strike passes well above a full stop
	if !slices.ContainsFunc(p.strokes, func(s *stroke) bool { return s.bounds.Overlaps(reach) }) {
		return no, false
	}
	f := p.frameOf(text, char, size)
	for _, s := range p.strokes {
		if !s.bounds.Overlaps(reach) {
			continue
		}
		height, passes := s.heightAt(centre, f)
		switch at := f.origin + f.up*complex(height, imag(f.place(centre))); {
		case !passes || p.underline.crossesSubscript(s, f):
		case s.thickness >= max(thinnestMarker, narrowestMarker*f.em()) && p.ground.isHighlightedAt(pixelAt(at)):
		case lowestStrike < height && height < highestStrike:
			if p.shows(s, at) {
				return yes, false
			}
			struck = maybe
		case s.climbsThrough(f) && 2*lowestUnderline < height && height < 1:
			isGrazed = true
		case lowestUnderline < height && height < 0:
			p.underline = underline{f, height}
		}
	}
	return struck, isGrazed
}

// shows reports whether a stroke leaves a mark around one of its points. It may be covered, clipped or white.
func (p *pdfPage) shows(s *stroke, at point) bool {
	const margin = 3 // pixels, which reach from one dash to the next
	around := image.Rectangle{Min: pixelAt(at), Max: pixelAt(at)}.Inset(-margin - int(s.thickness/2))
	return p.ground.RGBA == nil || !p.ground.isFlat(around)
}

func (p *pdfPage) findStrokes() {
	p.texts, p.spaces = map[textKey][]references.FPDF_PAGEOBJECT{}, map[textKey][]transform{}
	for i := range ask(p, p.reader.FPDFPage_CountObjects, requests.FPDFPage_CountObjects{Page: p.page}).Count {
		found := ask(p, p.reader.FPDFPage_GetObject, requests.FPDFPage_GetObject{Page: p.page, Index: i})
		p.addStrokes(found.PageObject, p.toPixels)
	}
}

func (p *pdfPage) addStrokes(object references.FPDF_PAGEOBJECT, outer transform) {
	placed := func() transform {
		return outer.within(ask(p, p.reader.FPDFPageObj_GetMatrix, requests.FPDFPageObj_GetMatrix{PageObject: object}).Matrix)
	}
	addSketch := func() {
		b := p.keyOf(object)
		p.sketches = append(p.sketches, outer.box(float64(b.Left), float64(b.Top), float64(b.Right), float64(b.Bottom)).Inset(-1))
	}
	switch ask(p, p.reader.FPDFPageObj_GetType, requests.FPDFPageObj_GetType{PageObject: object}).Type {
	case enums.FPDF_PAGEOBJ_FORM:
		inner, before := placed(), len(p.textsInOrder)
		count := ask(p, p.reader.FPDFFormObj_CountObjects, requests.FPDFFormObj_CountObjects{PageObject: object}).Count
		for i := range count {
			found := ask(p, p.reader.FPDFFormObj_GetObject, requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)})
			p.addStrokes(found.PageObject, inner)
		}
		p.hasNestedText = p.hasNestedText || len(p.textsInOrder) > before
	case enums.FPDF_PAGEOBJ_IMAGE: // some printer drivers draw their lines so
		t := placed()
		p.addShape([]point{t(0, 0), t(1, 0), t(1, 1), t(0, 1)})
		p.images = append(p.images, t.box(0, 0, 1, 1))
	case enums.FPDF_PAGEOBJ_PATH:
		if isFreehand := p.addPath(object, placed()); isFreehand {
			addSketch()
		}
	case enums.FPDF_PAGEOBJ_SHADING:
		addSketch()
	case enums.FPDF_PAGEOBJ_TEXT:
		key := p.keyOf(object)
		p.spaces[key] = append(p.spaces[key], outer)
		p.texts[key], p.textsInOrder = append(p.texts[key], object), append(p.textsInOrder, object)
	default:
	}
}

func (p *pdfPage) addPath(path references.FPDF_PAGEOBJECT, t transform) (isFreehand bool) {
	const cornersOfBox = 5
	mode := ask(p, p.reader.FPDFPath_GetDrawMode, requests.FPDFPath_GetDrawMode{PageObject: path})
	pen := ask(p, p.reader.FPDFPageObj_GetStrokeWidth, requests.FPDFPageObj_GetStrokeWidth{PageObject: path})
	width := cmplx.Abs(t(0, float64(pen.StrokeWidth)) - t(0, 0))
	parts := p.subpaths(path, t)
	for _, corners := range parts {
		for i := 1; i < len(corners) && mode.Stroke; i++ {
			p.addStroke(corners[i-1], corners[i], width)
		}
		start := corners[0]
		isFreehand = isFreehand || mode.Stroke && len(corners) > cornersOfBox && start != corners[len(corners)-1]
		if len(corners) >= cornersOfBox && len(parts) == 1 {
			p.addRound(corners)
		}
		isDot := !slices.ContainsFunc(corners, func(c point) bool { return cmplx.Abs(c-start) > widestDot })
		if isDot || len(parts) >= leastDashes {
			if cmplx.Abs(start-p.lastDash) <= widestDash {
				p.addStroke(p.lastDash, start, 0)
			}
			p.lastDash = start
		}
		if mode.FillMode != enums.FPDF_FILLMODE_NONE {
			p.addShape(corners)
		}
	}
	return isFreehand
}

// subpaths straightens curves, which makes a wavy line a level one.
func (p *pdfPage) subpaths(path references.FPDF_PAGEOBJECT, t transform) (all [][]point) {
	count := ask(p, p.reader.FPDFPath_CountSegments, requests.FPDFPath_CountSegments{PageObject: path}).Count
	for i := 0; i < count && count <= mostSegments; i++ {
		segment := func() references.FPDF_PATHSEGMENT {
			request := requests.FPDFPath_GetPathSegment{PageObject: path, Index: i}
			return ask(p, p.reader.FPDFPath_GetPathSegment, request).PathSegment
		}
		end := segment()
		kind := ask(p, p.reader.FPDFPathSegment_GetType, requests.FPDFPathSegment_GetType{PathSegment: end}).Type
		if kind == enums.FPDF_SEGMENT_BEZIERTO && i+2 < count {
			i += 2 // past its control points
			end = segment()
		}
		if kind == enums.FPDF_SEGMENT_MOVETO || all == nil {
			all = append(all, nil)
		}
		at := ask(p, p.reader.FPDFPathSegment_GetPoint, requests.FPDFPathSegment_GetPoint{PathSegment: end})
		all[len(all)-1] = append(all[len(all)-1], t(float64(at.X), float64(at.Y)))
	}
	return all
}

// addShape takes a shape's thickness to be its area over its longest edge, and moves each edge to its middle.
func (p *pdfPage) addShape(corners []point) {
	corners = append(corners, corners[0])
	area, longest := 0.0, 1.0
	for i, to := range corners[1:] {
		area += imag(cmplx.Conj(corners[i])*to) / 2
		longest = max(longest, cmplx.Abs(to-corners[i]))
	}
	for i, to := range corners[1:] {
		from := corners[i]
		inwards := cmplx.Rect(area/longest/2, cmplx.Phase(to-from)+math.Pi/2)
		p.addStroke(from+inwards, to+inwards, math.Abs(area)/longest)
	}
}

func (p *pdfPage) addStroke(from, to point, thickness float64) {
	if cmplx.Abs(to-from) >= 1 {
		bounds := image.Rectangle{Min: pixelAt(from), Max: pixelAt(to)}.Canon().Inset(-1)
		p.strokes = append(p.strokes, &stroke{from: from, to: to, thickness: thickness, bounds: bounds})
	}
}
