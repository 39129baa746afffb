package extract

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/mazznoer/csscolorparser"
)

// leastFontSize is that of the smallest text that can be read, in pixels. It is 3 points.
const leastFontSize = 4

// A colour is nil where it isn't known, as under a picture.
type colour csscolorparser.Color

var black, white = colour{A: 1}, colour{R: 1, G: 1, B: 1, A: 1}

func colourOf(text string) *colour {
	if _, _, isNumber := number(text); text == "" || isNumber {
		return nil
	}
	parsed, err := csscolorparser.Parse(text)
	if err != nil {
		return nil
	}
	return new(colour(parsed))
}

// over paints a colour, if there is one, on another.
func (c *colour) over(under *colour) *colour {
	switch {
	case c == nil:
		return under
	case c.A == 1:
		return c
	case under == nil:
		return nil
	}
	mix := func(top, bottom float64) float64 { return top*c.A + bottom*(1-c.A) }
	return &colour{R: mix(c.R, under.R), G: mix(c.G, under.G), B: mix(c.B, under.B), A: 1}
}

// standsOut never says no, since a shape that lies between the two may give the contrast.
func standsOut(ink, paper *colour) truth {
	if ink == nil || paper == nil {
		return max(maybe, truthOf(ink == nil || ink.A > 0))
	}
	ink = ink.over(paper)
	contrast := max(math.Abs(ink.R-paper.R), math.Abs(ink.G-paper.G), math.Abs(ink.B-paper.B))
	return max(maybe, truthOf(255*contrast >= leastContrast))
}

// brightestDark is out of 255. Body text is often a grey below it, which a black highlighter is meant to hide.
const brightestDark = 80

func areDark(ink, paper *colour) bool {
	return ink != nil && paper != nil && 255*max(ink.R, ink.G, ink.B, paper.R, paper.G, paper.B) < brightestDark
}

// textShown is about an element's own text. Its children may differ.
func (s *style) textShown() truth {
	switch {
	case s.invisible || s.fontSize == 0:
		return no
	case s.fontSize < leastFontSize || s.isInkUnsure || s.isMasked:
		return min(s.boxShown, maybe)
	}
	return min(s.boxShown, standsOut(s.ink, s.paper))
}

const nearZero = `(0*\.?0+[a-z%]*|0?\.0[0-4]\d*)`

// hidingValues matches the words of a value that hides its element, joined by commas and without spaces.
var hidingValues = map[string]*regexp.Regexp{
	"display":            regexp.MustCompile(`^none$`),
	"content-visibility": regexp.MustCompile(`^hidden$`),
	"text-decoration":    regexp.MustCompile(`line-through`),
	"opacity":            regexp.MustCompile(`^` + nearZero + `$`),
	"filter":             regexp.MustCompile(`opacity\(` + nearZero + `\)`),
	"scale":              regexp.MustCompile(`(^|,)` + nearZero + `(,|$)`),
	"transform":          regexp.MustCompile(`scale(x|y|3d)?\(([^,)]*,)?` + nearZero + `[,)]|rotate[xy]\(-?90deg`),
	"clip":               regexp.MustCompile(`^rect\(([01](px)?,?){4}\)`),
	"clip-path":          regexp.MustCompile(`^inset\(([5-9]\d%|.*100%)|^circle\(0[a-z%]*\)|^polygon\((0(px|%)?,?)+\)`),
	"mso-hide":           regexp.MustCompile(`^(all|screen)$`),
	"mso-element":        regexp.MustCompile(`^comment(-list)?$`),
	"mso-style-name":     regexp.MustCompile(`^["']?del`),
}

var farShift = regexp.MustCompile(`(^|translate[a-z3]*\(|,)-?\d{3,}(\.\d+)?(%|v[wh]|r?em|\dpx)|-999`)

func (s *style) showsBox() truth {
	shown := min(s.isInWindow(), s.hasRoom("width"), s.hasRoom("height"))
	for name, words := range s.values {
		pattern, isShift := hidingValues[name], name == "transform" || name == "translate"
		if pattern == nil && !isShift {
			continue
		}
		value := strings.ReplaceAll(strings.Join(words, ","), " ", "")
		if pattern != nil && pattern.MatchString(value) {
			return no
		}
		if isShift && farShift.MatchString(value) {
			shown = min(shown, maybe)
		}
	}
	return shown
}

// isInWindow can't tell where a box lands that is moved only some way, since nothing is laid out.
func (s *style) isInWindow() truth {
	const someWay, farAway = -100, -999
	sides, shown := []string{"text-indent", "margin-left", "margin-top"}, yes
	if hasAny(s.values["position"], "absolute", "fixed", "relative") {
		sides = append(sides, "left", "right", "top")
	}
	for _, side := range sides {
		switch shift, _ := pixels(s.value(side)); {
		case shift <= farAway && !strings.HasSuffix(s.value(side), "%"):
			return no
		case shift <= someWay, shift > windowWidth && (side == "left" || side == "right"):
			shown = maybe
		}
	}
	return shown
}

func (s *style) cutsOverflow() bool {
	return hasAny(slices.Concat(s.values["overflow-x"], s.values["overflow-y"]), "hidden", "clip", "auto", "scroll")
}

// hasRoom is about a box that has no width, or no height, and cuts off what overflows it.
func (s *style) hasRoom(axis string) truth {
	isFlat := func(name string) bool {
		size, ok := pixels(s.value(name))
		return ok && size <= 1
	}
	if !s.cutsOverflow() || !slices.ContainsFunc([]string{axis, "max-" + axis}, isFlat) {
		return yes
	}
	// A least size, or a flexible layout, may give it room all the same.
	return min(maybe, truthOf(!isFlat("max-"+axis) || s.value("min-"+axis) != ""))
}
