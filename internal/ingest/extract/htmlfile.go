package extract

import (
	"bytes"
	"fmt"
	"mime"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

var errNotText = fmt.Errorf("%w: it has NUL bytes, as UTF-16 has; save it as UTF-8", ErrUnclear)

// decodePage goes by a byte-order mark, or else by what the page declares, or else takes UTF-8. It never guesses.
// Bytes that don't fit become U+FFFD. It also returns the encoding, unless that is one of Unicode's.
func decodePage(data []byte) (decoded []byte, legacy encoding.Encoding, err error) {
	if _, _, hasMark := charset.DetermineEncoding(data, ""); !hasMark {
		legacy = legacyEncoding(data)
	}
	decoder := &encoding.Decoder{Transformer: unicode.BOMOverride(unicode.UTF8.NewDecoder())}
	if legacy != nil {
		decoder = legacy.NewDecoder()
	}
	if decoded, err = decoder.Bytes(data); err == nil && bytes.Contains(decoded, []byte("<\x00")) {
		err = errNotText
	}
	return decoded, legacy, err
}

var xmlDeclaration = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)

func legacyEncoding(data []byte) encoding.Encoding {
	// Text is valid UTF-8 by no accident, whatever it declares. But ISO-2022-JP is ASCII with escapes.
	if utf8.Valid(data) && !bytes.Contains(data, []byte("\x1b$")) {
		return nil
	}
	declared, name := charset.Lookup(declaredEncoding(data))
	if strings.HasPrefix(name, "utf-") {
		return nil
	}
	return declared
}

// declaredEncoding looks through the whole page, as a browser does in the end.
func declaredEncoding(data []byte) string {
	if found := xmlDeclaration.FindSubmatch(data); found != nil {
		return string(found[1])
	}
	for tags := html.NewTokenizer(bytes.NewReader(data)); tags.Next() != html.ErrorToken; {
		tag := tags.Token()
		if tag.Type == html.TextToken || tag.Data != "meta" {
			continue
		}
		meta := &html.Node{Attr: tag.Attr}
		if label := attribute(meta, "charset"); label != "" {
			return label
		}
		_, parameters, _ := mime.ParseMediaType(attribute(meta, "content")) // a malformed one declares nothing
		if strings.EqualFold(attribute(meta, "http-equiv"), "content-type") && parameters["charset"] != "" {
			return parameters["charset"]
		}
	}
	return ""
}

// isGarbled reports whether text had bytes that aren't in the page's encoding.
// A word of UTF-8 is such, though every byte has some meaning in a legacy encoding.
func isGarbled(text string, legacy encoding.Encoding) bool {
	if strings.ContainsRune(text, utf8.RuneError) {
		return true
	}
	isWide := func(r rune) bool { return r >= utf8.RuneSelf }
	if legacy == nil || !strings.ContainsFunc(text, isWide) {
		return false
	}
	// Where a letter has two bytes, a short word may be valid UTF-8 by accident.
	const leastUnlikely = 3
	encoder := legacy.NewEncoder()
	return slices.ContainsFunc(strings.Split(text, " "), func(word string) bool {
		saved, _ := encoder.String(word) // it escapes what it lacks
		if !utf8.ValidString(saved) {
			return false
		}
		wide := 0
		for _, r := range saved {
			if isWide(r) {
				wide++
			}
		}
		return wide >= leastUnlikely || wide > 0 && len(saved) == utf8.RuneCountInString(word)
	})
}

// A parsedPage is a page's tree and style sheets.
type parsedPage struct {
	root    *html.Node
	cascade *cascade
	// styles spares the second of a page's two readings the cascade.
	styles map[*html.Node]*style
}

func parseTree(text []byte) (*html.Node, error) {
	root, err := html.Parse(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("the HTML can't be read: %w", err)
	}
	return root, nil
}

func parsePage(text []byte, styleSheet func(href string) []byte) (*parsedPage, error) {
	root, err := parseTree(text)
	if err != nil {
		return nil, err
	}
	return &parsedPage{root: root, cascade: readCascade(root, styleSheet), styles: map[*html.Node]*style{}}, nil
}

func (p *parsedPage) styleOf(n *html.Node, parent *style) *style {
	const mostKept = 100_000
	s := p.styles[n]
	if s == nil {
		s = p.cascade.styleOf(n, parent)
	}
	if len(p.styles) < mostKept {
		p.styles[n] = s
	}
	return s
}

func (p *parsedPage) title() string {
	for n := range p.root.Descendants() {
		if n.Type == html.ElementNode && n.Data == "title" && n.Namespace == "" && n.FirstChild != nil {
			return foldSpaces(n.FirstChild.Data)
		}
	}
	return ""
}

// readEarlier returns the earlier reading of a page, with the owners of this tree's nodes.
func (p *parsedPage) readEarlier(data, decoded []byte, styleSheet func(href string) []byte) (*earlierBuilder, error) {
	guessed := decodeEarlier(data)
	if bytes.Equal(guessed, decoded) {
		earlier := readEarlierPage(p)
		err := p.cascade.err()
		p.cascade.steps = 0 // each reading may take them all
		return earlier, err
	}
	other, err := parsePage(guessed, styleSheet)
	if err != nil {
		return nil, err
	}
	earlier := readEarlierPage(other)
	if err := other.cascade.err(); err != nil {
		return nil, err
	}
	nodes, others := slices.Collect(p.root.Descendants()), slices.Collect(other.root.Descendants())
	if len(nodes) != len(others) {
		// The encodings even differ about the tags. No piece has an owner, and so each may be any.
		return earlier, nil
	}
	for i, n := range others {
		if owner, ok := earlier.owners[n]; ok {
			earlier.owners[nodes[i]] = owner
		}
	}
	return earlier, nil
}

func attribute(n *html.Node, name string) string {
	if i := slices.IndexFunc(n.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
		return n.Attr[i].Val
	}
	return ""
}

func hasAttribute(n *html.Node, name string) bool {
	return slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return a.Key == name })
}
