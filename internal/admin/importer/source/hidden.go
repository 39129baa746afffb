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

	"larkmoor.example/picket/internal/admin/importer/extract"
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
	all, tildes := make(sights, len(source)), &tildeParser{InlineParser: extension.NewStrikethroughParser()}
	reader := goldmark.New(goldmark.WithExtensions(extension.Table),
		goldmark.WithParserOptions(parser.WithInlineParsers(util.Prioritized(tildes, 500)))).Parser()
	document := reader.Parse(text.NewReader(source))
	tildes.strike(source, all)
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

// A tildeParser notes the runs of tildes that it meets, since the tree doesn't say where struck text begins and ends.
type tildeParser struct {
	parser.InlineParser
	runs []*parser.Delimiter
}

func (p *tildeParser) Parse(parent ast.Node, block text.Reader, context parser.Context) ast.Node {
	node := p.InlineParser.Parse(parent, block, context)
	if run, ok := node.(*parser.Delimiter); ok {
		p.runs = append(p.runs, run)
	}
	return node
}

// strike hides what lies between two runs. Viewers differ about single tildes.
// Those that begin within a word mark a subscript or a range.
func (p *tildeParser) strike(source []byte, all sights) {
	slices.SortFunc(p.runs, func(a, b *parser.Delimiter) int { return a.Segment.Start - b.Segment.Start })
	var open []*parser.Delimiter
	for _, run := range p.runs {
		last := len(open) - 1
		switch {
		case run.Length == run.OriginalLength: // it has no partner
		case last < 0 || !run.CanClose:
			open = append(open, run)
		default:
			struck := maybeHidden
			before, _ := utf8.DecodeLastRune(source[:open[last].Segment.Start])
			if open[last].OriginalLength == 1 && (unicode.IsLetter(before) || unicode.IsDigit(before) || before == '%') {
				struck = shown
			}
			if run.OriginalLength > 1 && open[last].OriginalLength > 1 {
				struck = hidden
			}
			all.raise(span{open[last].Segment.Start, run.Segment.Start + run.OriginalLength}, struck)
			open = open[:last]
		}
	}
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
