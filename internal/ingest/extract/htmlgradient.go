package extract

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

// Nothing is laid out, so any part of a gradient may lie behind any letter.

// A stop is a gradient's colour between two places, which are in pixels of one line of text, or NaN.
type stop struct {
	colour
	from, to float64
}

// webkitStop is how -webkit-gradient wraps a colour.
var webkitStop = regexp.MustCompile(`^(from|to|color-stop)\(`)

// stopsOf joins neighbours of one colour.
func (s *style) stopsOf(gradient string) (stops []stop) {
	for _, item := range lex(gradient)[0].inner.list() {
		words := item.words()
		if len(words) == 1 && webkitStop.MatchString(words[0]) {
			words = slices.DeleteFunc(item[0].inner.words(), isLength)
		}
		colours := s.coloursIn(words)
		if len(colours) == 0 {
			continue
		}
		next := stop{colours[0], math.NaN(), math.NaN()}
		if places := slices.DeleteFunc(words, func(word string) bool { return !isLength(word) }); len(places) > 0 {
			next.from, next.to = s.besideFont(places[0]), s.besideFont(places[len(places)-1])
		}
		if last := len(stops) - 1; last >= 0 && stops[last].colour == next.colour {
			stops[last].to = next.to
		} else {
			stops = append(stops, next)
		}
	}
	return stops
}

func isGradient(word string) bool { return strings.Contains(word, "gradient(") }

// isTiled reports whether a background's layer repeats in both directions.
func (s *style) isTiled(layer []string) bool {
	return !hasAny(slices.Concat(layer, s.values["background-repeat"]), "no-repeat", "repeat-x", "repeat-y")
}

// isFilledByPicture tells a ground from what may be only an icon.
func (s *style) isFilledByPicture() bool {
	words := s.values["background-image"]
	return slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, "url(") }) &&
		(s.isTiled(words) || hasAny(slices.Concat(words, s.values["background-size"]), "cover"))
}

// paintGradients notes what an element's gradients put behind its text, over what those around it have.
func (s *style) paintGradients() {
	const mostShades = 256
	if fill := colourOf(s.value("background-color")); s.isFilledByPicture() || fill != nil && fill.A >= 0.5 {
		s.shades, s.isStreaked = nil, false
	}
	s.gradientFill = nil
	if !slices.ContainsFunc(s.values["background-image"], isGradient) {
		return
	}
	inherited := len(s.shades)
	for _, layer := range lex(strings.Join(s.values["background-image"], " ")).list() {
		words := layer.words()
		i := slices.IndexFunc(words, isGradient)
		if i < 0 {
			continue
		}
		if isLine, isAtEdge := s.placeOfLayer(words); isLine {
			s.isStreaked = s.isStreaked || !isAtEdge
			continue
		}
		stops := s.stopsOf(words[i])
		s.shades = slices.Clip(s.shades)
		for j, at := range stops {
			if !at.isClear() && len(s.shades) < mostShades && !s.isBorder(stops, j) {
				s.shades = append(s.shades, at.colour)
			}
		}
		s.isStreaked = s.isStreaked || s.hasStreak(stops) || len(s.shades) == mostShades
		if len(stops) > 0 && !slices.ContainsFunc(stops, stop.isClear) {
			s.gradientFill, s.shades = &stops[0].colour, s.shades[inherited:]
			return // all else lies behind it
		}
	}
}

func (s stop) isClear() bool { return s.A < 0.9 }

// lineEdge is the share of a line's height, at its top and at its bottom, that has no letters.
const lineEdge = 0.2

// isBorder reports whether a colour is only at a gradient's very start or end.
func (s *style) isBorder(stops []stop, i int) bool {
	if i == 0 {
		return len(stops) > 1 && stops[1].from/s.fontSize < lineEdge
	}
	start := stops[i-1].to / s.fontSize
	return 1-lineEdge < start && start <= 1
}

// placeOfLayer tells an underline or a border from a line through the text, and both from a ground.
func (s *style) placeOfLayer(words []string) (isLine, isAtEdge bool) {
	place := slices.DeleteFunc(slices.Clone(words), func(word string) bool {
		return !isLength(word) && !slices.Contains([]string{"/", "left", "right", "top", "bottom", "center", "auto"}, word)
	})
	var size []string
	if slash := slices.Index(place, "/"); slash >= 0 {
		place, size = place[:slash], place[slash+1:]
	}
	if own := s.values["background-size"]; own != nil {
		size = own
	}
	if own := s.values["background-position"]; own != nil {
		place = own
	}
	if len(size) > 0 && isLength(size[0]) && s.besideFont(size[0]) == 0 { // it grows under the pointer
		return true, true
	}
	isLine = len(size) > 1 && isLength(size[1]) && s.besideFont(size[1]) < s.fontSize*thickestStrike
	if isLine && s.isTiled(words) {
		return false, false
	}
	if len(place) > 1 && isLength(place[1]) {
		share := s.besideFont(place[1]) / s.fontSize
		isBelow := share >= 1 && !strings.HasSuffix(place[1], "%") && slices.Contains(words, "no-repeat")
		return isLine || isBelow, share < lineEdge || share > 1-lineEdge
	}
	return isLine, len(place) == 0 || hasAny(place, "top", "bottom")
}

// hasStreak reports whether a narrow band stands out from one colour on both its sides.
func (s *style) hasStreak(stops []stop) bool {
	for i := 1; i+1 < len(stops); i++ {
		before, band, after := stops[i-1], stops[i], stops[i+1]
		around := before.over(&white)
		if after.from-before.to <= s.fontSize*thickestStrike && band.A >= 0.5 &&
			(before.A == 0 || standsOut(&band.colour, around) == yes) && standsOut(after.over(&white), around) != yes {
			return true
		}
	}
	return false
}

// isLostInGradient reports whether a gradient may strike the text out, or has its colour somewhere.
func (s *style) isLostInGradient() bool {
	return s.isStreaked || slices.ContainsFunc(s.shades, func(shade colour) bool {
		return standsOut(s.ink, &shade) != yes || areDark(s.ink, &shade)
	})
}
