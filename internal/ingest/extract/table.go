package extract

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
)

const (
	// mostColumns bounds the columns that one cell may span, as browsers do.
	mostColumns = 1000
	// A cell that spans rows is repeated in each, unless it is longer than longestRepeated bytes.
	longestRepeated = 200
)

// A cell is one column's share of a row.
type cell struct {
	paragraphs  []Paragraph
	hasPictures bool
}

func (b *builder) captureCell(read func()) cell {
	pictures := b.pictures - b.buttons
	paragraphs := b.capture(read)
	return cell{paragraphs, b.pictures-b.buttons > pictures}
}

// repeated returns what a cell puts in the later rows that it spans.
func (c cell) repeated() cell {
	if line := oneLine(c.paragraphs); line.Text != "" && len(line.Text) <= longestRepeated {
		line.Page = 0
		return cell{paragraphs: []Paragraph{line}}
	}
	return cell{}
}

// isArticle reports whether a cell has headings or tables of its own, or more text than a chunk takes.
func (c cell) isArticle() bool {
	const long = 1000 // bytes
	return slices.ContainsFunc(c.paragraphs, func(p Paragraph) bool { return p.Heading || p.Row }) ||
		len(oneLine(c.paragraphs).Text) > long
}

// addRow writes a row as one line, in which an empty cell keeps its place.
// A table that has one column, or one row with an article in it, only frames its text, which is then read as any other.
func (b *builder) addRow(cells []cell, isOnlyRow bool) {
	if len(cells) == 1 || isOnlyRow && slices.ContainsFunc(cells, cell.isArticle) {
		for _, c := range cells {
			b.add(c.paragraphs...)
		}
		return
	}
	if !slices.ContainsFunc(cells, func(c cell) bool { return len(c.paragraphs) > 0 }) {
		return
	}
	row, texts := Paragraph{Row: true}, make([]string, len(cells))
	for i, c := range cells {
		line := oneLine(c.paragraphs)
		if line.Text == "" && c.hasPictures && !isOnlyRow { // it may be a tick or a cross
			b.doubt("a picture in a table")
			line.Text = gap
		}
		texts[i] = strings.ReplaceAll(line.Text, "|", "¦")
		row.Page, row.pieces = cmp.Or(row.Page, line.Page), append(row.pieces, line.pieces...)
	}
	row.Text, row.Page = b.foldLine(strings.Join(texts, " | ")), cmp.Or(row.Page, b.page)
	// Spans may make far more text than the file has, so each row counts once more.
	if b.size += len(row.Text); b.size <= maxText {
		b.add(row)
	}
}

// oneLine puts a semicolon between paragraphs, and between lines that would run two numbers together.
func oneLine(paragraphs []Paragraph) (all Paragraph) {
	var text strings.Builder
	for _, p := range paragraphs {
		for i, line := range strings.Split(p.Text, "\n") {
			before := text.String()
			switch {
			case before == "":
			case i == 0 && !p.continues && !isFinished(before) && !strings.HasSuffix(before, ","),
				endsInDigit(before) && unicode.IsDigit(firstLetter(line)):
				text.WriteString("; ")
			default:
				text.WriteString(" ")
			}
			text.WriteString(foldFields(line))
		}
		all.Page, all.pieces = cmp.Or(all.Page, p.Page), append(all.pieces, p.pieces...)
	}
	all.Text = text.String()
	return all
}
