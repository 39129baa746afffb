package extract

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

func (c *colour) isDark() bool { return c != nil && max(c.R, c.G, c.B) < 0.2 }

func (c *colour) isPale() bool { return min(c.R, c.G, c.B) > 0.7 }

func (s *style) isPositioned() bool {
	return hasAny(s.values["position"], "absolute", "relative", "fixed", "sticky")
}

// thickestLine is in pixels.
const thickestLine = 8

// fill returns the colour of a box's own background, or one of them.
func (s *style) fill() *colour {
	if cmp.Or(s.value("background-color"), s.value("background-image")) == "currentcolor" {
		return s.ink
	}
	return cmp.Or(s.gradientFill, colourOf(s.value("background-color")))
}

func (s *style) isOpaqueInFront(fill *colour) bool {
	return hasAny(s.values["position"], "absolute", "fixed") && !strings.HasPrefix(s.value("z-index"), "-") && s.isOpaque(fill)
}

func (s *style) isOpaque(fill *colour) bool {
	if s.invisible || s.boxShown == no {
		return false
	}
	opacity, _, isSet := number(s.value("opacity"))
	return fill != nil && fill.A >= 1 && (!isSet || opacity >= 1)
}

// isCover reports whether a box is opaque, and lies over what stands beside it. Nothing is laid out, so that is known
// only of one that fills its parent, and suspected of a dark one that is more than a line, a dot or a check box.
func (s *style) isCover() bool {
	const widestDot = 16 // pixels
	fill := colourOf(s.value("background-color"))
	if !s.isOpaqueInFront(fill) {
		return false
	}
	isZero := func(word string) bool { n, _, ok := number(word); return ok && n <= 0 }
	spans := func(size, from, to string) bool {
		return s.value(size) == "100%" || isZero(s.value(from)) && (isZero(s.value(to)) || len(s.values["inset"]) == 1)
	}
	exceeds := func(least float64, size, from, to string) bool {
		length, ok := pixels(s.value(size))
		return ok && length > least || spans(size, from, to)
	}
	return spans("width", "left", "right") && spans("height", "top", "bottom") ||
		fill.isDark() && exceeds(widestDot, "width", "left", "right") && exceeds(thickestLine, "height", "top", "bottom")
}

// isBar reports whether a box is plain, and either just fills its parent or has room for some words.
// It asks more than isCover, since icons and effects have such colours too.
func (s *style) isBar() bool {
	const widestIcon, lowest = 32, 0.7 // pixels, and ems
	isSet := func(name string) bool { return !slices.Contains([]string{"", "none", "normal", "auto"}, s.value(name)) }
	if s.value("position") != "absolute" || !s.isOpaqueInFront(s.fill()) ||
		slices.ContainsFunc(strings.Fields("transform translate scale clip-path mask mask-image mix-blend-mode"), isSet) {
		return false
	}
	isAtEdge := func(side string) bool {
		distance, ok := pixels(cmp.Or(s.value(side), s.value("inset-"+side)))
		return ok && math.Abs(distance) <= s.fontSize/4
	}
	fills := func(size, from, to string) bool {
		if isSet(size) {
			return s.value(size) == "100%" && (isAtEdge(from) || !isSet(from) && (isAtEdge(to) || !isSet(to)))
		}
		return isAtEdge(from) && isAtEdge(to)
	}
	isWide, isTall, ems := fills("width", "left", "right"), fills("height", "top", "bottom"), s.length("height")/s.fontSize
	isCapped := func(name string, least float64) bool { return 0 < s.length(name) && s.length(name) < least }
	if isCapped("max-width", lowest*s.fontSize) || isCapped("max-height", lowest*s.fontSize) {
		return false
	}
	return (isWide || s.length("width") > widestIcon && !s.isBadge()) && (isTall || lowest <= ems)
}

// isBadge reports whether a box is placed beside its parent's text. One with a label is taken to be, unless it is placed
// from the left and the text makes no room for it.
func (s *style) isBadge() bool {
	left, right := s.value("left"), cmp.Or(s.value("right"), s.value("inset-right"))
	before, after := s.parent.sides("padding")
	hasLabel := strings.ContainsFunc(unescaped(s.value("content")), isOfLabel)
	isOutside := func(side string) bool {
		n, unit, _ := number(side)
		return unit == "%" && n >= 100
	}
	if _, isPlaced := pixels(left); isPlaced {
		makesRoom := before+s.parent.length("text-indent") >= s.length("left")+s.length("width")/2
		return isOutside(left) || s.endsBy(before, "left", "width") || hasLabel && makesRoom
	}
	distance, isPlaced := pixels(right)
	return isOutside(left) || isOutside(right) || isPlaced && distance+s.length("width") <= after ||
		hasLabel && (left+right != "" || math.Abs(s.length("margin-left")) >= s.length("width")/2)
}

// isOfLabel is true of letters, digits, arrows and dingbats, but not of blocks or asterisks, which stand for withheld text.
func isOfLabel(r rune) bool {
	return isAlphanumeric(r) || '\u2190' <= r && r <= '\u21ff' || '\u2600' <= r && r <= '\u27bf'
}

// isBarOver is false if anything that the parent holds may be lifted above the box, which is then a backdrop.
func (p *page) isBarOver(bar *style, parent *html.Node, comesFirst bool) bool {
	var lifts func(*html.Node, *style) bool
	lifts = func(outer *html.Node, s *style) bool {
		return slices.ContainsFunc(p.boxesIn(box{outer, s}), func(b box) bool {
			isIsolated := comesFirst && bar.value("z-index") == "" && b.style.value("isolation") == "isolate"
			return p.cascade.step() && !isBlank(b.Node) &&
				(isIsolated || b.style.isPositioned() || b.style.value("z-index") != "" || lifts(b.Node, b.style))
		})
	}
	return bar.parent.isPositioned() && bar.isBar() && !lifts(parent, bar.parent)
}

