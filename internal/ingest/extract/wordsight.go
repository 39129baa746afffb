package extract

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// wordStyles says how a Word file's text looks.
type wordStyles struct {
	styles   map[string]*element
	defaults *element
	// defaultStyle is that of a paragraph that names none.
	defaultStyle string
	// paper is the colour of the page.
	paper *colour
	// theme has the colours that shapes may name.
	theme *element
	// knowsEffects is false in the older readings, which passed over patterns and the fills of letters.
	knowsEffects bool
}

// A place is what an element inherits from those around it.
type place struct {
	paragraphStyle string
	table, row     *element
	// tableProperties spares each cell a search of all the rows, in a table that has none.
	tableProperties *element
	inCell          bool
	// isUnsure says that a shape may cover the text, that its row has no room for it, or that it is out of date.
	isUnsure bool
	// paper is the colour behind the text.
	paper *colour
}

// inStyle finds a property in a style, or in one that it is based on.
func (w *wordStyles) inStyle(id string, property ...string) *element {
	const longestChain = 32
	for range longestChain {
		style := w.styles[id]
		if found := style.child(property...); found != nil || id == "" {
			return found
		}
		id = style.child("basedOn").value()
	}
	return nil
}

// inParagraph returns the place of a paragraph's runs.
func (w *wordStyles) inParagraph(p *element, at place) place {
	if at.paragraphStyle = p.child("pPr", "pStyle").value(); w.styles[at.paragraphStyle] == nil {
		at.paragraphStyle = cmp.Or(w.defaultStyle, at.paragraphStyle)
	}
	at.paper = w.shade(w.paragraphProperty(p, at, "shd")).over(at.paper)
	at.isUnsure = at.isUnsure || w.hasFlatLines(p, at)
	return at
}

func (w *wordStyles) paragraphProperty(p *element, at place, names ...string) *element {
	path := append([]string{"pPr"}, names...)
	return cmp.Or(p.child(path...), w.inStyle(at.paragraphStyle, path...))
}

func (w *wordStyles) isHeading(at place) bool {
	name := strings.ToLower(cmp.Or(w.styles[at.paragraphStyle].child("name").value(), at.paragraphStyle))
	return name == "title" || strings.HasPrefix(name, "heading")
}

func endsPage(p *element) bool {
	section := p.child("pPr", "sectPr")
	return section != nil && section.child("type").value() != "continuous"
}

func isRowHidden(row *element) bool {
	return row.child("trPr", "del") != nil || row.child("trPr", "hidden").isOn()
}

func defaultParagraphStyle(styles *element) string {
	for _, style := range styles.children() {
		if style.attribute("type") == "paragraph" && isTrue(style.attribute("default")) {
			return style.attribute("styleId")
		}
	}
	return ""
}

func isTrue(attribute string) bool { return slices.Contains([]string{"1", "true", "on"}, attribute) }

func (at place) within(table *element) place {
	at.table, at.tableProperties = table, table.child("tblPr")
	return at
}

func (at place) tableStyle() string { return at.tableProperties.child("tblStyle").value() }

// inherited returns what a run's styles say of a property, the nearest first.
func (w *wordStyles) inherited(run *element, at place, name string) []*element {
	return []*element{
		w.inStyle(run.child("rPr", "rStyle").value(), "rPr", name), w.inStyle(at.paragraphStyle, "rPr", name),
		w.inStyle(at.tableStyle(), "rPr", name), w.defaults.child(name),
	}
}

func (w *wordStyles) runProperty(run *element, at place, name string) *element {
	return cmp.Or(run.child("rPr", name), cmp.Or(w.inherited(run, at, name)...))
}

var hidingProperties = []string{"vanish", "strike", "dstrike"}

// isRunShown goes by whether text is marked hidden or struck through, and then by its size and colour.
func (w *wordStyles) isRunShown(run *element, at place) truth {
	for _, name := range hidingProperties {
		// Only the run itself can turn these off. One style can't undo another's.
		own := run.child("rPr", name)
		if own.isOn() || own == nil && slices.ContainsFunc(w.inherited(run, at, name), (*element).isOn) {
			return no
		}
	}
	halfPoints, err := strconv.ParseFloat(w.runProperty(run, at, "sz").value(), 64)
	if err == nil && halfPoints/2*units["pt"] < leastFontSize {
		return maybe
	}
	if w.knowsEffects && (w.isHollow(run, at) || w.isSqueezed(run, at)) {
		return maybe
	}
	ink := hexColour(w.runProperty(run, at, "color").value())
	// Text without a colour turns white on dark shading, but not under a highlighter.
	paper := w.shade(w.runProperty(run, at, "shd")).over(at.paper)
	marker := w.runProperty(run, at, "highlight").value()
	if highlight := w.highlighter(marker); highlight != nil {
		ink, paper = cmp.Or(ink, &black), highlight
	}
	// The palette's light greys are a little paler than the highlighter's, and as good as lost on it.
	if w.knowsEffects && (areDark(ink, paper) || marker == "lightGray" && standsOut(ink, colourOf(marker)) != yes) {
		return maybe
	}
	return standsOut(ink, paper)
}

// highlighters has the colours whose names mean others in CSS, or none.
var highlighters = map[string]string{
	"green": "#00ff00", "darkBlue": "#000080", "darkCyan": "#008080", "darkGreen": "#008000", "darkMagenta": "#800080",
	"darkRed": "#800000", "darkYellow": "#808000", "darkGray": "#808080", "lightGray": "#c0c0c0",
}

