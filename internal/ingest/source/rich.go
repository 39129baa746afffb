package source

import (
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/schema/validate"
)

const (
	maxRichFile, maxStyleSheet = 512 << 20, 8 << 20
	// maxTextFile leaves room for UTF-16.
	maxTextFile = 2*validate.MaxRequestBytes + 4
	// leastRichSize puts few such files in a batch, so that all cores get some.
	leastRichSize = 256 << 10
)

// ReadFile is Read for a file on this machine.
func (r *Reader) ReadFile(name string) (Content, error) {
	info, err := os.Stat(name)
	switch {
	case err != nil:
		return Content{}, Passing{err}
	case !info.Mode().IsRegular():
		return Content{}, Passing{fmt.Errorf("%s is no regular file", name)}
	case IsText(name) && info.Size() > maxTextFile:
		return Content{}, errTextTooLarge
	case info.Size() > maxRichFile:
		return Content{}, fmt.Errorf("the file is larger than %d MiB", maxRichFile>>20)
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return Content{}, Passing{err}
	}
	return r.Read(name, data, func(href string) []byte { return styleSheet(filepath.Dir(name), href) })
}

// ScannedPages is extract.ScannedPages. Any other kind of file has none, and nor has one that the import names as unreadable.
func ScannedPages(name string) (none extract.Scans) {
	if kindOf(name, nil) != pdf {
		return none
	}
	if info, err := os.Stat(name); err != nil || info.Size() == 0 || info.Size() > maxRichFile {
		return none
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return none
	}
	pages, _ := extract.ScannedPages(data)
	return pages
}

// styleSheet reads a sheet that lies on disk, relative to its page. A path that
// begins with a slash is from the site's root, which is taken to be the nearest folder above that has it.
func styleSheet(folder, href string) []byte {
	link, err := url.Parse(href)
	if err != nil || link.IsAbs() || link.Host != "" {
		return nil
	}
	name := filepath.Join(folder, link.Path)
	info, err := os.Stat(name)
	if above, _ := filepath.Abs(filepath.Join(folder, "..")); err != nil && path.IsAbs(link.Path) && above != folder {
		return styleSheet(above, href)
	}
	if err != nil || !info.Mode().IsRegular() || info.Size() > maxStyleSheet {
		return nil
	}
	sheet, _ := os.ReadFile(name) // a browser would go on without it too
	return sheet
}

// contentOf takes the kind of file that the text comes from.
func contentOf(text extract.Text, kind string) Content {
	if len(text.Paragraphs) == 0 {
		return Content{Doubts: text.Doubts}
	}
	doc, chunks := &picketv1.Document{}, pagedChunks(text.Paragraphs)
	if kind == sheets && len(chunks) > validate.MaxChunks {
		chunks = fewerChunks(chunks, text.Paragraphs)
	}
	var section, headings string
	for _, c := range chunks {
		first, labels := text.Paragraphs[c.first], map[string]string{}
		if first.Section != section {
			section, headings = first.Section, ""
		}
		switch {
		case first.Page > 0:
			labels["page"] = strconv.Itoa(first.Page)
		case kind == slides:
			labels["slide"] = section
		case kind == sheets && headings != "":
			labels["sheet"], labels["headings"] = shortened(section, longestValue), headings
		case kind == sheets:
			labels["sheet"], headings = shortened(section, longestValue), headingsIn(text.Paragraphs[c.first:c.last+1])
		default:
			labels = nil
		}
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: c.text, Metadata: labels})
	}
	if kind != sheets { // whose headings only name its sheets
		doc.Title = titleOf(text)
	}
	if text.Earlier != nil {
		doc.EarlierReading = earlierReading(text, chunks)
	}
	return Content{doc, text.Doubts}
}

// fewerChunks joins those of one sheet until they are long, for a workbook with more than a document takes.
func fewerChunks(chunks []chunk, all []extract.Paragraph) (joined []chunk) {
	for _, c := range chunks {
		last := len(joined) - 1
		if last < 0 || len(joined[last].text) >= longChunk || all[joined[last].first].Section != all[c.first].Section {
			joined = append(joined, c)
		} else {
			joined[last].text, joined[last].last = joined[last].text+"\n\n"+c.text, c.last
		}
	}
	return joined
}

// headingsIn returns the first row with several values. It goes with the later chunks of its sheet as metadata.
// In their text, its retraction would hold back every one of them.
func headingsIn(rows []extract.Paragraph) string {
	i := slices.IndexFunc(rows, func(p extract.Paragraph) bool { return p.Row && strings.Contains(strings.TrimLeft(p.Text, "| "), "|") })
	if i < 0 {
		return ""
	}
	return shortened(rows[i].Text, longChunk)
}

// titleOf returns a file's own title, or else the heading that begins it, if any.
func titleOf(text extract.Text) string {
	if all := text.Paragraphs; text.Title == "" && len(all) > 0 && all[0].Heading && len(all[0].Text) <= longChunk {
		return all[0].Text
	}
	return text.Title
}

func pagedChunks(all []extract.Paragraph) []chunk {
	paragraphs := make([]paragraph, len(all))
	for i, p := range all {
		startsPage := i > 0 && (p.Page != all[i-1].Page || p.Section != all[i-1].Section)
		paragraphs[i] = paragraph{text: p.Text, heading: p.Heading, isRow: p.Row, startsPage: startsPage}
	}
	return chunksOf(paragraphs)
}
