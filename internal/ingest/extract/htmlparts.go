package extract

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// A box is an element that has a place on the page, and its style.
type box struct {
	*html.Node
	style *style
}

func (p *page) boxesIn(parent box) (boxes []box) {
	for n := range parent.ChildNodes() {
		if s := cmp.Or(p.shownStyle(n, parent.style), p.placedStyle(n, parent.style)); s != nil {
			boxes = append(boxes, box{n, s})
		}
	}
	return boxes
}

// placedStyle is for a row, cell or item, which keeps its place even if it is struck out or transparent.
func (p *page) placedStyle(n *html.Node, parent *style) *style {
	if p.asPrevious || n.Type != html.ElementNode || !slices.Contains([]string{"tr", "td", "th", "li"}, n.Data) {
		return nil
	}
	if s := p.styleOf(n, parent); s.value("display") != "none" && !hasAny(s.values["position"], "absolute", "fixed") {
		return s
	}
	return nil
}

// hasStyledRows reports whether styles make rows and cells of all that an element holds.
func (p *page) hasStyledRows(n *html.Node, s *style) bool {
	holdsOnly := func(parent box, display string) bool {
		for n := range parent.ChildNodes() {
			if n.Type == html.TextNode && strings.TrimSpace(n.Data) != "" {
				return false
			}
		}
		return !slices.ContainsFunc(p.boxesIn(parent), func(b box) bool { return b.style.value("display") != display })
	}
	return holdsOnly(box{n, s}, "table-row") &&
		!slices.ContainsFunc(p.boxesIn(box{n, s}), func(row box) bool { return !holdsOnly(row, "table-cell") })
}

// readTable puts the head first and the foot last, wherever the source has them.
func (p *page) readTable(n *html.Node, s *style) {
	p.endParagraph()
	parts := p.boxesIn(box{n, s})
	order := map[string]int{"caption": -2, "thead": -1, "tfoot": 1}
	slices.SortStableFunc(parts, func(a, b box) int { return cmp.Compare(order[a.Data], order[b.Data]) })
	if n.Data != "table" {
		p.readRows(parts, len(parts) == 1, nil)
		return
	}
	columns := p.columnStyles(parts)
	for _, part := range parts {
		if rows := p.boxesIn(part); slices.Contains([]string{"thead", "tbody", "tfoot"}, part.Data) {
			p.readRows(rows, len(parts) == 1 && len(rows) == 1, columns)
		} else {
			p.readBox(part.Node, part.style)
		}
	}
}

// A span is a cell that reaches down into later rows.
type span struct {
	cell
	lastRow int
}

func (p *page) readRows(rows []box, isOnlyRow bool, columns []*style) {
	spans := map[int]span{} // by column
	wasCovered := p.isCovered
	defer func() { p.isCovered = wasCovered }()
	for i, row := range rows {
		if p.size > maxText {
			return
		}
		var cells []cell
		passSpans := func() {
			for s, ok := spans[len(cells)]; ok && i <= s.lastRow; s, ok = spans[len(cells)] {
				cells = append(cells, s.cell)
			}
		}
		boxes := p.boxesIn(row)
		for _, b := range boxes {
			passSpans()
			if p.isCovered = wasCovered; len(cells) < len(columns) {
				column := columns[len(cells)]
				p.isCovered, b.style = wasCovered || column.isCollapsed(), p.styleInColumn(b, column)
			}
			c := p.captureCell(func() {
				if b.style.boxShown != no {
					p.readElement(b.Node, b.style)
				}
			})
			width, height := numberIn(b.Node, "colspan", 1), cmp.Or(numberIn(b.Node, "rowspan", 1), len(rows))
			if len(boxes) == 1 && len(cells) == 0 && height == 1 {
				width = 1 // it has no neighbours to keep in their columns
			}
			for range max(1, min(width, mostColumns-len(cells))) {
				if height > 1 {
					spans[len(cells)] = span{c.repeated(), i + min(height, len(rows)) - 1}
				}
				cells, c = append(cells, c), cell{}
			}
		}
		passSpans()
		p.addRow(cells, isOnlyRow)
	}
}

// An htmlList counts the items of an ol.
type htmlList struct {
	next, step int
	format     string
}

// listFormats is by the attribute type, and by the property list-style.
var listFormats = map[string]string{
	"1": "decimal", "a": "lowerLetter", "A": "upperLetter", "i": "lowerRoman", "I": "upperRoman",
	"decimal": "decimal", "decimal-leading-zero": "decimalZero", "lower-roman": "lowerRoman", "upper-roman": "upperRoman",
	"lower-alpha": "lowerLetter", "lower-latin": "lowerLetter", "upper-alpha": "upperLetter", "upper-latin": "upperLetter",
	"none": "none", "disc": "none", "circle": "none", "square": "none",
}

// listFormat returns an unknown format for a style that it doesn't know.
func listFormat(n *html.Node, s *style, inherited string) string {
	for _, word := range s.values["list-style"] {
		if word != "inside" && word != "outside" && word != "inherit" {
			return listFormats[word]
		}
	}
	return cmp.Or(listFormats[attribute(n, "type")], inherited)
}

// newList returns nil for one with bullets.
func (p *page) newList(n *html.Node, s *style) *htmlList {
	if n.Data != "ol" {
		return nil
	}
	first, step := 1, 1
	if hasAttribute(n, "reversed") {
		first, step = len(p.boxesIn(box{n, s})), -1
	}
	return &htmlList{next: numberIn(n, "start", first), step: step, format: listFormat(n, s, "decimal")}
}

func (p *page) numberItem(n *html.Node, s *style) {
	if display := s.value("display"); p.list == nil || display != "" && display != "list-item" {
		return
	}
	number := numberIn(n, "value", p.list.next)
	p.list.next = number + p.list.step
	if label, isKnown := numeral(number, listFormat(n, s, p.list.format)); !isKnown {
		p.doubt(listNumber)
	} else if label != "" {
		p.label = strings.TrimSpace(p.label + " " + label + ".")
	}
}

// readAnswer reads a form's field as it is when the page opens.
func (p *page) readAnswer(n *html.Node, s *style) {
	p.write(" ")
	switch kind := strings.ToLower(attribute(n, "type")); {
	case n.Data == "textarea":
		p.read(n, s)
	case n.Data == "select":
		p.readText(strings.Join(chosenOptions(n), ", "), s)
	case n.Data != "input", kind == "range", kind == "color":
		p.omit(formAnswer)
	case kind == "checkbox", kind == "radio":
		p.writeIf(s.boxShown, tickBox(hasAttribute(n, "checked")))
	case !slices.Contains(strings.Fields("hidden password file submit reset button image"), kind):
		p.readText(attribute(n, "value"), s)
	}
	p.write(" ")
}

// chosenOptions returns the first option of a drop-down list that marks none, since that is the one shown.
func chosenOptions(list *html.Node) []string {
	var all, chosen []string
	for n := range list.Descendants() {
		if n.Type != html.ElementNode || n.Data != "option" {
			continue
		}
		label := attribute(n, "label")
		if label == "" && n.FirstChild != nil && n.FirstChild.Type == html.TextNode {
			label = n.FirstChild.Data
		}
		if hasAttribute(n, "selected") {
			chosen = append(chosen, label)
		} else if !hasAttribute(n, "disabled") {
			all = append(all, label)
		}
	}
	switch {
	case hasAttribute(list, "multiple"):
		return chosen
	case len(chosen) > 0:
		return chosen[len(chosen)-1:]
	case numberIn(list, "size", 1) > 1:
		return nil
	}
	return all[:min(len(all), 1)]
}
