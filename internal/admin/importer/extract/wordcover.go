package extract

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// A reach is how far a shape goes above and below the top of the paragraph that it is tied to, in points.
type reach struct {
	above, below float64
	// left, if it is above 0, spares a paragraph whose text is too short to get that far.
	left float64
}

// margins are the narrowest that any section has, and the size of the largest page, in points.
type margins struct{ top, bottom, left, right, width, height float64 }

func marginsOf(body *element) margins {
	const usual, unitsPerPoint = 72, 20
	var all []margins
	var visit func(e *element)
	visit = func(e *element) {
		if e.name() != "sectPr" {
			for _, child := range e.children() {
				visit(child)
			}
			return
		}
		points := func(child, name string) float64 {
			n, _ := strconv.ParseFloat(e.child(child).attribute(name), 64) // no margin is a narrow one
			return n / unitsPerPoint
		}
		if e.child("pgMar") != nil {
			all = append(all, margins{
				points("pgMar", "top"), points("pgMar", "bottom"), points("pgMar", "left"), points("pgMar", "right"),
				cmp.Or(points("pgSz", "w"), wholePage.below), cmp.Or(points("pgSz", "h"), wholePage.below),
			})
		}
	}
	if visit(body); all == nil {
		return margins{usual, usual, usual, usual, 612, 842}
	}
	m := all[0]
	for _, o := range all {
		m = margins{min(m.top, o.top), min(m.bottom, o.bottom), min(m.left, o.left), min(m.right, o.right), max(m.width, o.width), max(m.height, o.height)}
	}
	return m
}

// A placing is where a shape lies along one side of its page: what it is measured from, how far, and its size.
type placing struct {
	from         string
	offset, size float64
}

// isInMargin takes the margins at the two ends of a side, and its length.
func (p placing) isInMargin(first, last, length float64) bool {
	switch p.from {
	case "page", "topMargin", "leftMargin":
		return p.offset+p.size <= first || p.offset >= length-last
	case "margin":
		return p.offset+p.size <= 0
	}
	return (p.from == "bottomMargin" || p.from == "rightMargin") && p.offset >= 0
}

func (m margins) hold(across, down placing) bool {
	return across.isInMargin(m.left, m.right, m.width) || down.isInMargin(m.top, m.bottom, m.height)
}

// wholePage is the reach of a shape that is placed on its page, and not by its paragraph.
var wholePage = reach{above: 850, below: 850}

// A laidParagraph is a paragraph, and the least height in points that it adds to its page.
type laidParagraph struct {
	*element
	height float64
	// size is that of its text, in bytes.
	size int
}

// coveredParagraphs finds those that an opaque shape in front of the text may cover.
// Nothing is laid out, so it takes every paragraph to be as short as it could be.
func coveredParagraphs(body *element) map[*element]bool {
	all, covered := layOut(body, true, nil), map[*element]bool{}
	page := marginsOf(body)
	for i, p := range all {
		for _, r := range page.coversIn(p.element, nil) {
			cover := func(p laidParagraph) {
				const widestLetter = 8 // points
				covered[p.element] = covered[p.element] || r.left <= float64(widestLetter*p.size)
			}
			for j, passed := i, 0.0; j < len(all) && (j == i || passed < r.below && !breaksPage(all[j-1].element, j-1 == i)); j++ {
				cover(all[j])
				passed += all[j].height
			}
			for j, passed := i-1, 0.0; j >= 0 && passed < r.above && !breaksPage(all[j+1].element, j+1 == i); j-- {
				cover(all[j])
				passed += all[j].height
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
		if p.size = size; addsHeight {
			p.height = float64(lowestLine * (1 + size/mostOnALine))
		}
		all = append(all, p)
	}
	return all
}

func (m margins) coversIn(parent *element, all []reach) []reach {
	for _, e := range parent.children() {
		switch name := e.name(); {
		case isUnshown(name) || isHiddenShape(e):
		case name == "AlternateContent":
			all = m.coversIn(alternative(e), all)
		case name == "anchor":
			all = append(all, m.reachOfDrawing(e)...)
		case slices.Contains([]string{"rect", "roundrect", "oval", "shape", "group"}, name):
			all = append(all, m.reachOfOldShape(e)...)
		default:
			all = m.coversIn(e, all)
		}
	}
	return all
}

// hidesText is true of a filled shape, unless that is a box of text in any but a dark colour, as letterheads have.
func hidesText(shape *element, fill *colour, width, height float64) bool {
	const thickestLine = 4 // points
	return min(width, height) > thickestLine && (shape.find("t") == nil || fill.isDark())
}

// reachOfStrip is for a picture, or a pale box of text. Logos, signatures and letterheads are such too,
// so it is a cover only if it has the shape of a line or two of text, and lies on the first of its paragraph.
func reachOfStrip(across, down placing) []reach {
	const lowest, highest, line = 6, 30, 10 // points
	if down.from != "paragraph" && down.from != "line" || across.from != "column" && across.from != "margin" ||
		down.size < lowest || down.size > highest || across.size < 2*down.size || down.offset >= line/2 || down.offset+down.size <= line/2 {
		return nil
	}
	return []reach{{below: down.offset + down.size, left: across.offset}}
}

func (m margins) reachOfDrawing(anchor *element) []reach {
	points := func(units string) float64 {
		const unitsPerPoint = 12700
		n, _ := strconv.ParseFloat(strings.TrimSpace(units), 64) // no size is a small one
		return n / unitsPerPoint
	}
	shape := anchor.find("wsp")
	placed := func(position, extent string) placing {
		p := placing{size: points(anchor.child("extent").attribute(extent))}
		if offset := anchor.child(position, "posOffset"); offset != nil {
			p.from, p.offset = anchor.child(position).attribute("relativeFrom"), points(offset.Text)
		}
		return p
	}
	across, down := placed("positionH", "cx"), placed("positionV", "cy")
	switch {
	case isTrue(anchor.attribute("behindDoc")) || anchor.child("wrapNone") == nil || m.hold(across, down):
		return nil
	case shape == nil && anchor.find("pic") != nil:
		return reachOfStrip(across, down)
	case shape == nil:
		return nil
	}
	unfilled := &colour{}
	fill := shapeShade(shape, unfilled)
	if scheme := shape.child("spPr", "solidFill", "schemeClr").value(); scheme == "tx1" || scheme == "dk1" {
		fill = &black
	}
	kind := shape.child("spPr", "prstGeom").attribute("prst")
	if fill == unfilled || shape.child("spPr", "solidFill").find("alpha") != nil || kind == "line" || strings.Contains(kind, "Connector") {
		return nil
	}
	if !hidesText(shape, fill, across.size, down.size) {
		return reachOfStrip(across, down)
	}
	if down.from != "paragraph" && down.from != "line" {
		return []reach{wholePage}
	}
	return []reach{{above: -down.offset, below: down.offset + down.size}}
}

// reachOfOldShape is for VML, in which a shape is white unless it says otherwise.
func (m margins) reachOfOldShape(shape *element) []reach {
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
	placed := func(axis, side, size string) placing {
		if aligned := style["mso-position-"+axis]; aligned != "" && aligned != "absolute" {
			return placing{}
		}
		return placing{style["mso-position-"+axis+"-relative"], points("margin-"+side) + points(side), points(size)}
	}
	if m.hold(placed("horizontal", "left", "width"), placed("vertical", "top", "height")) {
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
