package source

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"
	markup "golang.org/x/net/html"

	"larkmoor.example/picket/internal/ingest/extract"
)

// A sight is what readers see of a byte of Markdown. Of two, the greater holds.
type sight byte

const (
	shown sight = iota
	maybeHidden
	hidden
)

// A span is the bytes from start up to end.
type span struct{ start, end int }

type sights []sight

func (all sights) raise(s span, to sight) {
	for i := s.start; i < s.end; i++ {
		all[i] = max(all[i], to)
	}
}

// shownMarkdown is a text without what is struck out, or hidden by the HTML in it.
type shownMarkdown struct {
	text string
	// lines has, for each of its lines and then its end, the line of the whole text where that begins.
	lines  []int
	doubts []string
}

// inlinePicture captures the bytes of a picture that an editor has pasted in.
var inlinePicture = regexp.MustCompile(`data:image/[\w.+-]+;base64,([\w+/=]+)`)

// dropHidden returns nil if readers see all of a text.
func dropHidden(markdown string) (*shownMarkdown, error) {
	if !strings.ContainsAny(markdown, "<~") && !strings.Contains(markdown, ";base64,") {
		return nil, nil
	}
	source := []byte(markdown)
	all, document, err := sightsOf(source)
	if err == nil {
		err = doubtIndented(source, document, all)
	}
	if err != nil {
		return nil, err
	}
	for _, found := range inlinePicture.FindAllSubmatchIndex(source, -1) {
		all.raise(span{found[2], found[3]}, hidden)
	}
	if !slices.ContainsFunc(all, func(s sight) bool { return s != shown }) {
		return nil, nil
	}
	result, line := &shownMarkdown{lines: []int{0}}, 0
	var kept strings.Builder
	for start, end := 0, 0; start < len(all); start = end {
		for end < len(all) && all[end] == all[start] {
			end++
		}
		for part := range strings.Lines(markdown[start:end]) {
			if strings.HasSuffix(part, "\n") {
				if line++; all[start] != hidden {
					result.lines = append(result.lines, line)
				}
			}
			switch {
			case all[start] == shown, all[start] == maybeHidden && strings.TrimSpace(part) == "":
				kept.WriteString(part)
			case all[start] == maybeHidden:
				kept.WriteString(extract.Unsure(part))
				result.doubts = []string{extract.MaybeHidden + " is left out"}
			}
		}
	}
	result.text, result.lines = kept.String(), append(result.lines, line+1)
	return result, nil
}

func sightsOf(source []byte) (sights, ast.Node, error) {
	all := make(sights, len(source))
	parse := func(onlyDouble bool) ast.Node {
		tildes := util.Prioritized(&tildeParser{source: source, all: all, onlyDouble: onlyDouble}, 500)
		return goldmark.New(goldmark.WithExtensions(extension.Table),
			goldmark.WithParserOptions(parser.WithInlineParsers(tildes))).Parser().Parse(text.NewReader(source))
	}
	if bytes.Contains(source, []byte("~~")) {
		parse(true)
	}
	document := parse(false)
	return all, document, hideByHTML(source, rawSpans(source, document, all), all)
}

// doubtIndented reads indented code as prose, which it is to viewers that have footnotes or admonitions.
func doubtIndented(source []byte, document ast.Node, all sights) error {
	return ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering || node.Kind() != ast.KindCodeBlock {
			return ast.WalkContinue, nil
		}
		var prose []byte
		var places []int
		for _, line := range node.Lines().Sliced(0, node.Lines().Len()) {
			for i := line.Stop - len(bytes.TrimLeft(source[line.Start:line.Stop], " \t")); i < line.Stop; i++ {
				prose, places = append(prose, source[i]), append(places, i)
			}
		}
		if !bytes.ContainsAny(prose, "<~") {
			return ast.WalkContinue, nil
		}
		seen, _, err := sightsOf(prose)
		for i, place := range places {
			all[place] = max(all[place], min(seen[i], maybeHidden))
		}
		return ast.WalkContinue, err
	})
}

// A tildeParser marks what lies between two runs of tildes. Double ones are paired first, in a pass of their own, and
// hide it. Viewers differ about those that are then left.
type tildeParser struct {
	source     []byte
	all        sights
	onlyDouble bool
	// pair reaches from one to the other of the runs that were last tried, and sight is what they would make of it.
	pair  span
	sight sight
}

func (*tildeParser) Trigger() []byte { return []byte{'~'} }

func (*tildeParser) IsDelimiter(b byte) bool { return b == '~' }

func (p *tildeParser) Parse(_ ast.Node, block text.Reader, context parser.Context) ast.Node {
	const longest = 3 // as in ~~~5 days~~
	before := block.PrecendingCharacter()
	line, segment := block.PeekLine()
	if before == '~' || p.all[segment.Start] == hidden {
		return nil
	}
	run := parser.ScanDelimiter(line, before, 1, p)
	if run == nil || run.Length > longest || p.onlyDouble && run.Length != 2 {
		return nil
	}
	run.Segment = segment.WithStop(segment.Start + run.Length)
	block.Advance(run.Length)
	context.PushDelimiter(run)
	return run
}

