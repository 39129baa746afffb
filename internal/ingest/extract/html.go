package extract

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding"
)

// Any element that is in none of these lists is shown within its line, in a browser and here.
var (
	unshownElements = strings.Fields(`head title script style template noscript noembed noframes datalist audio video
		del s strike rp rt annotation annotation-xml mphantom`)
	embeddedElements = strings.Fields(`iframe frame object embed applet canvas`)
	blockElements    = strings.Fields(`address article aside blockquote caption center dd details dialog dir div dl dt
		fieldset figcaption figure footer form header hgroup hr legend li listing main marquee menu nav ol p plaintext pre
		search section summary ul xmp`)
	headingElements      = strings.Fields("h1 h2 h3 h4 h5 h6")
	preformattedElements = strings.Fields("pre listing plaintext xmp")
)

const garbledText = "text that isn't in the page's declared encoding, or else in UTF-8,"

// HTML reads a page. styleSheet returns the sheet that a link names, or nil if that can't be had.
func HTML(data []byte, styleSheet func(href string) []byte) (Text, error) {
	return readPage(data, styleSheet, false)
}

// XHTML reads a page in which any element may be empty, as in <script/>.
func XHTML(data []byte, styleSheet func(href string) []byte) (Text, error) {
	return readPage(data, styleSheet, true)
}

func readPage(data []byte, styleSheet func(href string) []byte, isXML bool) (Text, error) {
	if len(data) > maxText {
		return Text{}, errTooLarge
	}
	decoded, legacy, err := decodePage(data)
	if err != nil {
		return Text{}, err
	}
	parsed, err := parsePage(decoded, styleSheet)
	if err != nil {
		return Text{}, err
	}
	earlier, err := parsed.readEarlier(data, decoded, styleSheet)
	if err != nil {
		return Text{}, err
	}
	cited := newCitations(earlier)
	previous := &page{builder: builder{cited: cited, asPrevious: true}, parsedPage: parsed, legacy: legacy}
	previous.readAll()
	p, root := &page{builder: builder{cited: cited}, legacy: legacy}, parsed.root
	if isXML {
		if root, err = parseTree(withEndTags(decoded)); err != nil {
			return Text{}, err
		}
		p.twins = twinsOf(root, parsed.root)
	}
	p.parsedPage = restyled(root, styleSheet)
	p.readAll()
	if err := cmp.Or(parsed.cascade.err(), p.cascade.err()); err != nil {
		return Text{}, err
	}
	text, err := p.finishAfter(earlier, &previous.builder, func() *builder {
		recent := &page{builder: builder{cited: cited, asRecent: true}, parsedPage: restyled(root, styleSheet), legacy: legacy, twins: p.twins}
		recent.readAll()
		return &recent.builder
	})
	if unread := p.cascade.unread; len(unread) > 0 {
		text.Doubts = append(text.Doubts, "it is read without the style sheet "+unread[0]+", so what that hides is served")
	}
	return text, err
}

type page struct {
	builder
	*parsedPage
	// legacy is nil for a page in Unicode.
	legacy encoding.Encoding
	// shift raises or lowers the text, if it is set.
	shift func(text string, before rune) string
	font  string
	list  *htmlList
	// isCovered says that a box may lie over the text.
	isCovered bool
	// twins has the nodes that the older readings know, where they have another tree.
	twins map[*html.Node]*html.Node
}

func (p *page) readAll() {
	if p.Title = p.title(); isGarbled(p.Title, p.legacy) {
		p.Title = ""
		p.doubt(garbledText)
	}
	p.read(p.root, pageStyle())
}

func (p *page) read(parent *html.Node, s *style) {
	covered, wasCovered := p.coveredIn(parent, s), p.isCovered
	defer func() { p.isCovered = wasCovered }()
	p.omitGenerated(parent, s, false)
	defer p.omitGenerated(parent, s, true)
	var slots map[string]bool
	if root := shadowRootOf(parent); root != nil && p.rewords() {
		slots = p.readShadowRoot(root, s)
	}
	for n := range parent.ChildNodes() {
		if slots != nil && !slots[attribute(n, "slot")] {
			continue
		}
		if p.isCovered = wasCovered || covered[n]; n.Type == html.TextNode {
			p.cite(cmp.Or(p.twins[n], n))
			p.readText(n.Data, s)
		} else if own := p.shownStyle(n, s); own != nil {
			p.readBox(n, own)
		} else if own := p.placedStyle(n, s); own != nil && n.Data == "li" {
			label := p.label
			p.numberItem(n, own)
			p.label = label
		}
	}
}

