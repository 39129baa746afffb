package extract

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/andybalholm/cascadia"
	"github.com/tdewolff/parse/v2/css"
	"golang.org/x/net/html"
)

// A style is what the cascade gives one element.
type style struct {
	parent *style
	// values has the element's own properties, as words in lower case.
	values    map[string][]string
	variables map[string]tokens
	// gradientFill is a colour of its own gradient, if that is opaque.
	gradientFill *colour

	// These are inherited.
	invisible              bool
	fontSize, rootFontSize float64
	ink, paper             *colour
	// isInkUnsure says that a colour which isn't known stands on a ground that isn't pale, or a dark one on a dark one.
	isInkUnsure bool
	// picksDark says that the nearest element that names a colour scheme names only the dark one.
	picksDark bool
	// isMasked says that a shape is drawn for each letter.
	isMasked bool
	// shades has the colours of the gradients behind the text, and isStreaked says that one may draw a line through it.
	shades     []colour
	isStreaked bool
	// underlineOffset is in pixels.
	underlineOffset float64
	// boxShown is about all that the element holds, whatever styles that has.
	boxShown truth
}

func pageStyle() *style {
	return &style{fontSize: usualFontSize, rootFontSize: usualFontSize, ink: &black, paper: &white, boxShown: yes}
}

// A match is a declaration that applies to an element.
type match struct {
	declaration
	*rule
}

var (
	// attributeRule ranks below all rules of the page, and inlineRule above them.
	attributeRule = &rule{layer: []int{2, 0}}
	inlineRule    = &rule{layer: []int{maxLayer}, selector: selector{weight: cascadia.Specificity{maxLayer, 0, 0}}}
	// colourAttributes gives the property that each one stands for.
	colourAttributes = map[string]string{"color": "color", "text": "color", "bgcolor": "background-color"}
)

func precedence(a, b match) int {
	layers := slices.Compare(a.layer, b.layer)
	switch {
	case a.important != b.important:
		return cmp.Compare(truthOf(a.important), truthOf(b.important))
	case a.important && a.rule != inlineRule && b.rule != inlineRule:
		layers = -layers
	}
	return cmp.Or(layers, slices.Compare(a.weight[:], b.weight[:]))
}

// styleOf tries each unsure rule in turn, and leaves it open whether the element is shown if one of them decides that.
func (c *cascade) styleOf(n *html.Node, parent *style) *style {
	var matches []match
	var unsure []*rule
	add := func(r *rule, declarations []declaration) {
		for _, d := range declarations {
			matches = append(matches, match{d, r})
		}
	}
	for _, a := range n.Attr {
		if name := colourAttributes[a.Key]; name != "" {
			if c.knowsAllColours && bareHex.MatchString(a.Val) {
				a.Val = "#" + strings.TrimSpace(a.Val)
			}
			add(attributeRule, []declaration{{name: name, value: lex(a.Val)}})
		}
	}
	candidates := slices.Clone(c.byClass[""])
	for class := range strings.FieldsSeq(attribute(n, "class")) {
		candidates = append(candidates, c.byClass[class]...)
	}
	slices.Sort(candidates)
	for _, i := range candidates {
		if r := &c.rules[i]; c.step() && r.matches(n) {
			if add(r, r.declarations); r.unsure {
				unsure = append(unsure, r)
			}
		}
	}
	if inline := attribute(n, "style"); inline != "" {
		add(inlineRule, declarationsOf(lex(inline)))
	}
	slices.SortStableFunc(matches, precedence)
	s := c.compute(matches, nil, parent)
	for _, r := range unsure {
		if other := c.compute(matches, r, parent); other.boxShown != s.boxShown || other.textShown() != s.textShown() {
			s.boxShown = maybe
			break
		}
	}
	return s
}