func (w *wordStyles) highlighter(name string) *colour {
	if w.knowsEffects {
		name = cmp.Or(highlighters[name], name)
	}
	return colourOf(name)
}

// isHollow reports whether a run's letters have neither a fill nor an outline. Programs other than Word may show them.
func (w *wordStyles) isHollow(run *element, at place) bool {
	const nearlyClear = 85_000 // of 100,000: Word's alpha is the transparency
	fill, outline := w.runProperty(run, at, "textFill"), w.runProperty(run, at, "textOutline")
	isClear := fill.child("noFill") != nil || fill.child("solidFill").find("alpha").number(0) >= nearlyClear
	return isClear && cmp.Or(outline.child("solidFill"), outline.child("gradFill")) == nil
}

// isSqueezed is false of a scale of 0, which Word takes for none.
func (w *wordStyles) isSqueezed(run *element, at place) bool {
	const narrowest = 20                                                                   // percent
	scale, _ := strconv.Atoi(strings.TrimSuffix(w.runProperty(run, at, "w").value(), "%")) // a malformed one is none
	return 0 < scale && scale < narrowest
}

// hasFlatLines reports whether a paragraph's lines cut off its letters.
func (w *wordStyles) hasFlatLines(p *element, at place) bool {
	const lowest = 60 // twentieths of a point
	spacing := func(name string) string {
		return cmp.Or(p.child("pPr", "spacing").attribute(name), w.inStyle(at.paragraphStyle, "pPr", "spacing").attribute(name))
	}
	height, err := strconv.Atoi(spacing("line"))
	return w.knowsEffects && spacing("lineRule") == "exact" && err == nil && 0 < height && height < lowest
}

// hexColour returns nil for "auto".
func hexColour(digits string) *colour {
	if len(digits) != len("rrggbb") {
		return nil
	}
	return colourOf("#" + digits)
}

func (w *wordStyles) shade(shading *element) *colour {
	switch shading.value() {
	case "nil":
		return nil
	case "solid":
		return cmp.Or(hexColour(shading.attribute("color")), &black)
	}
	fill := hexColour(shading.attribute("fill"))
	share, isPattern := strings.CutPrefix(shading.value(), "pct")
	percent, err := strconv.ParseFloat(share, 64)
	if !w.knowsEffects || !isPattern || err != nil {
		return fill
	}
	dots := *cmp.Or(hexColour(shading.attribute("color")), &black)
	dots.A = min(percent/100, 1)
	return dots.over(cmp.Or(fill, &white))
}

// cellShade allows for a table's style, which may shade its first and last rows and columns.
func (w *wordStyles) cellShade(cell *element, at place) *colour {
	style := at.tableStyle()
	byStyle := cmp.Or(w.inStyle(style, "tcPr", "shd"), w.inStyle(style, "tblPr", "shd"))
	for _, part := range w.styles[style].children() {
		if at.takes(part, cell) == yes {
			byStyle = cmp.Or(part.child("tcPr", "shd"), byStyle)
		}
	}
	return w.shade(cmp.Or(cell.child("tcPr", "shd"), at.tableProperties.child("shd"), byStyle))
}

// mayStyleHide reports whether a part of a table's style may hide a cell's text, or strike it out.
func (w *wordStyles) mayStyleHide(cell *element, at place) bool {
	return w.knowsEffects && slices.ContainsFunc(w.styles[at.tableStyle()].children(), func(part *element) bool {
		hides := func(name string) bool { return part.child("rPr", name).isOn() }
		return slices.ContainsFunc(hidingProperties, hides) && at.takes(part, cell) != no
	})
}

// takes says whether a part of a table's style applies to a cell. Bands and corners are not worked out.
func (at place) takes(part, cell *element) truth {
	kind := part.attribute("type")
	var applies bool
	switch kind {
	case "firstRow":
		applies = at.row == at.table.child("tr")
	case "lastRow":
		applies = at.row == at.table.lastChild("tr")
	case "firstCol":
		kind, applies = "firstColumn", cell == at.row.child("tc")
	case "lastCol":
		kind, applies = "lastColumn", cell == at.row.lastChild("tc")
	default:
		return maybe
	}
	look := at.tableProperties.child("tblLook").attribute(kind)
	return truthOf(applies && (isTrue(look) || look == "" && strings.HasPrefix(kind, "first")))
}

// shapeShade returns the colour inside an element that may be a shape. That of a theme isn't known, unless it is white.
func shapeShade(e *element, around *colour) *colour {
	if fill, _, _ := strings.Cut(e.attribute("fillcolor"), " "); fill != "" && e.attribute("filled") != "f" {
		return colourOf(fill)
	}
	fill := cmp.Or(e.child("spPr", "solidFill"), e.child("spPr", "gradFill"), e.child("style", "fillRef"))
	switch {
	case fill == nil || e.child("spPr", "noFill") != nil || fill.attribute("idx") == "0":
		return around
	case slices.Contains([]string{"bg1", "lt1"}, fill.child("schemeClr").value()):
		return &white
	}
	return hexColour(fill.child("srgbClr").value())
}

func isHiddenShape(e *element) bool {
	hides := func(d declaration) bool {
		return (d.name == "visibility" || d.name == "display") && hasAny(d.value.words(), "hidden", "none")
	}
	if style := e.attribute("style"); style != "" && slices.ContainsFunc(declarationsOf(lex(style)), hides) {
		return true
	}
	return isTrue(e.child("docPr").attribute("hidden"))
}
