package source

import (
	"cmp"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"larkmoor.example/picket/internal/admin/importer/extract"
)

// A chunk is what can be retracted alone, and the embedding holds a few dozen
// words well. So a paragraph stays whole and alone unless it is very short or very long.
// Changing any of this makes the next import of a folder write new versions.
const (
	shortChunk = 120  // bytes; a shorter one is joined to the next
	longChunk  = 1000 // bytes; a longer paragraph is cut
)

var (
	heading     = regexp.MustCompile(`^ {0,3}#{1,6}[ \t]+(.*?)(?:[ \t]+#+)?$`)
	codeFence   = regexp.MustCompile("^ {0,3}(```|~~~)")
	lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")

	// cuts are the places to cut a long paragraph, best first.
	cuts = []*regexp.Regexp{
		regexp.MustCompile(`[.!?]["'”’)]*\s|[。！？]`),
		regexp.MustCompile(`[;:\n]\s*|[；，、]`),
		regexp.MustCompile(`\s`),
	}
)

type paragraph struct {
	text                       string
	heading, isRow, startsPage bool
}

// A chunk has text from the paragraphs at the positions first to last.
type chunk struct {
	text        string
	first, last int
}

// readText returns the front matter and the chunks of a file, without what its author didn't mean to be shown.
func readText(text string, markdown bool) (matter frontMatter, chunks []string, err error) {
	text = strings.ReplaceAll(lineEndings.Replace(text), "\n\ufeff", "\n") // files that were joined keep their marks
	if markdown {
		if matter, text, err = shownOf(text); err != nil {
			return matter, nil, err
		}
	}
	firstHeading, chunks := split(text, markdown)
	matter.title = cmp.Or(matter.title, firstHeading)
	for i := 0; markdown && i < len(chunks); i++ {
		chunks[i] = joinBrokenWords(chunks[i])
	}
	return matter, chunks, nil
}

// joinBrokenWords drops the line ends that wrapping has put into Chinese or Japanese words, as a browser does.
func joinBrokenWords(markdown string) string {
	if !strings.Contains(markdown, "\n") || strings.Contains(markdown, "```") {
		return markdown
	}
	var joined strings.Builder
	for i, line := range strings.Split(markdown, "\n") {
		if i > 0 && !extract.BreaksWord(joined.String(), line) {
			joined.WriteString("\n")
		}
		joined.WriteString(line)
	}
	return joined.String()
}

// shownOf returns Markdown without its front matter and comments, and that front matter.
func shownOf(markdown string) (matter frontMatter, shown string, err error) {
	matter, body, err := cutFrontMatter(markdown)
	if err != nil {
		return matter, "", err
	}
	bare, err := dropComments([]byte(body))
	if err != nil || body != markdown {
		return matter, string(bare), err
	}
	return cutFrontMatter(string(bare)) // a tool may have put its notice above the front matter
}

// split cuts a text into chunks. The title is a Markdown heading that begins it, if any.
func split(text string, markdown bool) (title string, chunks []string) {
	all := paragraphs(text, markdown)
	if len(all) > 0 && all[0].heading && len(all[0].text) <= longChunk {
		title = heading.FindStringSubmatch(all[0].text)[1]
	}
	for _, c := range chunksOf(all) {
		chunks = append(chunks, c.text)
	}
	return title, chunks
}

func chunksOf(all []paragraph) (chunks []chunk) {
	var open chunk   // one that is still too short
	var hasBody bool // open holds more than headings
	flush := func() {
		if open.text != "" {
			chunks = append(chunks, open)
		}
		open, hasBody = chunk{}, false
	}
	for i, p := range all {
		if p.startsPage || p.heading && hasBody || len(open.text) >= longChunk {
			flush()
		}
		pieces := cut(p.text)
		if p.isRow {
			keepColumns(pieces)
		}
		for _, piece := range pieces {
			if open.text == "" {
				open.first = i
			} else {
				open.text += "\n\n"
			}
			open.text, open.last, hasBody = open.text+piece, i, !p.heading
			if hasBody && len(open.text) >= shortChunk {
				flush()
			}
		}
	}
	flush()
	return chunks
}

// keepColumns begins each piece of a long row with an empty cell for each column that it has left behind.
func keepColumns(pieces []string) {
	passed := 0
	for i, piece := range pieces {
		pieces[i] = strings.Repeat("| ", passed) + piece
		passed += strings.Count(piece, "|")
	}
}

func paragraphs(text string, markdown bool) (all []paragraph) {
	var lines []string
	end := func() {
		if text := strings.TrimSpace(strings.Join(lines, "\n")); text != "" {
			all = append(all, paragraph{text: text})
		}
		lines = lines[:0]
	}
	inCode := false
	for line := range strings.SplitSeq(lineEndings.Replace(text), "\n") {
		line = strings.TrimRightFunc(line, unicode.IsSpace)
		first := strings.TrimLeft(line, " ")
		first = first[:min(len(first), 1)] // which spares most lines the patterns
		if markdown && (first == "`" || first == "~") && codeFence.MatchString(line) {
			inCode = !inCode
		}
		switch {
		case line == "" && !inCode:
			end()
		case markdown && !inCode && first == "#" && heading.MatchString(line):
			end()
			all = append(all, paragraph{text: strings.TrimSpace(line), heading: true})
		default:
			lines = append(lines, line)
		}
	}
	end()
	return all
}

// cut divides a paragraph into pieces of at most longChunk bytes.
func cut(text string) (pieces []string) {
	for len(text) > longChunk {
		at := cutPoint(text)
		pieces, text = append(pieces, strings.TrimSpace(text[:at])), strings.TrimSpace(text[at:])
	}
	return append(pieces, text)
}

// cutPoint leaves at least shortChunk bytes on each side.
func cutPoint(text string) int {
	limit := min(longChunk, len(text)-shortChunk)
	for !utf8.RuneStart(text[limit]) {
		limit--
	}
	for _, place := range cuts {
		if found := place.FindAllStringIndex(text[:limit], -1); found != nil && found[len(found)-1][0] >= shortChunk {
			return found[len(found)-1][1]
		}
	}
	return limit
}
