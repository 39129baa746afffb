package extract

import "cmp"

var (
	// themeNames gives the theme's own names for the colours of text and of backgrounds.
	themeNames = map[string]string{"tx1": "dk1", "tx2": "dk2", "bg1": "lt1", "bg2": "lt2"}
	// usualTheme is for a file that has none.
	usualTheme = map[string]*colour{"dk1": &black, "lt1": &white}
)

// shapeGround is shapeShade, but also knows a colour by its name, as the older readings didn't.
func (w *wordStyles) shapeGround(e *element, around *colour) *colour {
	fill := cmp.Or(e.child("spPr", "solidFill"), e.child("spPr", "gradFill"), e.child("style", "fillRef"))
	if unfilled := new(colour); !w.knowsEffects || shapeShade(e, unfilled) == unfilled || len(fill.children()) != 1 {
		return shapeShade(e, around)
	}
	named := fill.Children[0]
	base := plainColour(fill)
	if named.name() == "schemeClr" {
		name := cmp.Or(themeNames[named.value()], named.value())
		base = cmp.Or(plainColour(w.theme.child(name)), usualTheme[name])
	}
	if base == nil {
		return shapeShade(e, around)
	}
	const whole = 100_000
	share := func(name string, usual int) float64 { return float64(named.child(name).number(usual)) / whole }
	// This is near enough to Word's "lighter" and "darker" to tell a bar from a tint.
	vary := func(c float64) float64 {
		return 1 - (1-min(1, c*share("lumMod", whole)*share("shade", whole)+share("lumOff", 0)))*share("tint", whole)
	}
	return (&colour{R: vary(base.R), G: vary(base.G), B: vary(base.B), A: share("alpha", whole)}).over(around)
}

// plainColour returns the colour that an element holds, unless that is a theme's.
func plainColour(e *element) *colour {
	return cmp.Or(hexColour(e.child("srgbClr").value()), hexColour(e.child("sysClr").attribute("lastClr")), colourOf(e.child("prstClr").value()))
}
