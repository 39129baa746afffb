package extract

import (
	"slices"
	"strings"
)

// hasUnknownEffect reports whether a property that can hide an element has a value whose effect isn't known.
func (s *style) hasUnknownEffect() bool {
	isFunction := func(word string) bool { return strings.Contains(word, "(") }
	for name, words := range s.values {
		var isUnknown bool
		switch first := s.value(name); name {
		case "mask-image":
			isUnknown = slices.ContainsFunc(words, isFunction) && !s.hasOpaqueMask()
		case "mask", "font-size", "scale", "translate", "text-indent", "margin-left", "margin-top":
			isUnknown = slices.ContainsFunc(words, isFunction)
		case "opacity":
			isUnknown = isFunction(first) || strings.HasPrefix(first, "-")
		case "left", "right", "top":
			isUnknown = s.isPositioned() && isFunction(first)
		case "width", "height", "max-width", "max-height":
			isUnknown = s.cutsOverflow() && isFunction(first)
		case "transform", "filter", "clip":
			isUnknown = slices.ContainsFunc(words, func(word string) bool {
				function, args, _ := strings.Cut(word, "(")
				return function == "url" || isFunction(args) && !slices.Contains([]string{"rotate", "hue-rotate", "drop-shadow"}, function)
			})
		case "clip-path":
			isUnknown = slices.ContainsFunc(words, func(word string) bool { return isFunction(word) && !onlyTrimsEdges(lex(word)[0]) })
		}
		if isUnknown {
			return true
		}
	}
	return false
}

// hasOpaqueMask is true of a gradient that is nowhere clear, with which pages make Safari round a box's corners.
func (s *style) hasOpaqueMask() bool {
	mask := s.values["mask-image"]
	if len(mask) != 1 || !isGradient(mask[0]) || s.value("mask-mode")+s.value("mask-size")+s.value("mask-position") != "" {
		return false
	}
	return !slices.ContainsFunc(lex(mask[0])[0].inner.list(), func(stop tokens) bool {
		colours := s.coloursIn(stop.words())
		return len(colours) != 1 || colours[0].A < 1
	})
}

// onlyTrimsEdges is true of the shapes with which pages round a box's corners, or slant its sides.
func onlyTrimsEdges(shape token) bool {
	const edge = windowWidth / 5 // which is 20%
	switch shape.name() {
	case "inset(":
		insets, _, _ := strings.Cut(shape.inner.String(), "round")
		return !slices.ContainsFunc(strings.Fields(insets), func(word string) bool { n, ok := pixels(word); return !ok || n > thickestLine })
	case "polygon(":
		corners := map[[2]bool]bool{}
		for _, point := range shape.inner.list() {
			if at := point.words(); len(at) == 2 {
				x, hasX := pixels(at[0])
				y, hasY := pixels(at[1])
				if hasX && hasY && min(x, windowWidth-x) <= edge && min(y, windowWidth-y) <= edge {
					corners[[2]bool{x <= edge, y <= edge}] = true
				}
			}
		}
		return len(corners) == 4
	}
	return false
}
