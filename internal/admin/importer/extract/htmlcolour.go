package extract

import "github.com/mazznoer/csscolorparser"

// pickScheme follows color-scheme, for a reader who prefers light.
func (s *style) pickScheme(words []string) {
	if hasAny(words, "light", "dark", "normal", "initial") {
		s.picksDark = hasAny(words, "dark") && !hasAny(words, "light")
	}
}

// workOutColours puts plain colours for color-mix() and light-dark() among the words of a value.
func (s *style) workOutColours(property string, value tokens, words []string) {
	if s.picksDark { // they would be compared with the light scheme's default ink and ground
		return
	}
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
	case name == "light-dark(" && len(args) == 2:
		return s.workOut(property, args[0])
	case name == "color-mix(" && len(args) == 3:
		return s.mix(property, args[1], args[2])
	case name == "currentcolor" && property == "color":
		return s.parent.ink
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
