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
	// A gradient that is given a size is mostly an underline.
	fills := s.value("background-size") == "" && !slices.Contains(background, "/")
	for _, word := range background {
		switch {
		case word == "currentcolor" && s.value("background-color") == "":
			s.paper = s.ink
		case fills && strings.Contains(word, "gradient("):
			if stops := s.coloursIn(lex(word)[0].inner.words()); len(slices.Compact(stops)) == 1 && stops[0].A == 1 {
				s.paper = &stops[0]
			}
		}
	}
	if shadow := s.values["box-shadow"]; slices.Contains(shadow, "inset") && !slices.Contains(shadow, ",") {
		lengths := slices.DeleteFunc(slices.Clone(shadow), func(word string) bool { _, _, is := number(word); return !is })
		if colours := s.coloursIn(slices.Concat(shadow, []string{"currentcolor"})); len(lengths) == 4 && len(colours) > 0 {
			if spread, _ := pixels(lengths[3]); 2*spread >= s.fontSize {
				s.paper = colours[0].over(s.paper)
			}
		}
	}
	if s.value("background-color") != "" && slices.ContainsFunc(s.values["filter"], noBrightness.MatchString) {
		s.boxShown = min(s.boxShown, maybe)
	}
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
