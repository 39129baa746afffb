package extract

import (
	"fmt"
	"math"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tdewolff/parse/v2/css"
	"golang.org/x/net/html"
)

const (
	// mostSteps bounds the work of matching selectors and filling in variables.
	mostSteps = 200_000_000
	// mostSheets bounds the linked and imported style sheets.
	mostSheets = 64
	// maxLayer is that of the rules that are in none.
	maxLayer = math.MaxInt
)

var errTooManyStyles = fmt.Errorf("%w: its style sheets are too many or too large", ErrUnclear)

// browserSheet has the defaults that matter, and leaves out the comments that Word and Google Docs export as text.
const browserSheet = `@layer -browser {
	a[href] { color: #00e } mark { color: black; background: yellow }
	[hidden], [popover], dialog:not([open]), .msocomtxt, .msocomanchor, .MsoCommentText, .MsoCommentReference, .msoDel,
	a[id^=cmnt_ref], div:has(> p > a[href^="#cmnt_ref"]) { display: none !important }
}`

// A cascade is a page's style rules, in the order that they were read.
type cascade struct {
	rules []rule
	// browsersRules counts the first ones, which aren't the page's.
	browsersRules int
	// generators match the elements to which ::before or ::after adds text.
	generators []selector
	// insertions are the rules by which it adds something to a sentence.
	insertions []insertion
	// icons match those to which it adds a character of an icon font.
	icons []func(*html.Node) bool
	// generated has the positions of the rules for ::before and ::after.
	generated []int
	// byClass has the positions of the rules, by their selector's class.
	byClass map[string][]int
	// lastFrames is by the animation's name.
	lastFrames map[string][]declaration
	// layers numbers them as they appear.
	layers map[string]int
	// ignoresCase is true of the classes and ids of a page without a doctype.
	ignoresCase bool
	// knowsAllColours is false for the older readings, which took any that they didn't know to be shown.
	knowsAllColours bool
	// scheme is the colour scheme that the page names in a meta tag. The older readings have none.
	scheme []string

	linked func(href string) []byte
	// unread has the sheets that could not be had.
	unread        []string
	sheets, steps int
	// unresolved counts the uses of variables that have no value.
	unresolved int
}

// A rule is some declarations, and the elements that they apply to.
type rule struct {
	selector
	declarations []declaration
	// layer is greater for a rule that takes precedence.
	layer []int
}

type declaration struct {
	name      string
	value     tokens
	important bool
}

// A scope is what a rule takes from those around it, and from its sheet.
type scope struct {
	selectors []selector
	met       truth
	layer     []int
	layerName string
	sheet     string
}

func (c *cascade) step() bool {
	c.steps++
	return c.steps <= mostSteps
}

func (c *cascade) err() error {
	if c.steps > mostSteps || c.sheets > mostSheets {
		return errTooManyStyles
	}
	return nil
}

func readCascade(root *html.Node, linked func(href string) []byte) *cascade {
	c := &cascade{
		byClass: map[string][]int{}, lastFrames: map[string][]declaration{}, layers: map[string]int{},
		ignoresCase: true, linked: linked,
	}
	for n := range root.ChildNodes() {
		c.ignoresCase = c.ignoresCase && n.Type != html.DoctypeNode
	}
	c.read(lex(browserSheet), scope{met: yes})
	c.browsersRules = len(c.rules)
	for n := range root.Descendants() {
		for i, a := range n.Attr {
			if c.ignoresCase && (a.Key == "class" || a.Key == "id") {
				n.Attr[i].Val = strings.ToLower(a.Val)
			}
		}
		if n.Type != html.ElementNode || n.Data != "style" && n.Data != "link" || isInert(n) {
			continue
		}
		in, relations := scope{met: meetsMedia(lex(attribute(n, "media")))}, lex(attribute(n, "rel")).words()
		if n.Data == "style" && n.FirstChild != nil {
			c.read(lex(n.FirstChild.Data), in)
		} else if slices.Contains(relations, "stylesheet") && !slices.Contains(relations, "alternate") {
			c.follow(attribute(n, "href"), in)
		}
	}
	return c
}

func isInert(sheet *html.Node) bool {
	for n := range sheet.Ancestors() {
		if n.Data == "template" {
			return true
		}
	}
	disables := func(a html.Attribute) bool { return a.Key == "disabled" }
	return sheet.Data == "link" && slices.ContainsFunc(sheet.Attr, disables)
}

func (c *cascade) follow(href string, in scope) {
	if c.sheets++; c.sheets > mostSheets || in.met == no {
		return
	}
	if link, err := url.Parse(href); err == nil && !link.IsAbs() && !path.IsAbs(href) {
		href = path.Join(path.Dir(in.sheet), href)
	}
	sheet := c.linked(href)
	if in.sheet = href; sheet == nil {
		c.unread = append(c.unread, href)
	}
	c.read(lex(string(sheet)), in)
}

// read passes over what is malformed, as a browser does.
func (c *cascade) read(block tokens, in scope) {
	if in.met == no {
		return
	}
	var declarations []declaration
	for head, body := range block.statements {
		if body != nil { // what is nested comes after the declarations so far
			c.add(declarations, in)
			declarations = nil
		}
		switch {
		case head[0].kind == css.AtKeywordToken:
			c.readAtRule(head[0].name(), head[1:].trimmed(), body, in)
		case body != nil:
			var outer *selector
			if in.selectors != nil {
				outer = new(anyOf(in.selectors))
			}
			nested := in
			nested.selectors = c.selectors(head, outer)
			c.read(body.inner, nested)
		default:
			declarations = append(declarations, declarationsOf(head)...)
		}
	}
	c.add(declarations, in)
}

