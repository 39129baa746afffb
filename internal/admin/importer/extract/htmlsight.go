package extract

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// restyled returns a page with the styles that a browser gives it, where parsePage gives those of the older readings.
func restyled(root *html.Node, styleSheet func(href string) []byte) *parsedPage {
	c := readCascade(root, func(href string) []byte {
		sheet := styleSheet(href)
		decoder := encoding.Decoder{Transformer: unicode.BOMOverride(encoding.Nop.NewDecoder())}
		if decoded, err := decoder.Bytes(sheet); err == nil && len(sheet) > 0 {
			return decoded
		}
		return sheet
	})
	c.knowsAllColours = true
	return &parsedPage{root: root, cascade: c, styles: map[*html.Node]*style{}}
}

var (
	systemColours = map[string]string{"windowtext": "black", "canvastext": "black", "window": "white", "canvas": "white"}
	bareHex       = regexp.MustCompile(`^\s*[[:xdigit:]]{6}\s*$`)
)

// withPlainColours respells the colours that only a browser knows.
func withPlainColours(property string, words []string) []string {
	for i, word := range words {
		if property == "color" && word == "initial" {
			word = "canvastext"
		}
		if plain := systemColours[word]; plain != "" {
			words[i] = plain
		}
	}
	return words
}

// isSetApart reports whether an element's digits would be seen as another number than those beside it.
func (s *style) isSetApart() bool {
	return hasAny(s.values["float"], "left", "right") || hasAny(s.values["position"], "absolute", "fixed") ||
		s.fontSize < smallerType*s.parent.fontSize && !hasAny([]string{s.value("vertical-align")}, "", "baseline")
}

// isCover reports whether a box is opaque, and lies over what stands beside it. Nothing is laid out, so that is known
// only of one that fills its parent, and suspected of a dark one that is more than a line or a dot.
func (b box) isCover() bool {
	const thickestLine = 8 // pixels
	s := b.style
	if s.value("position") != "absolute" || s.invisible || strings.HasPrefix(s.value("z-index"), "-") {
		return false
	}
	fill := colourOf(s.value("background-color"))
	if opacity, _, isSet := number(s.value("opacity")); fill == nil || fill.A < 1 || isSet && opacity < 1 {
		return false
	}
	isZero := func(word string) bool { n, _, ok := number(word); return ok && n <= 0 }
	spans := func(size, from, to string) bool {
		return s.value(size) == "100%" || isZero(s.value(from)) && (isZero(s.value(to)) || len(s.values["inset"]) == 1)
	}
	isThick := func(size, from, to string) bool {
		length, ok := pixels(s.value(size))
		return ok && length > thickestLine || spans(size, from, to)
	}
	return spans("width", "left", "right") && spans("height", "top", "bottom") ||
		fill.isDark() && isThick("width", "left", "right") && isThick("height", "top", "bottom")
}

func (c *colour) isDark() bool { return c != nil && max(c.R, c.G, c.B) < 0.2 }

// coveredIn returns those of an element's children that a box among them may cover.
func (p *page) coveredIn(parent *html.Node, s *style) map[*html.Node]bool {
	if p.asPrevious {
		return nil
	}
	var covered map[*html.Node]bool
	var unraised []*html.Node
	for n := range parent.ChildNodes() {
		own := s
		if n.Type == html.ElementNode {
			own = p.styleOf(n, s)
		}
		if own == s || !hasAny(own.values["position"], "absolute", "relative", "fixed", "sticky") {
			unraised = append(unraised, n)
		} else if own.boxShown != no && (box{n, own}).isCover() {
			if covered == nil {
				covered = map[*html.Node]bool{}
			}
			for before := n.PrevSibling; before != nil && !covered[before]; before = before.PrevSibling {
				covered[before] = true
			}
		}
	}
	for i := 0; covered != nil && i < len(unraised); i++ {
		covered[unraised[i]] = true
	}
	return covered
}

var voidElements = strings.Fields("area base br col embed hr img input link meta param source track wbr")

// withEndTags gives each of XHTML's empty elements the end tag that HTML needs.
func withEndTags(page []byte) []byte {
	var whole bytes.Buffer
	for tags := html.NewTokenizer(bytes.NewReader(page)); ; {
		kind := tags.Next()
		raw := slices.Clone(tags.Raw())
		if name, _ := tags.TagName(); kind == html.SelfClosingTagToken && !slices.Contains(voidElements, string(name)) {
			tags.NextIsNotRawText()
			raw = slices.Concat(raw[:len(raw)-len("/>")], []byte("></"), name, []byte(">"))
		}
		if whole.Write(raw); kind == html.ErrorToken {
			return whole.Bytes()
		}
	}
}

// twinsOf matches the texts of one tree with the same in another, in their order.
func twinsOf(root, other *html.Node) map[*html.Node]*html.Node {
	byText, twins := map[string][]*html.Node{}, map[*html.Node]*html.Node{}
	for n := range other.Descendants() {
		if n.Type == html.TextNode {
			byText[n.Data] = append(byText[n.Data], n)
		}
	}
	for n := range root.Descendants() {
		if same := byText[n.Data]; n.Type == html.TextNode && len(same) > 0 {
			twins[n], byText[n.Data] = same[0], same[min(1, len(same)-1):]
		}
	}
	return twins
}

// EachShown visits the texts of a page that aren't surely hidden, and says whether each is surely shown.
func EachShown(source []byte, visit func(text string, isSure bool)) error {
	root, err := parseTree(source)
	if err != nil {
		return err
	}
	p := &page{parsedPage: restyled(root, func(string) []byte { return nil })}
	var walk func(parent *html.Node, s *style, most truth)
	walk = func(parent *html.Node, s *style, most truth) {
		covered := p.coveredIn(parent, s)
		for n := range parent.ChildNodes() {
			limit := min(most, max(maybe, truthOf(!covered[n])))
			if shown := min(limit, s.textShown()); n.Type == html.TextNode && shown != no {
				visit(n.Data, shown == yes)
			} else if own := p.shownStyle(n, s); own != nil {
				walk(n, own, limit)
			}
		}
	}
	walk(p.root, pageStyle(), yes)
	return p.cascade.err()
}
