package source

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/ingest/textfile"
)

const (
	maxRichFile, maxStyleSheet = 512 << 20, 8 << 20
	// leastRichSize puts few such files in a batch, so that all cores get some.
	leastRichSize = 256 << 10
	// mostRemembered is how much text is kept between an import's readings of its files.
	mostRemembered = 256 << 20
)

// richFiles reads PDF, Word and HTML files, which is slow enough to be worth doing once.
type richFiles struct {
	texts sync.Map // by path
	size  atomic.Int64
}

func (r *richFiles) item(file TextFile) Item {
	var doubts []string
	decode := func() (*picketv1.Document, error) {
		if text, known := r.texts.Load(file.Path); known {
			doubts = text.(extract.Text).Doubts
			return richDocument(file, text.(extract.Text)), nil
		}
		text, err := readRich(file)
		if err != nil {
			return nil, err
		}
		doc := richDocument(file, text)
		doubts = text.Doubts
		if r.size.Add(int64(doc.SizeVT())) <= mostRemembered {
			r.texts.Store(file.Path, text)
		}
		return doc, nil
	}
	return Item{
		At: textfile.Position{File: file.Path}, Size: max(int(file.Size), leastRichSize),
		Decode: decode, Doubts: func() []string { return doubts },
	}
}

func readRich(file TextFile) (extract.Text, error) {
	if file.Size > maxRichFile {
		return extract.Text{}, fmt.Errorf("the file is larger than %d MiB", maxRichFile>>20)
	}
	data, err := os.ReadFile(file.Path)
	if err != nil || len(data) == 0 {
		return extract.Text{}, err
	}
	switch kind := kindOf(file.Path, data[:min(len(data), HeadSize)]); kind {
	case pdf:
		return extract.PDF(data)
	case word:
		return extract.Word(data)
	case html:
		read := extract.HTML
		if strings.EqualFold(filepath.Ext(file.Path), ".xhtml") {
			read = extract.XHTML
		}
		return read(data, func(href string) []byte { return styleSheet(filepath.Dir(file.Path), href) })
	default:
		return extract.Text{}, errCannotRead(kind)
	}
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

// richDocument returns nil for a file that holds no text.
func richDocument(file TextFile, text extract.Text) *picketv1.Document {
	if len(text.Paragraphs) == 0 {
		return nil
	}
	doc := &picketv1.Document{Id: file.ID, Title: cmp.Or(titleOf(text), file.stem())}
	chunks := pagedChunks(text.Paragraphs)
	for _, c := range chunks {
		stored := &picketv1.Chunk{Text: c.text}
		if page := text.Paragraphs[c.first].Page; page > 0 {
			stored.Metadata = map[string]string{"page": strconv.Itoa(page)}
		}
		doc.Chunks = append(doc.Chunks, stored)
	}
	doc.EarlierReading = earlierReading(text, chunks)
	return doc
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
		paragraphs[i] = paragraph{text: p.Text, heading: p.Heading, isRow: p.Row, startsPage: i > 0 && p.Page != all[i-1].Page}
	}
	return chunksOf(paragraphs)
}