func (c *cascade) add(declarations []declaration, in scope) {
	if len(declarations) == 0 {
		return
	}
	// A browser drops the whole list for one selector that it doesn't know.
	unsure := in.met == maybe || anyOf(in.selectors).unsure
	for _, s := range in.selectors {
		if s.host != nil && slices.ContainsFunc(declarations, addsText) {
			c.generators = append(c.generators, s)
		}
		if s.host != nil && slices.ContainsFunc(declarations, addsIcon) {
			c.icons = append(c.icons, s.host)
		}
		if s.host != nil {
			c.generated = append(c.generated, len(c.rules))
			c.addInsertion(s, declarations)
		}
		s.unsure = unsure
		c.byClass[s.class] = append(c.byClass[s.class], len(c.rules))
		c.rules = append(c.rules, rule{s, declarations, slices.Concat(in.layer, []int{maxLayer})})
	}
}

var (
	// Icons, bullets and quotation marks say nothing that a search could miss.
	telling = regexp.MustCompile(`[\pL\pN\p{Sc}%−≤≥✓-✘☐-☒]`)
	escape  = regexp.MustCompile(`\\[[:xdigit:]]{1,6}`)
)

func addsText(d declaration) bool {
	return d.name == "content" && slices.ContainsFunc(d.value, func(t token) bool {
		return t.kind == css.StringToken && telling.MatchString(unescaped(t.text)) ||
			slices.Contains([]string{"counter(", "counters(", "attr("}, t.name())
	})
}

func addsIcon(d declaration) bool {
	return d.name == "content" && slices.ContainsFunc(d.value, func(t token) bool {
		return t.kind == css.StringToken && strings.ContainsFunc(unescaped(t.text), isIllegible)
	})
}

func unescaped(text string) string {
	return escape.ReplaceAllStringFunc(text, func(code string) string { return html.UnescapeString("&#x" + code[1:] + ";") })
}

// addsIconTo is true only in a table's cell, and not of a link or a button.
func (c *cascade) addsIconTo(n *html.Node) bool {
	for outer := n; outer != nil && len(c.icons) > 0; outer = outer.Parent {
		if outer.Data == "td" {
			return slices.ContainsFunc(c.icons, func(matches func(*html.Node) bool) bool { return c.step() && matches(n) })
		}
		if outer.Data == "a" || outer.Data == "button" {
			break
		}
	}
	return false
}

func (c *cascade) addsTextTo(n *html.Node) bool {
	return slices.ContainsFunc(c.generators, func(s selector) bool { return c.step() && s.host(n) && !c.cancels(n, s.isAfter) })
}

var importTarget = regexp.MustCompile(`^(?i:url\()?\s*["']?(.*?)["']?\s*\)?$`)

func (c *cascade) readAtRule(name string, prelude tokens, body *token, in scope) {
	switch name {
	case "@import":
		c.readImport(prelude, in)
		return
	case "@keyframes", "@-webkit-keyframes":
		if body != nil {
			c.readFrames(strings.ToLower(prelude.String()), body.inner)
		}
		return
	case "@media":
		in.met = min(in.met, meetsMedia(prelude))
	case "@layer":
		outer := in
		for _, layer := range prelude.list() {
			in = c.inLayer(layer.String(), outer)
		}
	case "@supports", "@container", "@scope":
		in.met = maybe
	default:
		return
	}
	if body != nil {
		c.read(body.inner, in)
	}
}

func (c *cascade) readImport(prelude tokens, in scope) {
	if len(prelude) == 0 {
		return
	}
	rest := prelude[1:].trimmed()
	if len(rest) > 0 && strings.TrimSuffix(rest[0].name(), "(") == "layer" {
		in, rest = c.inLayer(rest[0].inner.String(), in), rest[1:]
	}
	in.met = min(in.met, meetsMedia(rest))
	c.follow(importTarget.ReplaceAllString(prelude[0].String(), "$1"), in)
}

func (c *cascade) readFrames(animation string, frames tokens) {
	for times, frame := range frames.statements {
		if frame != nil && hasAny(times.words(), "to", "100%") {
			c.lastFrames[animation] = declarationsOf(frame.inner)
		}
	}
}

func (c *cascade) inLayer(name string, in scope) scope {
	for part := range strings.SplitSeq(name, ".") {
		in.layerName += "." + part
		if c.layers[in.layerName] == 0 {
			c.layers[in.layerName] = len(c.layers) + 1
		}
		in.layer = slices.Concat(in.layer, []int{c.layers[in.layerName]})
	}
	return in
}

// declarationsOf returns those that bear on what is shown.
func declarationsOf(block tokens) (all []declaration) {
	for head := range block.statements {
		name, value, _ := head.cut(css.ColonToken)
		d := declaration{name: name.String(), value: value}
		if bang := slices.IndexFunc(value, func(t token) bool { return t.text == "!" }); bang >= 0 {
			d.value, d.important = value[:bang].trimmed(), true
			if !slices.Equal(value[bang+1:].words(), []string{"important"}) {
				continue
			}
		}
		if !strings.HasPrefix(d.name, "--") {
			d.name = strings.TrimPrefix(strings.ToLower(d.name), "-webkit-")
		}
		if len(d.value) > 0 && bearsOnSight.MatchString(d.name) {
			all = append(all, d)
		}
	}
	return all
}

func hasAny(words []string, wanted ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(wanted, word) })
}
