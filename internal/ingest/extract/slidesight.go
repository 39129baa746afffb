package extract

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A shape takes its place, and a run its looks, from the nearest that says: itself, its shape, the same placeholder in the slide's
// layout, that in the master, and the master's or the presentation's styles.

// templatesOf returns a slide's layout and master, either of which may be nil. read has those that have been parsed.
func (f *wordFile) templatesOf(slide string, read map[string]*element) (layout, master *element) {
	part := func(name string) *element {
		if _, isRead := read[name]; !isRead {
			read[name] = f.optionalPart(name)
		}
		return read[name]
	}
	name := f.related(slide)["slideLayout"]
	if name == "" {
		return nil, nil
	}
	return part(name), part(f.related(name)["slideMaster"])
}

func placeholderOf(shape *element) *element { return shape.Children[0].child("nvPr", "ph") }

func isTitle(role string) bool { return role == "title" || role == "ctrTitle" }

// masterRole returns the type of the master's placeholder that one of another type inherits from.
func masterRole(placeholder *element) string {
	switch role := placeholder.attribute("type"); {
	case isTitle(role):
		return "title"
	case slices.Contains([]string{"sldNum", "dt", "ftr", "hdr"}, role):
		return role
	}
	return "body"
}

// modelsOf returns a shape, and then the placeholders that it inherits from.
func (r *slideReader) modelsOf(shape *element) []*element {
	models, own := []*element{shape}, placeholderOf(shape)
	if own == nil {
		return models
	}
	add := func(template *element, fits func(placeholder *element) bool) bool {
		for _, model := range template.child("cSld", "spTree").children() {
			if len(model.Children) > 0 && placeholderOf(model) != nil && fits(placeholderOf(model)) {
				models = append(models, model)
				return true
			}
		}
		return false
	}
	hasIndex := func(other *element) bool {
		return cmp.Or(other.attribute("idx"), "0") == cmp.Or(own.attribute("idx"), "0") && (own.attribute("idx") != "" || masterRole(other) == masterRole(own))
	}
	hasRole := func(other *element) bool { return masterRole(other) == masterRole(own) }
	if !add(r.layout, hasIndex) {
		add(r.layout, hasRole)
	}
	add(r.master, hasRole)
	return models
}

func placeOf(shape *element) *element {
	return cmp.Or(shape.child("spPr", "xfrm"), shape.child("grpSpPr", "xfrm"), shape.child("xfrm"))
}

// An outline is a rectangle, by its corner and its size in each direction.
type outline struct{ start, size [2]float64 }

func outlineOf(corner, size *element) (f outline, isKnown bool) {
	var errs [4]error
	f.start[0], errs[0] = strconv.ParseFloat(corner.attribute("x"), 64)
	f.start[1], errs[1] = strconv.ParseFloat(corner.attribute("y"), 64)
	f.size[0], errs[2] = strconv.ParseFloat(size.attribute("cx"), 64)
	f.size[1], errs[3] = strconv.ParseFloat(size.attribute("cy"), 64)
	return f, errors.Join(errs[:]...) == nil
}

// turned returns the bounds of an outline once a place has flipped and rotated it about the middle of another.
func (f outline) turned(place *element, about outline) outline {
	const unitsPerDegree = 60000
	angle, _ := strconv.ParseFloat(place.attribute("rot"), 64) // none is 0
	sin, cos := math.Sincos(angle / unitsPerDegree * math.Pi / 180)
	var middle, offset [2]float64
	for i, flip := range []string{"flipH", "flipV"} {
		middle[i] = about.start[i] + about.size[i]/2
		if offset[i] = f.start[i] + f.size[i]/2 - middle[i]; isTrue(place.attribute(flip)) {
			offset[i] = -offset[i]
		}
	}
	width, height := math.Abs(cos*f.size[0])+math.Abs(sin*f.size[1]), math.Abs(sin*f.size[0])+math.Abs(cos*f.size[1])
	x, y := middle[0]+cos*offset[0]-sin*offset[1], middle[1]+sin*offset[0]+cos*offset[1]
	return outline{[2]float64{x - width/2, y - height/2}, [2]float64{width, height}}
}

