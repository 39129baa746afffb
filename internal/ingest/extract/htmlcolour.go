package extract

import (
	"strings"

	"github.com/mazznoer/csscolorparser"
	"golang.org/x/net/html"
)

// These are the default ink and ground of the dark scheme.
var paleInk, darkGround = white, colour{R: 0.07, G: 0.07, B: 0.07, A: 1}

// schemeOf returns the words of the meta tag that names a page's colour scheme.
func schemeOf(root *html.Node) []string {
	for n := range root.Descendants() {
		if n.Type == html.ElementNode && n.Data == "meta" && strings.EqualFold(attribute(n, "name"), "color-scheme") && !isInert(n) {
			return lex(attribute(n, "content")).words()
		}
	}
	return nil
}

// pickScheme follows color-scheme, for a reader who prefers light. The colours that nothing has set go with the scheme.
func (s *style) pickScheme(words []string) {
	if !hasAny(words, "light", "dark", "normal", "initial") {
		return
	}
	ink, ground := &black, &white
	if s.picksDark = hasAny(words, "dark") && !hasAny(words, "light"); s.picksDark {
		ink, ground = &paleInk, &darkGround
	}
	if s.ink == &black || s.ink == &paleInk {
		s.ink = ink
	}
	if s.paper == &white || s.paper == &darkGround {
		s.paper = ground
	}
}

// workOutColours puts plain colours for color-mix() and light-dark() among the words of a value.
func (s *style) workOutColours(property string, value tokens, words []string) {
	i := 0
	for _, t := range value {
		if t.isSpace() {
			continue
		}
		if t.name() == "color-mix(" || t.name() == "light-dark(" {
			if c := s.workOut(property, tokens{t}); c != nil {
				words[i] = csscolorparser.Color(*c).HexString()
			}
		}
		i++
	}
}

func (s *style) workOut(property string, value tokens) *colour {
	if len(value) != 1 {
		return nil
	}
	switch name, args := value[0].name(), value[0].inner.list(); {
	case name == "light-dark(" && len(args) == 2 && s.picksDark:
		return s.workOut(property, args[1])
	case name == "light-dark(" && len(args) == 2:
		return s.workOut(property, args[0])
	case name == "color-mix(" && len(args) == 3:
		return s.mix(property, args[1], args[2])
	case name == "currentcolor" && property == "color":
		return s.ink // still the inherited one
	}
	return colourOf(withPlainColours(property, value.words())[0])
}

// mix works in sRGB whatever space is named, which is near enough to tell a bar from a tint.
func (s *style) mix(property string, first, second tokens) *colour {
	a, p := s.ingredient(property, first)
	b, q := s.ingredient(property, second)
	switch {
	case a == nil || b == nil || p == 0 && q == 0:
		return nil
	case p < 0 && q < 0:
		p, q = 0.5, 0.5
	case p < 0:
		p = 1 - q
	case q < 0:
		q = 1 - p
	}
	alpha := p*a.A + q*b.A
	if alpha == 0 {
		return &colour{}
	}
	blend := func(x, y float64) float64 { return (x*p*a.A + y*q*b.A) / alpha }
	return &colour{R: blend(a.R, b.R), G: blend(a.G, b.G), B: blend(a.B, b.B), A: alpha / max(p+q, 1)}
}

// ingredient returns a share below 0 if none is given.
func (s *style) ingredient(property string, value tokens) (_ *colour, share float64) {
	var rest tokens
	share = -1
	for _, t := range value {
		if n, unit, _ := number(t.text); unit == "%" && n >= 0 && n <= 100 {
			share = n / 100
		} else if !t.isSpace() {
			rest = append(rest, t)
		}
	}
	return s.workOut(property, rest), share
}