func (s *style) isDarkCover() bool {
	return s.isCover() && colourOf(s.value("background-color")).isDark()
}

// length is 0 for one that isn't known without a layout.
func (s *style) length(name string) float64 {
	if length, ok := pixels(s.value(name)); ok && !strings.HasSuffix(s.value(name), "%") {
		return length
	}
	return 0
}

// endsBy reports whether a box surely ends within some distance of a side.
func (s *style) endsBy(distance float64, side, size string) bool {
	_, isPlaced := pixels(s.value(side))
	return isPlaced && !strings.HasSuffix(s.value(side), "%") && s.length(size) > 0 &&
		s.length(side)+s.length("margin-"+side)+s.length(size) <= distance
}

// coverOf returns the box that an element is, or is only a wrapper for, if that may cover the element's siblings.
func (p *page) coverOf(n *html.Node, s *style) *style {
	isWrapped := false
	for ; !s.isPositioned(); isWrapped = true {
		if n = onlyChild(n); n == nil {
			return nil
		}
		s = p.styleOf(n, s)
	}
	// What is fixed at the window's edge, or holds anything, is a bar or a dialog, from under which text can be moved.
	if s.value("position") == "fixed" {
		if n.FirstChild == nil && s.length("top") > 0 && s.length("width") > 0 && s.isDarkCover() {
			return s
		}
	} else if s.isDarkCover() || !isWrapped && (s.isCover() || isBlank(n) && p.isBarOver(s, n.Parent, isFirst(n))) {
		return s
	}
	return nil
}

// eachFarCover visits the dark, empty boxes within an element that are placed by something outside it.
func (p *page) eachFarCover(n *html.Node, s *style, visit func(*style)) {
	if s.isPositioned() {
		isPlaced := func(side string) bool { return s.value(side) != "" && s.value(side) != "auto" }
		if s.value("position") == "absolute" && isBlank(n) && (isPlaced("top") || isPlaced("bottom")) && s.isDarkCover() {
			visit(s)
		}
		return
	}
	for child := range n.ChildNodes() {
		if child.Type == html.ElementNode {
			p.eachFarCover(child, p.styleOf(child, s), visit)
		}
	}
}

func isBlank(parent *html.Node) bool {
	n := parent.FirstChild
	return n == nil || n.NextSibling == nil && n.Type == html.TextNode && strings.TrimSpace(n.Data) == ""
}

func isFirst(n *html.Node) bool {
	before := n.PrevSibling
	return before == nil || before.PrevSibling == nil && strings.TrimSpace(before.Data) == ""
}

// onlyChild returns nil unless an element holds one other, and no text.
func onlyChild(parent *html.Node) (only *html.Node) {
	for n := range parent.ChildNodes() {
		if n.Type == html.ElementNode && only == nil {
			only = n
		} else if n.Type != html.CommentNode && strings.TrimSpace(n.Data) != "" {
			return nil
		}
	}
	return only
}

// generatedCover returns an element's ::before or ::after, if that may cover what it holds.
func (p *page) generatedCover(n *html.Node, s *style, isAfter bool) *style {
	matches := p.cascade.generatedMatches(n, isAfter)
	if !slices.ContainsFunc(matches, func(m match) bool { return m.name == "content" }) {
		return nil
	}
	own := p.cascade.compute(matches, nil, s)
	if own.value("content") != "none" && own.value("position") == "absolute" && (own.isDarkCover() || p.isBarOver(own, n, !isAfter)) {
		return own
	}
	return nil
}

// coveredIn returns those of an element's children that a box among them, or placed by the element, may cover.
func (p *page) coveredIn(parent *html.Node, s *style) map[*html.Node]bool {
	const mostCovers = 64 // any more are taken to cover everything
	if p.asPrevious {
		return nil
	}
	type cover struct {
		*style
		// place is how many children come before it.
		place int
	}
	var covers []cover
	var children []*style
	add := func(own *style) {
		if own != nil {
			covers = append(covers, cover{own, len(children)})
		}
	}
	add(p.generatedCover(parent, s, false))
	for n := range parent.ChildNodes() {
		child := &style{}
		if n.Type == html.ElementNode {
			child = p.styleOf(n, s)
			if near := p.coverOf(n, child); near != nil {
				add(near)
			} else if s.isPositioned() || parent.Data == "body" {
				p.eachFarCover(n, child, add)
			}
		}
		children = append(children, child)
	}
	stacked := p.cascade.stackedIn(s, children)
	if add(p.generatedCover(parent, s, true)); covers == nil && len(stacked) == 0 {
		return nil
	}
	// These are the least distances of a child's text from the top and the left of what a box is placed by.
	covered, top, i := map[*html.Node]bool{}, s.length("padding-top"), 0
	for n := range parent.ChildNodes() {
		own := children[i]
		left := s.length("padding-left") + own.length("margin-left") + own.length("padding-left")
		if !own.isPositioned() && own.boxShown != no && slices.Contains(slices.Concat(blockElements, headingElements), n.Data) {
			if top = max(top, own.length("padding-top")); !s.isPositioned() { // else the margin may lie outside the parent
				top = max(top, own.length("margin-top"))
			}
		}
		covered[n] = stacked[i] || len(covers) > mostCovers || slices.ContainsFunc(covers, func(c cover) bool {
			if own.isPositioned() {
				return i < c.place
			}
			return !c.endsBy(left, "left", "width") && !c.endsBy(top, "top", "height")
		})
		i++
	}
	return covered
}