// compute applies the sure rules, and one that is unsure.
func (c *cascade) compute(matches []match, unsure *rule, parent *style) *style {
	s := *parent
	s.parent, s.values, s.variables = parent, map[string][]string{}, map[string]tokens{}
	var properties []declaration
	for _, m := range matches {
		switch {
		case !c.step() || m.unsure && m.rule != unsure:
		case strings.HasPrefix(m.name, "--"):
			s.variables[m.name] = m.value
		default:
			properties = append(properties, m.declaration)
		}
	}
	if parent.parent == nil {
		s.pickScheme(c.scheme)
	}
	for _, d := range properties {
		if c.knowsAllColours && d.name == "color-scheme" {
			s.pickScheme(c.substitute(d.value, &s, 0).words())
		}
	}
	c.apply(properties, &s)
	animation := s.values["animation"]
	if hasAny(slices.Concat(animation, s.values["animation-fill-mode"]), "forwards", "both") {
		for _, name := range animation {
			c.apply(c.lastFrames[name], &s)
		}
	}
	s.inherit()
	s.boxShown = min(parent.boxShown, s.showsBox())
	if c.knowsAllColours {
		s.repaint()
		s.paintGradients()
		s.paintUnderline()
		if mask := s.values["text-security"]; hasAny(mask, "none", "disc", "circle", "square") {
			s.isMasked = !hasAny(mask, "none")
		}
		s.isInkUnsure = s.ink == nil && s.paper != nil && !s.paper.isPale() || areDark(s.ink, s.paper) || s.isLostInGradient()
		if s.isBlurred() || s.hasUnknownEffect() || s.mayBePutAway() {
			s.boxShown = min(s.boxShown, maybe)
		}
	}
	return &s
}

func (c *cascade) apply(declarations []declaration, s *style) {
	for _, d := range declarations {
		unresolved := c.unresolved
		value := c.substitute(d.value, s, 0)
		if c.knowsAllColours {
			value = s.withNumbers(d.name, value, c.unresolved == unresolved)
		}
		words := value.words()
		if c.knowsAllColours {
			if valid := validValues[d.name]; valid != nil && !valid.MatchString(strings.Join(words, " ")) {
				continue
			}
			if slices.ContainsFunc(words, retiredFunction.MatchString) {
				continue
			}
			if physical := physicalNames[d.name]; physical != "" {
				s.set(physical, words)
			}
			s.workOutColours(d.name, value, words)
			if c.unresolved != unresolved && strings.HasPrefix(d.name, "text-decoration") {
				words = append(words, "var()") // it may name a colour
			}
			words = withShadowsColour(d, withPlainColours(d.name, words), c.unresolved == unresolved)
		}
		s.set(d.name, words)
	}
}

// substitute fills in variables.
func (c *cascade) substitute(value tokens, s *style, depth int) (filled tokens) {
	const cost = 100 // steps, which bounds the memory that a value may grow to
	for _, t := range value {
		if c.steps += cost * min(depth, 1); !c.step() || depth > deepestNesting {
			return nil
		}
		if t.name() != "var(" {
			t.inner = c.substitute(t.inner, s, depth)
			filled = append(filled, t)
			continue
		}
		name, fallback, _ := t.inner.cut(css.CommaToken)
		owner, key := s, name.String()
		for owner != nil && owner.variables[key] == nil {
			owner = owner.parent
		}
		if owner == nil || c.knowsAllColours && slices.Equal(owner.variables[key].words(), []string{"initial"}) {
			if len(fallback) == 0 {
				c.unresolved++
			}
			filled = append(filled, c.substitute(fallback, s, depth+1)...)
		} else {
			filled = append(filled, c.substitute(owner.variables[key], owner, depth+1)...)
		}
	}
	return filled
}

var (
	bearsOnSight = regexp.MustCompile(`^(--.*|all|content|display|(content-)?visibility|opacity|filter|color|text-fill-color|` +
		`float|font(-size|-family)?|background(-color|-image|-size|-position|-repeat)?|box-shadow|color-scheme|text-decoration(-line)?|text-indent|vertical-align|list-style(-type)?|position|inset|left|right|top|bottom|z-index|` +
		`(margin|padding)(-left|-right|-top|-inline(-start|-end)?)?|mask(-image|-mode|-size|-position)?|mix-blend-mode|isolation|` +
		`(min-|max-)?(width|height)|overflow(-[xy])?|clip(-path)?|transform|scale|translate|` +
		`text-security|text-decoration-(color|thickness)|text-underline-offset|grid-(area|(row|column)(-start|-end)?)|` +
		`(min-|max-)?(block|inline)-size|inset-(block|inline)-(start|end)|margin-block-start|grid-template-(rows|columns)|` +
		`backface-visibility|rotate|contain|zoom|` +
		`animation(-name|-fill-mode)?|mso-(hide|element|style-name))$`)
	// A browser passes over a value that it doesn't know, which leaves an earlier "none" in force.
	validDisplay = regexp.MustCompile(`^(|none|contents|inherit|initial|unset|revert(-layer)?|` +
		`-webkit-(inline-)?(box|flex)|` +
		`( ?(inline|(inline-)?(block|flex|grid|table)|flow(-root)?|list-item|(table|ruby)(-[a-z-]+)?))+)$`)
	validValues = map[string]*regexp.Regexp{
		"visibility": regexp.MustCompile(`^(|visible|hidden|collapse|inherit|initial|unset|revert(-layer)?)$`),
		"opacity":    regexp.MustCompile(`^(|inherit|initial|unset|revert(-layer)?)$|[\d(]`),
	}
	// No browser knows a retiredFunction any more.
	retiredFunction = regexp.MustCompile(`^-(moz|o|ms)-calc\(`)
	// physicalNames is for text that runs from left to right.
	physicalNames = map[string]string{
		"block-size": "height", "min-block-size": "min-height", "max-block-size": "max-height",
		"inline-size": "width", "min-inline-size": "min-width", "max-inline-size": "max-width",
		"inset-inline-start": "left", "inset-inline-end": "right", "inset-block-start": "top", "inset-block-end": "bottom",
		"margin-inline-start": "margin-left", "margin-block-start": "margin-top",
	}
	aliases = map[string]string{
		"text-decoration-line": "text-decoration", "animation-name": "animation", "list-style-type": "list-style",
	}
)