// shownStyle returns nil for a node that is no element, or is surely hidden.
func (p *page) shownStyle(n *html.Node, parent *style) *style {
	if n.Type != html.ElementNode || slices.Contains(unshownElements, n.Data) {
		return nil
	}
	if s := p.styleOf(n, parent); s.boxShown != no {
		if p.cascade.addsTextTo(n) {
			p.doubt(generatedText)
		}
		return s
	}
	return nil
}

var lineEnd = regexp.MustCompile(`[ \t]*\n[ \t\n]*`)

func (p *page) readText(text string, s *style) {
	if s.textShown() == yes && isGarbled(text, p.legacy) {
		p.spoil(garbledText)
	}
	if !p.keepsSpaces {
		text = strings.ReplaceAll(unwrap(text), "\t", " ")
	}
	if text = inFont(p.font, text); p.shift != nil {
		text = p.shift(text, p.lastLetter())
	}
	p.writeIf(min(s.textShown(), max(maybe, truthOf(!p.isCovered))), text)
}

// unwrap makes one line of a page's source.
func unwrap(text string) string {
	if !strings.Contains(text, "\n") {
		return text
	}
	var joined strings.Builder
	for i, line := range lineEnd.Split(text, -1) {
		if i > 0 && !BreaksWord(joined.String(), line) {
			joined.WriteString(" ")
		}
		joined.WriteString(line)
	}
	return joined.String()
}

var (
	blockDisplays = strings.Fields("block flex grid flow-root list-item table table-row")
	// The children of a box with one of these are boxes of their own.
	boxingDisplays = strings.Fields("flex grid inline-flex inline-grid")
)

// readBox keeps an element's text apart from its neighbours', if a browser does.
func (p *page) readBox(n *html.Node, s *style) {
	isHeading, display := slices.Contains(headingElements, n.Data), s.value("display")
	switch {
	case n.Data == "table" && n.Namespace == "", display == "table" && n.Data != "table" && p.hasStyledRows(n, s):
		p.readTable(n, s)
	case isHeading || slices.Contains(blockElements, n.Data) || slices.Contains(blockDisplays, display):
		p.endParagraph()
		heading, keepsSpaces := p.heading, p.keepsSpaces
		p.heading, p.keepsSpaces = heading || isHeading, keepsSpaces || slices.Contains(preformattedElements, n.Data)
		p.readElement(n, s)
		p.endParagraph()
		p.heading, p.keepsSpaces = heading, keepsSpaces
	case n.Data == "button", strings.HasPrefix(display, "table-"), slices.Contains(boxingDisplays, s.parent.value("display")):
		p.write(" ")
		p.readElement(n, s)
		p.write(" ")
	case strings.HasPrefix(display, "inline-"): // it may be part of a word, but not of a number
		p.endsTerm = unicode.IsDigit(p.lastLetter())
		p.readElement(n, s)
		p.endsTerm = unicode.IsDigit(p.lastLetter())
	case p.asPrevious:
		p.readElement(n, s)
	default:
		before, after := roomAround(n, s)
		if s.isSetApart() { // it may be a word's large initial
			before, after = roomInNumber, roomInNumber
		}
		p.leaveRoom(before)
		p.readElement(n, s)
		p.leaveRoom(after)
	}
}

// So many pixels part a number, and a word. Highlights and code have less padding.
const roomInNumber, roomInWord = 4, 8

var (
	// thousands matches a group of a number's digits, which a thin space may stand before.
	thousands = regexp.MustCompile(`^\d{3}$`)
	// These match two texts with a NUL between them.
	beforeThousands = regexp.MustCompile(`^\p{Sc}?\d{1,3}\x00\d{3}(\D|$)`)
	withinWord      = regexp.MustCompile(`\p{Ll}\x00\p{Ll}`)
	withinSum       = regexp.MustCompile(`(^|\d)[.,]\x00\d`)
)

// roomAround returns how far an element's text is kept from what is before and after it, in pixels. Neither a highlight's
// padding within running text nor a thin space between thousands counts.
func roomAround(n *html.Node, s *style) (before, after float64) {
	before, after = s.sides("margin")
	left, right := s.sides("padding")
	if before+left <= 0 && after+right <= 0 {
		return 0, 0
	}
	plain := func(n *html.Node) string {
		if n == nil || n.Type != html.TextNode {
			return ""
		}
		return n.Data
	}
	previous, own, next := plain(n.PrevSibling), plain(n.FirstChild), plain(n.NextSibling)
	isMark, isPainted := n.Data == "mark", s.value("background-color") != ""
	seam := previous + "\x00" + own
	if runsIn := isMark && previous != "" || isPainted && (withinWord.MatchString(seam) || withinSum.MatchString(seam)); !runsIn {
		before += left
	}
	if runsOn := isMark && next != "" || isPainted && withinWord.MatchString(own+"\x00"+next); !runsOn {
		after += right
	}
	if before == roomInNumber && thousands.MatchString(own) {
		before = 0
	}
	if after == roomInNumber && n.NextSibling != nil && beforeThousands.MatchString(own+"\x00"+cmp.Or(next, plain(n.NextSibling.FirstChild))) {
		after = 0
	}
	return before, after
}

