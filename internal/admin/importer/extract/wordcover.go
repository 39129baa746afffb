package extract

import (
	"slices"
	"strconv"
	"strings"
)

// A reach is how far a shape goes above and below the top of the paragraph that it is tied to, in points.
type reach struct{ above, below float64 }

// wholePage is the reach of a shape that is placed on its page, and not by its paragraph.
var wholePage = reach{above: 850, below: 850}

// A laidParagraph is a paragraph, and the least height in points that it adds to its page.
type laidParagraph struct {
	*element
	height float64
}

// coveredParagraphs finds those that an opaque shape in front of the text may cover.
// Nothing is laid out, so it takes every paragraph to be as short as it could be.
func coveredParagraphs(body *element) map[*element]bool {
	all, covered := layOut(body, true, nil), map[*element]bool{}
	for i, p := range all {
		for _, r := range coversIn(p.element, nil) {
			for j, passed := i, 0.0; j < len(all) && (j == i || passed < r.below && !breaksPage(all[j-1].element, j-1 == i)); j++ {
				covered[all[j].element], passed = true, passed+all[j].height
			}
			for j, passed := i-1, 0.0; j >= 0 && passed < r.above && !breaksPage(all[j+1].element, j+1 == i); j-- {
				covered[all[j].element], passed = true, passed+all[j].height
			}
		}
	}
	return covered
}

// breaksPage is never sure of the paragraph that a shape is tied to, since that may lie on either side.
func breaksPage(p *element, hasShape bool) bool {
	return !hasShape && (p.find("lastRenderedPageBreak") != nil || p.find("br").attribute("type") == "page")
}

func layOut(parent *element, addsHeight bool, all []laidParagraph) []laidParagraph {
	const lowestLine, mostOnALine = 10, 150 // points, and bytes
	for _, e := range parent.children() {
		if e.name() != "p" {
			all = layOut(e, addsHeight && (e.name() != "tc" || e == parent.child("tc")), all)
			continue
		}
		p, size := laidParagraph{element: e}, 0
		for _, run := range e.Children {
			if text := run.child("t"); text != nil {
				size += len(text.Text)
			}
		}
		if addsHeight {
			p.height = float64(lowestLine * (1 + size/mostOnALine))
		}
		all = append(all, p)
	}
	return all
}

func coversIn(parent *element, all []reach) []reach {
	for _, e := range parent.children() {
		switch name := e.name(); {
		case isUnshown(name) || isHiddenShape(e):
		case name == "AlternateContent":
			all = coversIn(alternative(e), all)
		case name == "anchor":
			all = append(all, reachOfDrawing(e)...)
		case slices.Contains([]string{"rect", "roundrect", "oval", "shape", "group"}, name):
			all = append(all, reachOfOldShape(e)...)
		default:
			all = coversIn(e, all)
		}
	}
	return all
}

// hidesText is true of a filled shape, unless that is a box of text in any but a dark colour, as letterheads have.
func hidesText(shape *element, fill *colour, width, height float64) bool {
	const thickestLine = 4 // points
	return min(width, height) > thickestLine && (shape.find("t") == nil || fill.isDark())
}

func reachOfDrawing(anchor *element) []reach {
	points := func(units string) float64 {
		const unitsPerPoint = 12700
		n, _ := strconv.ParseFloat(strings.TrimSpace(units), 64) // no size is a small one
		return n / unitsPerPoint
	}
	shape := anchor.find("wsp")
	if shape == nil || isTrue(anchor.attribute("behindDoc")) || anchor.child("wrapNone") == nil {
		return nil
	}
	unfilled := &colour{}
	fill, height := shapeShade(shape, unfilled), points(anchor.child("extent").attribute("cy"))
	if scheme := shape.child("spPr", "solidFill", "schemeClr").value(); scheme == "tx1" || scheme == "dk1" {
		fill = &black
	}
	kind := shape.child("spPr", "prstGeom").attribute("prst")
	if fill == unfilled || shape.child("spPr", "solidFill").find("alpha") != nil || kind == "line" || strings.Contains(kind, "Connector") ||
		!hidesText(shape, fill, points(anchor.child("extent").attribute("cx")), height) {
		return nil
	}
	position := anchor.child("positionV")
	offset, from := position.child("posOffset"), position.attribute("relativeFrom")
	if offset == nil || from != "paragraph" && from != "line" {
		return []reach{wholePage}
	}
	return []reach{{above: -points(offset.Text), below: points(offset.Text) + height}}
}

// reachOfOldShape is for VML, in which a shape is white unless it says otherwise.
func reachOfOldShape(shape *element) []reach {
	style := map[string]string{}
	for declaration := range strings.SplitSeq(shape.attribute("style"), ";") {
		name, value, _ := strings.Cut(declaration, ":")
		style[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	points := func(name string) float64 {
		length, _ := pixels(style[name]) // no size is a small one
		return length / units["pt"]
	}
	wrap := shape.child("wrap").attribute("type")
	if style["position"] != "absolute" || strings.HasPrefix(style["z-index"], "-") || wrap != "" && wrap != "none" ||
		slices.Contains([]string{"f", "false"}, shape.attribute("filled")) || shape.find("imagedata") != nil ||
		shape.child("fill").attribute("opacity") != "" || shape.attribute("connectortype") != "" ||
		!hidesText(shape, shapeShade(shape, &white), points("width"), points("height")) {
		return nil
	}
	if from := style["mso-position-vertical-relative"]; from != "" && from != "text" && from != "line" {
		return []reach{wholePage}
	}
	top := points("margin-top") + points("top")
	return []reach{{above: -top, below: top + points("height")}}
}

// isRowFlat reports whether a row is too low to show any text, which is how forms hide one.
func isRowFlat(row *element) bool {
	const lowest = 3 * 20 // the unit is a twentieth of a point
	height := row.child("trPr", "trHeight")
	return height.attribute("hRule") == "exact" && height.number(0) > 0 && height.number(0) < lowest
}