// set takes shorthands apart.
func (s *style) set(name string, words []string) {
	switch name {
	case "display":
		if !validDisplay.MatchString(strings.Join(words, " ")) {
			return
		}
	case "overflow": // if either way is cut off, so is the other
		name, s.values["overflow-x"] = "overflow-y", words
	case "font":
		// The size is the first length. A weight has no unit.
		size := slices.IndexFunc(words, func(word string) bool {
			n, unit, ok := number(word)
			return ok && (n == 0 || unit != "")
		})
		name, words = "font-size", words[max(size, 0):]
		if family := slices.IndexFunc(words, isFamily); family >= 0 {
			s.values["font-family"] = words[family:]
		}
	case "background":
		s.values["background-image"] = words
		name = "background-color"
		words = slices.DeleteFunc(slices.Clone(words), func(w string) bool { return colourOf(w) == nil })
	case "margin", "padding", "inset":
		prefix := map[string]string{"margin": "margin-", "padding": "padding-"}[name]
		sides := slices.Concat(words, words, words, words)
		if len(words) == 3 {
			sides[3] = words[1]
		}
		if len(words) > 0 {
			s.values[prefix+"top"], s.values[prefix+"left"] = sides[:1], sides[3:4]
			s.values[name+"-right"], s.values[name+"-bottom"] = sides[1:2], sides[2:3] // "right" would change the older readings
		}
	}
	s.values[cmp.Or(aliases[name], name)] = words
}

// isFamily is false of the words that come before the family in the shorthand "font".
func isFamily(word string) bool {
	_, _, isNumber := number(word)
	return !isNumber && word != "/" && word != "normal"
}

func (s *style) value(name string) string {
	if words := s.values[name]; len(words) > 0 {
		return words[0]
	}
	return ""
}

func (s *style) inherit() {
	switch s.value("visibility") {
	case "hidden", "collapse":
		s.invisible = true
	case "visible", "initial":
		s.invisible = false
	}
	if s.fontSize = s.ownFontSize(); s.parent.parent == nil {
		s.rootFontSize = s.fontSize
	}
	switch ink := s.value("color"); ink {
	case "", "inherit", "unset", "currentcolor":
	default:
		s.ink = colourOf(ink)
	}
	s.paint()
	s.ink = cmp.Or(colourOf(s.value("text-fill-color")), s.ink)
}

// paint lays an element's background over the ground that it has.
func (s *style) paint() {
	switch paper := s.value("background-color"); {
	case slices.ContainsFunc(s.values["background-image"], picture.MatchString):
		s.paper = nil
	case paper == "currentcolor":
		s.paper = s.ink
	default:
		s.paper = colourOf(paper).over(s.paper)
	}
}

var picture = regexp.MustCompile(`^(url|[a-z-]*(gradient|image-set))\(`)

func (s *style) ownFontSize() float64 {
	size := s.value("font-size")
	switch n, unit, _ := number(size); {
	case slices.Contains([]string{"", "inherit", "unset", "smaller", "larger"}, size):
		return s.fontSize
	case unit == "%":
		return s.fontSize * n / 100
	case unit == "em":
		return s.fontSize * n
	case unit == "rem":
		return s.rootFontSize * n
	}
	if length, ok := pixels(size); ok {
		return length
	}
	return usualFontSize
}
