package extract

import (
	"bytes"
	"cmp"
	"math"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// restyled returns a page with the styles that a browser gives it, where parsePage gives those of the older readings.
func restyled(root *html.Node, styleSheet func(href string) []byte) *parsedPage {
	folder := baseFolder(root)
	c := readCascade(root, func(href string) []byte {
		var sheet []byte
		if link, err := url.Parse(href); err == nil && folder != "" && !link.IsAbs() && !path.IsAbs(href) {
			sheet = styleSheet(path.Join(folder, href))
		}
		if sheet == nil { // a saved page's base is where it was, and its sheets lie beside it
			sheet = styleSheet(href)
		}
		decoder := encoding.Decoder{Transformer: unicode.BOMOverride(encoding.Nop.NewDecoder())}
		if decoded, err := decoder.Bytes(sheet); err == nil && len(sheet) > 0 {
			return decoded
		}
		return sheet
	})
	c.knowsAllColours, c.scheme = true, schemeOf(root)
	return &parsedPage{root: root, cascade: c, styles: map[*html.Node]*style{}}
}

var (
	systemColours = map[string]string{
		"windowtext": "black", "canvastext": "black", "buttontext": "black", "fieldtext": "black",
		"window": "white", "canvas": "white",
	}
	bareHex = regexp.MustCompile(`^\s*[[:xdigit:]]{6}\s*$`)
)

// withPlainColours respells the colours that only a browser knows.
func withPlainColours(property string, words []string) []string {
	for i, word := range words {
		if property == "color" && word == "initial" {
			word = "canvastext"
		}
		if strings.HasSuffix(property, "color") && bareHex.MatchString(word) { // as a page without a doctype may have it
			words[i] = "#" + word
		}
		if plain := systemColours[word]; plain != "" {
			words[i] = plain
		}
	}
	return words
}

// isSetApart reports whether an element's digits would be seen as another number than those beside it.
func (s *style) isSetApart() bool {
	const leastShift = 2 // pixels
	if s.value("position") == "relative" && math.Abs(cmp.Or(s.length("top"), s.length("bottom"))) >= leastShift {
		return true
	}
	return hasAny(s.values["float"], "left", "right") || hasAny(s.values["position"], "absolute", "fixed") ||
		s.fontSize < smallerType*s.parent.fontSize && !hasAny([]string{s.value("vertical-align")}, "", "baseline")
}

// sides returns an element's margin or padding before and after its text, in pixels.
func (s *style) sides(name string) (before, after float64) {
	both, last := s.values[name+"-inline"], ""
	if len(both) > 0 {
		last = both[len(both)-1]
	}
	before, _ = pixels(cmp.Or(s.value(name+"-inline-start"), s.value(name+"-inline"), s.value(name+"-left")))
	after, _ = pixels(cmp.Or(s.value(name+"-inline-end"), last, s.value(name+"-right")))
	return before, after
}

var blur = regexp.MustCompile(`blur\(\s*([^)\s]+)`)

// isBlurred is false of a blur that only softens the letters' edges.
func (s *style) isBlurred() bool {
	const slightest = 0.1 // ems
	return slices.ContainsFunc(blur.FindAllStringSubmatch(strings.Join(s.values["filter"], " "), -1), func(found []string) bool {
		radius, isKnown := pixels(found[1])
		return !isKnown || radius > slightest*s.fontSize
	})
}

// columnStyles has one for each column that a table declares.
func (p *page) columnStyles(parts []box) (styles []*style) {
	for _, group := range parts {
		if p.asPrevious || group.Data != "colgroup" {
			continue
		}
		columns := p.boxesIn(group)
		if len(columns) == 0 {
			columns = []box{group}
		}
		for _, c := range columns {
			for range min(max(1, numberIn(c.Node, "span", 1)), mostColumns-len(styles)) {
				styles = append(styles, c.style)
			}
		}
	}
	return styles
}

// isCollapsed reports whether browsers leave a column out. Not all of them do.
func (s *style) isCollapsed() bool {
	return cmp.Or(s.value("visibility"), s.parent.value("visibility")) == "collapse"
}

// styleInColumn gives a cell its column's ground, which lies under those of its row and its group of rows.
func (p *page) styleInColumn(b box, column *style) *style {
	row, group := *b.style.parent, *b.style.parent.parent
	if column.paper == group.parent.paper || column.invisible || row.paper == nil {
		return b.style
	}
	paper := column.paper
	for _, layer := range []*style{&group, &row} {
		layer.paper = paper
		layer.paint()
		layer.repaint()
		paper = layer.paper
	}
	for n := range b.Descendants() {
		delete(p.styles, n)
	}
	return p.cascade.styleOf(b.Node, &row)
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

// baseFolder returns where a page's links start from. It is "" for a remote base.
func baseFolder(root *html.Node) string {
	for n := range root.Descendants() {
		if n.Type != html.ElementNode || n.Data != "base" || !hasAttribute(n, "href") {
			continue
		}
		if base, err := url.Parse(attribute(n, "href")); err == nil && !base.IsAbs() && base.Host == "" {
			folder, _ := path.Split(base.EscapedPath())
			return folder
		}
		break
	}
	return ""
}
