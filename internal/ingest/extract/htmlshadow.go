package extract

import (
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// A saved page has a component's shadow root as a template, which browsers show in place of the element's other children.

// shadowHosts may have one, as may any custom element.
var shadowHosts = strings.Fields("article aside blockquote body div footer h1 h2 h3 h4 h5 h6 header main nav p section span")

// shadowRootOf returns nil for an element that has none.
func shadowRootOf(host *html.Node) *html.Node {
	for n := range host.ChildNodes() {
		if mode := attribute(n, "shadowrootmode"); n.Data == "template" && (mode == "open" || mode == "closed") &&
			(strings.Contains(host.Data, "-") || slices.Contains(shadowHosts, host.Data)) {
			return n
		}
	}
	return nil
}

// readShadowRoot reads one that is plain, and returns its slots' names: its host shows only the children that fit one.
// The cascade knows no scopes, so a root is left out if it or its page has a style sheet, or it has a slot.
func (p *page) readShadowRoot(root *html.Node, s *style) (slots map[string]bool) {
	isStyled, hasSlot := len(p.cascade.rules) > p.cascade.browsersRules, false
	slots = map[string]bool{}
	for n := range root.Descendants() {
		if n.Type != html.ElementNode {
			continue
		}
		isStyled = isStyled || n.Data == "style" || n.Data == "link" || hasAttribute(n, "part")
		if n.Data == "slot" {
			name := attribute(n, "name")
			hasSlot, slots[name] = true, slots[name] || isShownIn(root, n)
		}
	}
	if isStyled || hasSlot {
		p.omit(embeddedPart)
	} else {
		p.read(root, s)
	}
	return slots
}

func isShownIn(root, slot *html.Node) bool {
	for n := slot; n != root; n = n.Parent {
		if hasAttribute(n, "hidden") || slices.Contains(unshownElements, n.Data) {
			return false
		}
	}
	return true
}
