package extract

import (
	"regexp"
	"slices"
	"strings"

	"github.com/tdewolff/parse/v2/css"
	"golang.org/x/net/html"
)

const generatedText = "text that a style sheet adds"

// An insertion is a rule by which ::before or ::after puts something into an element's line.
type insertion struct {
	selector
	// isSign says that it is mere punctuation, except beside an amount.
	isSign bool
}

var (
	// A dash with a space after it is a bullet or a separator.
	signOfAmount = regexp.MustCompile(`^["']([-–+(]|[<>±~≈] ?|\))["']$`)
	amount       = regexp.MustCompile(`^\s*\p{Sc}?\s*[.,]?\d`)
)

// addInsertion passes over what stands outside the sentence: a badge or a tooltip, which is positioned, and a clause's number.
func (c *cascade) addInsertion(s selector, declarations []declaration) {
	isText, isSign := false, false
	for _, d := range declarations {
		switch {
		case d.name == "position" && hasAny(d.value.words(), "absolute", "fixed"),
			slices.ContainsFunc(d.value, func(t token) bool { return strings.HasPrefix(t.name(), "counter") }):
			return
		case d.name == "content":
			isText = addsText(d)
			isSign = slices.ContainsFunc(d.value, func(t token) bool {
				return t.kind == css.StringToken && signOfAmount.MatchString(unescaped(t.text))
			})
		}
	}
	if isText || isSign {
		c.insertions = append(c.insertions, insertion{s, !isText})
	}
}

// omitGenerated leaves a gap at an element's start or end, so that what is left doesn't read as the whole.
func (p *page) omitGenerated(n *html.Node, s *style, isAfter bool) {
	if p.asPrevious || len(p.cascade.insertions) == 0 || n.Type != html.ElementNode || s.textShown() == no {
		return
	}
	if slices.ContainsFunc(p.cascade.insertions, func(i insertion) bool {
		return i.isAfter == isAfter && p.cascade.step() && i.host(n) && (!i.isSign || beginsWithAmount(n))
	}) && !p.cascade.cancels(n, isAfter) && p.rewords() {
		p.omit(generatedText)
	}
}

// generatedMatches returns what is declared of an element's ::before or ::after, with the strongest last.
func (c *cascade) generatedMatches(n *html.Node, isAfter bool) (matches []match) {
	for _, i := range c.generated {
		if r := &c.rules[i]; r.isAfter == isAfter && n.Type == html.ElementNode && c.step() && r.host(n) {
			for _, d := range r.declarations {
				matches = append(matches, match{d, r})
			}
		}
	}
	slices.SortStableFunc(matches, precedence)
	return matches
}

// cancels reports whether an element surely has no ::before or ::after, whatever weaker rules say.
func (c *cascade) cancels(n *html.Node, isAfter bool) bool {
	isNone := map[string]bool{}
	for _, m := range c.generatedMatches(n, isAfter) {
		isNone[m.name] = !m.unsure && slices.Contains([]string{"none", "normal", `""`, "''"}, m.value.trimmed().String())
		switch m.name {
		case "display":
			isNone[m.name] = !m.unsure && slices.Equal(m.value.words(), []string{"none"})
		case "all":
			clear(isNone)
		}
	}
	return isNone["content"] || isNone["display"]
}

func beginsWithAmount(n *html.Node) bool {
	for inner := range n.Descendants() {
		if inner.Type == html.TextNode && strings.TrimSpace(inner.Data) != "" {
			return amount.MatchString(inner.Data)
		}
	}
	return false
}
