package extract

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A reach is how far a shape goes above and below the top of the paragraph that it is tied to, in points.
type reach struct {
	above, below float64
	// left is how far from the left margin it begins, at least.
	left float64
}

// margins are the narrowest that any section has, and the size of the largest page, in points.
type margins struct {
	top, bottom, left, right, width, height float64
	hasColumns                              bool
	// sections has the page of each shape in the body.
	sections map[*element]margins
}

func marginsOf(body *element) margins {
	const usual, unitsPerPoint = 72, 20
	var all []margins
	var shapes []*element
	hasColumns, sections := false, map[*element]margins{}
	var visit func(e *element)
	visit = func(e *element) {
		if e.name() == "drawing" || e.name() == "pict" {
			shapes = append(shapes, e.Children...)
		}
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
		ownColumns := !slices.Contains([]string{"", "1"}, e.child("cols").attribute("num"))
		hasColumns = hasColumns || ownColumns
		if e.child("pgMar") != nil {
			all = append(all, margins{
				points("pgMar", "top"), points("pgMar", "bottom"), points("pgMar", "left"), points("pgMar", "right"),
				cmp.Or(points("pgSz", "w"), wholePage.below), cmp.Or(points("pgSz", "h"), wholePage.below), ownColumns, nil,
			})
			for _, shape := range shapes {
				sections[shape] = all[len(all)-1]
			}
		}
		shapes = nil
	}
	if visit(body); all == nil {
		return margins{usual, usual, usual, usual, 612, 842, hasColumns, nil}
	}
	m := all[0]
	for _, o := range all {
		m = margins{
			min(m.top, o.top), min(m.bottom, o.bottom), min(m.left, o.left), min(m.right, o.right),
			max(m.width, o.width), max(m.height, o.height), hasColumns, sections,
		}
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
	// width is the most points that its text can reach from the left margin.
	width float64
}

// coveredParagraphs finds those that an opaque shape in front of the text may cover.
// Nothing is laid out, so it takes every paragraph to be as short as it could be.
// defaults are the styles of a paragraph that names none.
func coveredParagraphs(body *element, page margins, defaults ...*element) map[*element]bool {
	isMoved := page.hasColumns || slices.ContainsFunc(defaults, func(style *element) bool { _, moves := ownText(style); return moves })
	all, covered := layOut(body, true, isMoved, nil), map[*element]bool{}
	for i, p := range all {
		for _, r := range page.coversIn(p.element, nil) {
			cover := func(p laidParagraph) { covered[p.element] = covered[p.element] || r.left <= p.width }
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

func layOut(parent *element, addsHeight, allMoved bool, all []laidParagraph) []laidParagraph {
	const lowestLine, mostOnALine, widestLetter = 10, 150, 8 // points, bytes and points
	for _, e := range parent.children() {
		if isCell := e.name() == "tc"; e.name() != "p" {
			all = layOut(e, addsHeight && (!isCell || e == parent.child("tc")), allMoved || isCell, all)
			continue
		}
		size, isMoved := ownText(e)
		p := laidParagraph{element: e, width: float64(widestLetter * size)}
		if isMoved || allMoved {
			p.width = math.Inf(1)
		}
		if addsHeight {
			p.height = float64(lowestLine * (1 + size/mostOnALine))
		}
		all = append(all, p)
	}
	return all
}

// ownText returns the bytes of a paragraph's own text, and whether anything may move that from the left margin, or widen it.
func ownText(parent *element) (size int, isMoved bool) {
	for _, e := range parent.children() {
		switch e.name() {
		case "t":
			size += len(e.Text)
		case "jc", "ind", "tab", "ptab", "pStyle", "rStyle", "numPr", "bidi", "framePr", "w":
			isMoved = true
		case "sz":
			const largestUsual = 24 // half points
			isMoved = isMoved || e.number(0) > largestUsual
		case "drawing", "pict", "AlternateContent":
			isMoved = isMoved || e.find("inline") != nil
		default:
			more, isMovedWithin := ownText(e)
			size, isMoved = size+more, isMoved || isMovedWithin
		}
	}
	return size, isMoved
}

func (m margins) coversIn(parent *element, all []reach) []reach {
	for _, e := range parent.children() {
		switch name := e.name(); {
		case isUnshown(name) || isHiddenShape(e):
		case name == "AlternateContent":
			all = m.coversIn(alternative(e), all)
		case name == "anchor":
			all = append(all, anywhereIfBlank(e, m.reachOfDrawing(e))...)
		case slices.Contains([]string{"rect", "roundrect", "oval", "shape", "group"}, name):
			all = append(all, anywhereIfBlank(e, m.reachOfOldShape(e))...)
		default:
			all = m.coversIn(e, all)
		}
	}
	return all
}

// anywhereIfBlank spares no short paragraph beside a shape that has neither a picture nor text, and so is no logo.
func anywhereIfBlank(shape *element, reaches []reach) []reach {
	if len(reaches) > 0 && shape.find("pic") == nil && shape.find("imagedata") == nil && shape.find("t") == nil {
		reaches[0].left = 0
	}
	return reaches
}

// reachOf is for any opaque shape in front of the text. A logo or a signature can't be told from a cover.
func (m margins) reachOf(across, down placing) []reach {
	const thickestLine = 4 // points
	if min(across.size, down.size) <= thickestLine || m.hold(across, down) {
		return nil
	}
	r := wholePage
	switch bottom := down.offset + down.size; down.from {
	case "paragraph", "line":
		r = reach{above: -down.offset, below: bottom}
	case "margin":
		r.below = bottom
	case "page":
		r.below = bottom - m.top
	}
	if across.from == "column" || across.from == "margin" {
		r.left = across.offset
	}
	return []reach{r}
}

func placingsOfDrawing(anchor *element) (across, down placing) {
	points := func(units string) float64 {
		const unitsPerPoint = 12700
		n, _ := strconv.ParseFloat(strings.TrimSpace(units), 64) // no size is a small one
		return n / unitsPerPoint
	}
	placed := func(position, extent string) placing {
		p := placing{size: points(anchor.child("extent").attribute(extent))}
		if offset := anchor.child(position, "posOffset"); offset != nil {
			p.from, p.offset = anchor.child(position).attribute("relativeFrom"), points(offset.Text)
		}
		return p
	}
	return placed("positionH", "cx"), placed("positionV", "cy")
}

func (m margins) reachOfDrawing(anchor *element) []reach {
	if isTrue(anchor.attribute("behindDoc")) || anchor.child("wrapNone") == nil || anchor.find("pic") == nil && !isOpaque(anchor.find("wsp")) {
		return nil
	}
	return m.reachOf(placingsOfDrawing(anchor))
}

func isOpaque(shape *element) bool {
	if shape == nil {
		return false
	}
	unfilled, kind := &colour{}, shape.child("spPr", "prstGeom").attribute("prst")
	return shapeShade(shape, unfilled) != unfilled && shape.child("spPr", "solidFill").find("alpha") == nil &&
		kind != "line" && !strings.Contains(kind, "Connector")
}

func styleOfOldShape(shape *element) map[string]string {
	style := map[string]string{}
	for declaration := range strings.SplitSeq(shape.attribute("style"), ";") {
		name, value, _ := strings.Cut(declaration, ":")
		style[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return style
}

// reachOfOldShape is for VML, in which a shape is white unless it says otherwise.
func (m margins) reachOfOldShape(shape *element) []reach {
	style, wrap := styleOfOldShape(shape), shape.child("wrap").attribute("type")
	if style["position"] != "absolute" || strings.HasPrefix(style["z-index"], "-") || wrap != "" && wrap != "none" ||
		slices.Contains([]string{"f", "false"}, shape.attribute("filled")) && shape.find("imagedata") == nil ||
		shape.child("fill").attribute("opacity") != "" || shape.attribute("connectortype") != "" {
		return nil
	}
	return m.reachOf(placingsOfOldShape(style))
}

func placingsOfOldShape(style map[string]string) (across, down placing) {
	points := func(name string) float64 {
		length, _ := pixels(style[name]) // no size is a small one
		return length / units["pt"]
	}
	placed := func(axis, side, size, fromText string) placing {
		p := placing{size: points(size)}
		if aligned := style["mso-position-"+axis]; aligned == "" || aligned == "absolute" {
			p.from, p.offset = style["mso-position-"+axis+"-relative"], points("margin-"+side)+points(side)
			if p.from == "" || p.from == "text" {
				p.from = fromText
			}
		}
		return p
	}
	return placed("horizontal", "left", "width", "column"), placed("vertical", "top", "height", "paragraph")
}

// isMergedAway reports whether a cell only continues the one to its left, which is then shown in its place.
func isMergedAway(cell *element) bool {
	merge := cell.child("tcPr", "hMerge")
	return merge != nil && merge.value() != "restart"
}

// isRowFlat reports whether a row is too low to show any text, which is how forms hide one.
func isRowFlat(row *element) bool {
	const lowest = 3 * 20 // the unit is a twentieth of a point
	height := row.child("trPr", "trHeight")
	return height.attribute("hRule") == "exact" && height.number(0) > 0 && height.number(0) < lowest
}