func (p *page) leaveRoom(width float64) {
	switch {
	case width >= roomInWord:
		p.endsTerm = p.endsTerm || isAlphanumeric(p.lastLetter()) || strings.ContainsRune(".,:", p.lastLetter())
	case width >= roomInNumber:
		p.endsNumber = unicode.IsDigit(p.lastLetter())
	}
}

func (p *page) readElement(n *html.Node, s *style) {
	shift, font, list := p.shift, p.font, p.list
	defer func() { p.shift, p.font, p.list = shift, font, list }()
	switch align := s.value("vertical-align"); {
	case n.Data == "sup" || align == "super":
		p.shift = raised
	case n.Data == "sub" || align == "sub":
		p.shift = lowered
	case n.Data == "font" && hasAttribute(n, "face"):
		p.font, _, _ = strings.Cut(attribute(n, "face"), ",")
	}
	if family := s.values["font-family"]; len(family) > 0 && family[0] != "inherit" && !p.asPrevious {
		p.font = strings.Trim(family[0], `"'`)
	}
	if !p.asPrevious && n.FirstChild == nil && p.cascade.addsIconTo(n) {
		p.pictures++ // where it is all that a cell has, it may be a tick or a cross
	}
	switch name := n.Data; {
	case n.Namespace == "math":
		p.readFormula(n, s)
	case name == "br":
		p.write("\n")
	case name == "img", name == "svg":
		p.readPicture(n, s)
	case slices.Contains(embeddedElements, name):
		p.omit(embeddedPart)
	case name == "input", name == "select", name == "textarea", name == "meter", name == "progress":
		p.readAnswer(n, s)
	case name == "bdo" && attribute(n, "dir") == "rtl":
		p.omit(unknownPart)
	case name == "ol", name == "ul", name == "menu":
		p.list = p.newList(n, s)
		p.read(n, s)
	case name == "li":
		p.numberItem(n, s)
		p.read(n, s)
		p.endParagraph()
		p.label = ""
	default:
		p.read(n, s)
	}
}

func numberIn(n *html.Node, name string, otherwise int) int {
	if number, err := strconv.Atoi(strings.TrimSpace(attribute(n, name))); err == nil {
		return number
	}
	return otherwise
}

func (p *page) readPicture(n *html.Node, s *style) {
	const signWidth, pageWidth, pageHeight = 100, 500, 700 // pixels
	floats := hasAny(s.values["float"], "left", "right") && !slices.Contains(boxingDisplays, s.parent.value("display"))
	isDecor := hasAttribute(n, "align") || attribute(n, "aria-hidden") == "true" || floats && p.rewords()
	if p.pictures++; n.Parent.Data == "a" {
		p.buttons++
	} else if !isDecor {
		p.endsInPicture = numberIn(n, "width", 0) <= signWidth || p.isWithinSentence() && p.rewords()
	}
	if numberIn(n, "width", 0) >= pageWidth && numberIn(n, "height", 0) >= pageHeight {
		p.doubt(largePicture)
	}
	for inner := range n.Descendants() {
		if inner.Type == html.ElementNode && (inner.Data == "text" || inner.Data == "foreignObject") {
			p.endsInPicture = false
			p.omit("the text of a drawing")
			return
		}
	}
}

// readFormula writes MathML's fractions, powers, subscripts and square roots on one line.
func (p *page) readFormula(n *html.Node, s *style) {
	var parts []*html.Node
	for part := range n.ChildNodes() {
		if part.Type == html.ElementNode {
			parts = append(parts, part)
		}
	}
	part := func(i int) string {
		return p.inline(func() {
			if own := p.shownStyle(parts[i], s); own != nil {
				p.readFormula(parts[i], own)
			}
		})
	}
	sign := map[string]string{"mfrac": "/", "msup": "^", "msub": "_"}[n.Data]
	switch {
	case slices.Contains(strings.Fields("math mrow mstyle mpadded semantics mi mn mo ms mtext"), n.Data):
		p.read(n, s)
	case n.Data == "mspace":
		p.write(" ")
	case n.Data == "msqrt":
		p.write("√(" + p.inline(func() { p.read(n, s) }) + ")")
	case sign != "" && len(parts) == 2 && !hasAttribute(n, "linethickness"):
		p.writeTerms(part(0), sign, part(1))
	default:
		p.omit(formulaPart)
	}
}
