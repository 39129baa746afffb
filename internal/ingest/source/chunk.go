package source

import (
	"cmp"
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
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
	tableRule   = regexp.MustCompile(`(?m)^[ \t>|:-]*(-[ :]*\||\|[ :]*-)[ |:-]*$`)
	lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")

	// cuts are the places to cut a long paragraph, best first.
	cuts = []*regexp.Regexp{
		regexp.MustCompile(`[.!?]["'”’)]*\s|[。！？]`),
		regexp.MustCompile(`[;:\n]\s*|[；，、]`),
		regexp.MustCompile(`\s`),
	}
)

type paragraph struct {
	text                                string
	heading, isRow, isTable, startsPage bool
	// In a text file, it has the lines from firstLine up to endLine.
	firstLine, endLine int
}

// A chunk has text from the paragraphs at the positions first to last.
type chunk struct {
	text        string
	first, last int
}

// A reading is a text or Markdown file, without what its author didn't mean to be shown.
type reading struct {
	matter frontMatter
	chunks []chunk
	doubts []string
	// earlier is what releases 0.1.1 and 0.1.2 made of it, if that differs.
	earlier *picketv1.EarlierReading
}

func readText(text string, markdown bool) (r reading, err error) {
	text = strings.ReplaceAll(lineEndings.Replace(text), "\n\ufeff", "\n") // files that were joined keep their marks
	if !markdown {
		r.chunks = chunksOf(paragraphs(text, false))
		return r, nil
	}
	if r.matter, text, r.doubts, err = shownOf(text); err != nil {
		return r, err
	}
	seen, err := dropHidden(text)
	if err != nil {
		return r, err
	}
	old := paragraphs(text, true)
	all, origins := slices.Clone(old), func(i int) []int { return []int{i} }
	if seen != nil {
		all, r.doubts = paragraphs(seen.text, true), append(r.doubts, seen.doubts...)
		origins = func(i int) []int { return paragraphsAt(old, seen.lines[all[i].firstLine], seen.lines[all[i].endLine]) }
	}
	for i := range all {
		if seen != nil {
			all[i].text = extract.WithoutUnsure(all[i].text)
		}
		all[i].isTable = strings.Contains(all[i].text, "|") && tableRule.MatchString(all[i].text)
	}
	oldTitle := cmp.Or(r.matter.title, headingOf(old))
	r.matter.title, r.chunks = cmp.Or(r.matter.title, headingOf(all)), markdownChunks(all)
	if slices.Equal(all, old) {
		return r, nil
	}
	if earlier := markdownChunks(old); oldTitle != r.matter.title || !isSameText(earlier, r.chunks) {
		r.earlier = &picketv1.EarlierReading{Title: oldTitle, Passages: passagesOf(earlier, r.chunks, origins)}
	}
	return r, nil
}

// paragraphsAt returns the positions of those that have any of the lines from first up to end.
func paragraphsAt(all []paragraph, first, end int) (positions []int) {
	i := sort.Search(len(all), func(i int) bool { return all[i].endLine > first })
	for ; i < len(all) && all[i].firstLine < end; i++ {
		positions = append(positions, i)
	}
	return positions
}

func markdownChunks(all []paragraph) []chunk {
	chunks := chunksOf(all)
	for i := range chunks {
		chunks[i].text = joinBrokenWords(chunks[i].text)
	}
	return chunks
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
func shownOf(markdown string) (matter frontMatter, shown string, doubts []string, err error) {
	matter, body, err := cutFrontMatter(markdown)
	if err != nil {
		return matter, "", nil, err
	}
	bare, doubts, err := dropComments([]byte(body))
	if shown = string(bare); err == nil && body == markdown {
		matter, shown, err = cutFrontMatter(shown) // a tool may have put its notice above the front matter
	}
	return matter, shown, doubts, err
}

// headingOf returns the Markdown heading that begins a text, if any.
func headingOf(all []paragraph) string {
	if len(all) > 0 && all[0].heading && len(all[0].text) <= longChunk {
		if found := heading.FindStringSubmatch(all[0].text); found != nil {
			return found[1]
		}
	}
	return ""
}

// split cuts a text into chunks. The title is a Markdown heading that begins it, if any.
func split(text string, markdown bool) (title string, chunks []string) {
	all := paragraphs(text, markdown)
	for _, c := range chunksOf(all) {
		chunks = append(chunks, c.text)
	}
	return headingOf(all), chunks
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
		for _, piece := range p.pieces() {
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

// pieces cuts a Markdown table between its rows, unless one is too long by itself.
func (p paragraph) pieces() (pieces []string) {
	if !p.isTable {
		if pieces = cut(p.text); p.isRow {
			keepColumns(pieces)
		}
		return pieces
	}
	for row := range strings.SplitSeq(p.text, "\n") {
		if last := len(pieces) - 1; last >= 0 && len(pieces[last])+len(row) < longChunk {
			pieces[last] += "\n" + row
		} else {
			pieces = append(pieces, paragraph{text: row, isRow: true}.pieces()...)
		}
	}
	return pieces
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
	number := 0
	end := func() {
		if text := strings.TrimSpace(strings.Join(lines, "\n")); text != "" {
			all = append(all, paragraph{text: text, firstLine: number - len(lines), endLine: number})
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
			all = append(all, paragraph{text: strings.TrimSpace(line), heading: true, firstLine: number, endLine: number + 1})
		default:
			lines = append(lines, line)
		}
		number++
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