func (p *tildeParser) CanOpenCloser(opener, closer *parser.Delimiter) bool {
	p.pair, p.sight = span{opener.Segment.Start, closer.Segment.Start + closer.OriginalLength}, maybeHidden
	before, _ := utf8.DecodeLastRune(p.source[:p.pair.start])
	isSingle := opener.OriginalLength == 1 || opener.OriginalLength != 2 && closer.OriginalLength == 1
	if p.onlyDouble {
		p.sight = hidden
	} else if isSingle && (unicode.IsLetter(before) || unicode.IsDigit(before) || before == '%') {
		p.sight = shown // it marks a subscript or a range
	}
	return closer.Char == '~' && min(opener.OriginalLength, closer.OriginalLength) <= 2
}

func (p *tildeParser) OnMatch(length int) ast.Node {
	p.all.raise(p.pair, p.sight)
	return ast.NewEmphasis(length)
}

var (
	bareTag = regexp.MustCompile(`^<([a-zA-Z]+)>$`)
	endTag  = regexp.MustCompile(`</([a-zA-Z]+)`)
)

// doubtPlaceholder reports whether a tag is a word of prose, as in "Dear <title>": it is bare, would hide what follows,
// and is never closed. It then doubts only the rest of its paragraph. lastEnds has where each element is last closed.
func doubtPlaceholder(source []byte, node *ast.RawHTML, lastEnds map[string]int, all sights) bool {
	at := node.Segments.At(0)
	tag := bareTag.FindSubmatch(at.Value(source))
	if tag == nil {
		return false
	}
	name, hides := strings.ToLower(string(tag[1])), true
	if lastEnds[name] > at.Start || slices.Contains([]string{"s", "strike", "script"}, name) { // these are meant to run on
		return false
	}
	if err := extract.EachShown([]byte("<body><"+name+">a"), func(string, bool) { hides = false }); err != nil || !hides {
		return false
	}
	block := node.Parent()
	for block.Type() == ast.TypeInline {
		block = block.Parent()
	}
	lines := block.Lines()
	if lines.Len() > 0 {
		all.raise(span{at.Start, lines.At(lines.Len() - 1).Stop}, maybeHidden)
	}
	return lines.Len() > 0
}

// rawSpans returns where a text has HTML, in order, but for placeholders.
func rawSpans(source []byte, document ast.Node, all sights) (spans []span) {
	lastEnds := map[string]int{}
	for _, found := range endTag.FindAllSubmatchIndex(source, -1) {
		lastEnds[strings.ToLower(string(source[found[2]:found[3]]))] = found[0]
	}
	_ = ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // this walker never fails
		var lines []text.Segment
		switch node := node.(type) {
		case *ast.RawHTML:
			if entering && !doubtPlaceholder(source, node, lastEnds, all) {
				lines = node.Segments.Sliced(0, node.Segments.Len())
			}
		case *ast.HTMLBlock:
			if lines = slices.Clone(node.Lines().Sliced(0, node.Lines().Len())); node.HasClosure() {
				lines = append(lines, node.ClosureLine)
			}
		}
		if entering && len(lines) > 0 {
			spans = append(spans, span{lines[0].Start, lines[len(lines)-1].Stop})
		}
		return ast.WalkContinue, nil
	})
	return spans
}

var partNumber = regexp.MustCompile(`⟦(\d+)⟧`)

// hideByHTML asks the reader of HTML about a page that has the text's tags, and a number in place of each other part.
// A tag's own number stands inside its element, so that it goes with what it hides.
func hideByHTML(source []byte, raw []span, all sights) error {
	if len(raw) == 0 {
		return nil
	}
	page := bytes.NewBufferString("<!doctype html><body>")
	var parts []span
	at, inStyle := 0, false
	number := func(end int) {
		if inStyle {
			fmt.Fprintf(page, "/*⟦%d⟧*/", len(parts))
		} else {
			fmt.Fprintf(page, "⟦%d⟧", len(parts))
		}
		parts, at = append(parts, span{at, end}), end
	}
	for _, s := range raw {
		number(s.start)
		for tokens := markup.NewTokenizer(bytes.NewReader(source[s.start:s.end])); tokens.Next() != markup.ErrorToken; {
			end := at + len(tokens.Raw())
			written := strings.ReplaceAll(string(tokens.Raw()), "⟦", "")
			switch token := tokens.Token(); {
			case token.Type == markup.EndTagToken:
				number(end)
				page.WriteString(written)
				inStyle = false
			case token.Type == markup.StartTagToken, token.Type == markup.SelfClosingTagToken, inStyle:
				page.WriteString(written)
				inStyle = inStyle || token.Data == "style"
				number(end)
			default:
				number(end)
			}
		}
	}
	number(len(source))
	seen := slices.Repeat([]sight{hidden}, len(parts))
	err := extract.EachShown(page.Bytes(), func(text string, isSure bool) {
		for _, found := range partNumber.FindAllStringSubmatch(text, -1) {
			i, err := strconv.Atoi(found[1])
			if err != nil || i >= len(seen) {
				continue // the text has spelt one itself
			}
			if seen[i] = maybeHidden; isSure {
				seen[i] = shown
			}
		}
	})
	// An element that is never closed may be a tag that prose speaks of, and viewers differ about where it ends.
	for i := len(parts) - 1; i >= 0 && seen[i] == hidden; i-- {
		seen[i] = maybeHidden
	}
	for i, part := range parts {
		all.raise(part, seen[i])
	}
	return err
}
