package extract

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
)

// Retracted text is known only by a digest of its wording, and clusters hold digests of what the first readers of
// these formats made of a file: without its symbols, answers and clause numbers, in another order, or garbled.
// So each file is also read as they read it, and a load holds back what has taken a retracted passage's place.
//
// That makes the readers in the earlier*.go files a stored format. Their faults must stay, and their text is never served.

// An earlierBuilder collects the paragraphs of the earlier reading.
type earlierBuilder struct {
	Text
	open       strings.Builder
	heading    bool
	page, size int
	// owners has the position of the paragraph that each piece of the file went into.
	owners map[any]int
}

func newEarlierBuilder() earlierBuilder { return earlierBuilder{owners: map[any]int{}} }

func (b *earlierBuilder) write(text string) {
	if b.size += len(text); b.size <= maxText {
		b.open.WriteString(text)
	}
}

func (b *earlierBuilder) writePiece(piece any, shown truth, text string) {
	switch {
	case strings.TrimSpace(text) == "":
		b.write(text)
	case shown == yes:
		b.owners[piece] = len(b.Paragraphs)
		b.write(text)
	}
}

func (b *earlierBuilder) endParagraph() {
	var lines []string
	for line := range strings.Lines(unseen.Replace(strings.ToValidUTF8(b.open.String(), "\ufffd"))) {
		if line = strings.Trim(foldSpaces(line), " |"); line != "" {
			lines = append(lines, line)
		}
	}
	if b.open.Reset(); len(lines) > 0 {
		b.Paragraphs = append(b.Paragraphs, Paragraph{Text: strings.Join(lines, "\n"), Heading: b.heading, Page: b.page})
	}
}

// decodeEarlier guesses the encoding of a page that isn't UTF-8.
func decodeEarlier(data []byte) []byte {
	if encoding, _, hasMark := charset.DetermineEncoding(data, ""); hasMark || !utf8.Valid(data) {
		data, _ = encoding.NewDecoder().Bytes(data) // a decoder replaces what it can't read
	}
	return bytes.TrimPrefix(data, []byte("\ufeff"))
}

var (
	earlierUnshown = strings.Fields(`head title script style template noscript noembed noframes iframe object canvas svg
		audio video select datalist textarea del s strike rp`)
	earlierBlocks = strings.Fields(`address article aside blockquote caption dd details div dl dt fieldset figcaption
		figure footer form header hr legend li main nav ol p pre section summary table tr ul`)
)

type earlierPage struct {
	earlierBuilder
	*parsedPage
	// These count the elements of their kinds that are open.
	inPre, inCell, inSup int
}

func readEarlierPage(parsed *parsedPage) *earlierBuilder {
	p := &earlierPage{earlierBuilder: newEarlierBuilder(), parsedPage: parsed}
	p.Title = parsed.title()
	p.read(parsed.root, pageStyle())
	p.endParagraph()
	return &p.earlierBuilder
}

func (p *earlierPage) read(parent *html.Node, s *style) {
	for n := range parent.ChildNodes() {
		switch {
		case n.Type == html.TextNode:
			text := n.Data
			if p.inPre == 0 {
				text = strings.ReplaceAll(text, "\n", " ")
			}
			if p.inSup > 0 {
				text = raisedDigits.Replace(text)
			}
			p.writePiece(n, s.textShown(), text)
		case n.Type == html.ElementNode && !slices.Contains(earlierUnshown, n.Data):
			if own := p.styleOf(n, s); own.boxShown != no {
				p.readElement(n, own)
			}
		}
	}
}

func (p *earlierPage) readElement(n *html.Node, s *style) {
	isHeading := slices.Contains(headingElements, n.Data)
	switch n.Data {
	case "br":
		p.write("\n")
	case "pre":
		p.inPre++
		defer func() { p.inPre-- }()
	case "sup":
		p.inSup++
		defer func() { p.inSup-- }()
	case "td", "th":
		p.write(" | ")
		p.inCell++
		defer func() { p.inCell-- }()
	}
	switch {
	case !isHeading && !slices.Contains(earlierBlocks, n.Data):
		p.read(n, s)
	case p.inCell > 0 && !isHeading && n.Data != "tr":
		p.read(n, s)
		p.write(" ")
	default:
		p.endParagraph()
		p.heading = isHeading
		p.read(n, s)
		p.endParagraph()
		p.heading = false
	}
}