// outOf takes an outline from a group's own coordinates to those around the group.
func (f outline) outOf(group *element) outline {
	outer, isPlaced := outlineOf(group.child("off"), group.child("ext"))
	if !isPlaced {
		return f
	}
	inner, isScaled := outlineOf(group.child("chOff"), group.child("chExt"))
	for i := range f.start {
		if isScaled && inner.size[i] > 0 {
			scale := outer.size[i] / inner.size[i]
			f.start[i], f.size[i] = outer.start[i]+scale*(f.start[i]-inner.start[i]), scale*f.size[i]
		}
	}
	return f.turned(group, outer)
}

func (f outline) isOff(slideSize *element) bool {
	for i, extent := range []string{"cx", "cy"} {
		if limit, err := strconv.ParseFloat(slideSize.attribute(extent), 64); err == nil && (f.start[i] >= limit || f.start[i] < 0 && f.start[i]+f.size[i] <= 0) {
			return true
		}
	}
	return false
}

// liesBeside reports whether a shape is wholly off the slide, where a show doesn't have it.
func (r *slideReader) liesBeside(models, around []*element) bool {
	slideSize := r.presentation.child("sldSz")
	for i, model := range models {
		place := placeOf(model)
		f, isKnown := outlineOf(place.child("off"), place.child("ext"))
		if !isKnown {
			continue
		}
		if i == 0 && len(around) == 0 && f.isOff(slideSize) {
			return true
		}
		f = f.turned(place, f)
		for _, group := range around {
			f = f.outOf(group)
		}
		return f.isOff(slideSize) && r.reading.mends()
	}
	return false
}

// stylesOf returns the lists of styles that a shape's text inherits from, the nearest first.
func (r *slideReader) stylesOf(models []*element) (styles []*element) {
	for _, model := range models {
		styles = append(styles, model.child("txBody", "lstStyle"))
	}
	if placeholder := placeholderOf(models[0]); placeholder != nil {
		styles = append(styles, r.master.child("txStyles", masterRole(placeholder)+"Style"))
	}
	return append(styles, r.presentation.child("defaultTextStyle"))
}

// A runStyle is the properties of a run and those that it inherits, the nearest first. Any may be nil.
type runStyle []*element

func inheritedBy(paragraph *element, styles []*element) runStyle {
	level, _ := strconv.Atoi(paragraph.child("pPr").attribute("lvl")) // none is the first
	style := runStyle{paragraph.child("pPr", "defRPr")}
	for _, list := range styles {
		style = append(style, list.child("lvl"+strconv.Itoa(level+1)+"pPr", "defRPr"), list.child("defPPr", "defRPr"))
	}
	return style
}

func (s runStyle) attribute(name string) string {
	for _, properties := range s {
		if value := properties.attribute(name); value != "" {
			return value
		}
	}
	return ""
}

// child returns the nearest property with one of some names.
func (s runStyle) child(names ...string) *element {
	for _, properties := range s {
		for _, name := range names {
			if found := properties.child(name); found != nil {
				return found
			}
		}
	}
	return &element{}
}

func (s runStyle) isShown() truth {
	switch strike, fill := s.attribute("strike"), s.child("noFill", "solidFill", "gradFill", "pattFill", "blipFill"); {
	case strike != "" && strike != "noStrike":
		return no
	case fill.name() == "noFill", fill.name() == "solidFill" && fill.find("alpha").number(1) == 0:
		return maybe
	}
	return yes
}

// worded returns a run's text as its font and its height show it.
func (s runStyle) worded(text string, before rune) string {
	text = inFont(s.child("latin").attribute("typeface"), text)
	if font := s.child("sym").attribute("typeface"); font != "" { // which is only for the codes of symbols
		text = strings.Map(func(r rune) rune {
			if r&^0xff == privateSymbols {
				return firstLetter(inFont(font, string(r)))
			}
			return r
		}, text)
	}
	const leastShift = 10 // percent; less only aligns a run with its neighbours
	baseline, isPercent := strings.CutSuffix(s.attribute("baseline"), "%")
	height, _ := strconv.ParseFloat(baseline, 64) // none is 0
	if !isPercent {
		height /= 1000
	}
	switch {
	case height >= leastShift:
		return raised(text, before)
	case height <= -leastShift:
		return lowered(text, before)
	}
	return text
}
