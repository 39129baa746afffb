package extract

import (
	"regexp"
	"slices"
	"strings"
)

var noBrightness = regexp.MustCompile(`^brightness\(\s*` + nearZero + `\s*\)`)

// repaint gives an element the plain ground that it has by other means than a background's colour.
func (s *style) repaint() {
	background := s.values["background-image"]
	gradient := slices.IndexFunc(background, isGradient)
	// One with a size, a place or other layers is mostly an underline or a border.
	isPartial := s.value("background-size") != "" || hasAny(background, "/", ",") || slices.ContainsFunc(background, isLength)
	switch {
	case slices.Contains(background, "currentcolor") && s.value("background-color") == "":
		s.paper = s.ink
	case gradient >= 0 && !isPartial:
		if stops := s.coloursIn(lex(background[gradient])[0].inner.words()); len(slices.Compact(stops)) == 1 && stops[0].A == 1 {
			s.paper = &stops[0]
		}
	}
	if shadow := s.values["box-shadow"]; slices.Contains(shadow, "inset") && !slices.Contains(shadow, ",") {
		lengths := slices.DeleteFunc(slices.Clone(shadow), func(word string) bool { return !isLength(word) })
		if colours := s.coloursIn(shadow); len(lengths) == 4 && len(colours) > 0 {
			padding, _ := pixels(s.value("padding-top"))
			if spread, _ := pixels(lengths[3]); 2*(spread-padding) >= s.fontSize {
				s.paper = colours[0].over(s.paper)
			}
		}
	}
	if s.value("background-color") != "" && slices.ContainsFunc(s.values["filter"], noBrightness.MatchString) {
		s.boxShown = min(s.boxShown, maybe)
	}
}

// paintUnderline takes an underline for the ground if it is thick, and is raised behind the letters.
func (s *style) paintUnderline() {
	if offset := s.value("text-underline-offset"); offset != "" && offset != "inherit" {
		s.underlineOffset = s.besideFont(offset)
	}
	line := slices.Concat(s.values["text-decoration"], s.values["text-decoration-thickness"], s.values["text-decoration-color"])
	if !slices.Contains(line, "underline") || -s.underlineOffset <= s.fontSize/2 {
		return
	}
	paint, thickness := s.ink, 0.0
	for _, word := range line {
		if isLength(word) {
			thickness = s.besideFont(word)
		} else if c := colourOf(word); c != nil || strings.Contains(word, "(") {
			paint = c
		}
	}
	if thickness > s.fontSize/2 {
		s.paper = paint.over(s.paper)
	}
}

// besideFont gives a length in pixels, which may be a share of the element's font size.
func (s *style) besideFont(length string) float64 {
	switch n, unit, _ := number(length); unit {
	case "em":
		return n * s.fontSize
	case "%":
		return n * s.fontSize / 100
	}
	n, _ := pixels(length)
	return n
}

func isLength(word string) bool {
	_, _, is := number(word)
	return is
}

// withShadowsColour gives the text's colour to a shadow that names none. A function or an unknown variable may name one.
func withShadowsColour(d declaration, words []string, isResolved bool) []string {
	if d.name != "box-shadow" {
		return words
	}
	mayBeColour := func(word string) bool { return word != "inset" && !isLength(word) }
	if !strings.Contains(d.value.String(), "(") || isResolved && !slices.ContainsFunc(words, mayBeColour) {
		return append(words, "currentcolor")
	}
	return words
}

func (s *style) coloursIn(words []string) (colours []colour) {
	for _, word := range words {
		c := colourOf(word)
		if word == "currentcolor" {
			c = s.ink
		}
		if c != nil {
			colours = append(colours, *c)
		}
	}
	return colours
}
