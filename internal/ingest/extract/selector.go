package extract

import (
	"cmp"
	"slices"
	"strings"

	"github.com/andybalholm/cascadia"
	"github.com/tdewolff/parse/v2/css"
	"golang.org/x/net/html"
)

// A selector is put together here, because cascadia knows neither nesting nor :is, :where and relative selectors.
type selector struct {
	matches func(*html.Node) bool
	weight  cascadia.Specificity
	// unsure says that part of it isn't understood. It then matches all that it might.
	unsure bool
	// class is one that each element that it matches has, or "".
	class string
	// host is set if it ends with ::before or ::after, and matches the elements that those belong to.
	host    func(*html.Node) bool
	isAfter bool
}

func always(*html.Node) bool { return true }

func never(*html.Node) bool { return false }

// These match no text of a page that has just been opened.
var idlePseudoClasses = strings.Fields(`hover active focus focus-within focus-visible target visited modal popover-open
	fullscreen host host( before after first-line first-letter`)

func anyOf(list []selector) (joined selector) {
	for _, s := range list {
		if joined.weight.Less(s.weight) {
			joined.weight = s.weight
		}
		joined.unsure = joined.unsure || s.unsure
	}
	joined.matches = func(n *html.Node) bool {
		return slices.ContainsFunc(list, func(s selector) bool { return s.matches(n) })
	}
	return joined
}

func (s selector) and(other selector) selector {
	return selector{
		matches: func(n *html.Node) bool { return other.matches(n) && s.matches(n) },
		weight:  s.weight.Add(other.weight), unsure: s.unsure || other.unsure, class: cmp.Or(other.class, s.class),
	}
}

// selectors reads a list. outer is the rule that it is nested in, if any, which & stands for.
func (c *cascade) selectors(list tokens, outer *selector) (all []selector) {
	for _, item := range list.list() {
		lead := outer
		if strings.Contains(item.String(), "&") {
			lead = nil
		}
		all = append(all, c.selector(item, outer, lead))
	}
	return all
}

// selector reads one that is relative to lead, if that is set.
func (c *cascade) selector(text tokens, outer, lead *selector) selector {
	s, combinator := selector{matches: always}, ""
	if lead != nil {
		s, combinator = *lead, " "
	}
	for len(text) > 0 {
		length := 1
		switch t := text[0]; {
		case t.isSpace() && combinator == "":
			combinator = " "
		case t.isSpace():
		case t.text == ">", t.text == "+", t.text == "~":
			combinator = t.text
		default:
			if combinator != "" {
				s.matches, s.class, combinator = c.related(s.matches, combinator), "", ""
			}
			var part selector
			part, length = c.simpleSelector(text, outer)
			host, last := s.matches, text[length-1].name()
			if s = s.and(part); t.kind == css.ColonToken && (last == "before" || last == "after") {
				s.host, s.isAfter = host, last == "after"
			}
		}
		text = text[length:]
	}
	return s
}

// related matches the elements that a combinator leads to.
func (c *cascade) related(matches func(*html.Node) bool, combinator string) func(*html.Node) bool {
	sideways, once := combinator == "+" || combinator == "~", combinator == "+" || combinator == ">"
	return func(n *html.Node) bool {
		for c.step() {
			if sideways {
				n = n.PrevSibling
			} else {
				n = n.Parent
			}
			if n == nil {
				break
			}
			if n.Type != html.ElementNode {
				continue
			}
			if found := matches(n); found || once {
				return found
			}
		}
		return false
	}
}

// simpleSelector reads the first part of a selector, and says how many tokens that is.
func (c *cascade) simpleSelector(text tokens, outer *selector) (_ selector, length int) {
	first := text[0]
	if length = 1; first.text == "." || first.kind == css.ColonToken {
		length = min(2, len(text))
	}
	last, source := text[length-1], text[:length].String()
	switch {
	case first.text == "&" && outer != nil:
		s := *outer
		s.matches = func(n *html.Node) bool { return c.step() && outer.matches(n) }
		return s, length
	case first.kind != css.ColonToken:
		if c.ignoresCase && first.kind != css.LeftBracketToken {
			source = strings.ToLower(source)
		}
	case last.kind == css.ColonToken: // a pseudo-element
		return selector{matches: never}, min(3, len(text))
	case slices.Contains(idlePseudoClasses, last.name()):
		return selector{matches: never}, length
	case slices.Contains([]string{"is(", "where(", "not(", "has("}, last.name()):
		return c.logicalSelector(last, outer), length
	}
	parsed, err := cascadia.Parse(source)
	if err != nil {
		return selector{matches: always, weight: cascadia.Specificity{0, 1, 0}, unsure: true}, length
	}
	s := selector{matches: parsed.Match, weight: parsed.Specificity()}
	if class, ok := strings.CutPrefix(source, "."); ok && !strings.Contains(class, `\`) {
		s.class = class
	}
	return s, length
}

func (c *cascade) logicalSelector(function token, outer *selector) selector {
	var subject *html.Node
	var lead *selector
	if function.name() == "has(" {
		lead = &selector{matches: func(n *html.Node) bool { return n == subject }}
	}
	var list []selector
	for _, item := range function.inner.list() {
		list = append(list, c.selector(item, outer, lead))
	}
	s := anyOf(list)
	inner := s.matches
	switch function.name() {
	case "where(":
		s.weight = cascadia.Specificity{}
	case "not(":
		s.matches = func(n *html.Node) bool { return s.unsure || !inner(n) }
	case "has(":
		sideways := slices.ContainsFunc(function.inner, func(t token) bool { return t.text == "+" || t.text == "~" })
		s.matches = func(n *html.Node) bool {
			if subject = n; sideways {
				n = n.Parent
			}
			for other := range n.Descendants() {
				if !c.step() || other.Type == html.ElementNode && inner(other) {
					return true
				}
			}
			return false
		}
	}
	return s
}
