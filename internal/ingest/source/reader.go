package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/ingest/memo"
)

// ReaderOptions say what a Reader makes of files.
type ReaderOptions struct {
	// Fields names the fields of front matter that are metadata.
	Fields     []string
	Converters convert.Set
	// ConvertLimit is the time for one conversion. Zero means convert.DefaultLimit.
	ConvertLimit time.Duration
	// Retry converts again the files whose conversion has failed in an earlier run.
	Retry bool
	// CacheDir, unless it is empty, keeps what is made of each file for later runs of the program that Build names.
	// Conversions are kept for every build.
	CacheDir, Build string
}

// A Reader makes documents of files' bytes. It is for one run, and safe for concurrent use.
type Reader struct {
	ReaderOptions
	ctx context.Context //nolint:containedctx // it ends the run's conversions

	parsed, converted memo.Store
	flights           singleflight.Group
	// recent has outcomes of this run, by memo.Key, and recentSize is about their size.
	recent     sync.Map
	recentSize atomic.Int64
}

// NewReader returns a reader whose conversions end with the context.
func NewReader(ctx context.Context, options ReaderOptions) *Reader {
	r := &Reader{ReaderOptions: options, ctx: ctx}
	if options.CacheDir != "" {
		r.parsed = memo.Only(filepath.Join(options.CacheDir, "parsed"), options.Build)
		r.converted = memo.Store(filepath.Join(options.CacheDir, "converted"))
	}
	return r
}

// Content is what a file shows.
type Content struct {
	// Document has no id, and no title unless the file has one of its own. It is nil if the file holds no text.
	Document *picketv1.Document
	// Doubts say where the document may differ from what the file's readers see.
	Doubts []string
}

// Reads reports whether a file is named like one that becomes a document.
func (r *Reader) Reads(name string) bool {
	return IsText(name) || IsRich(name) || r.Converters[extensionOf(name)] != nil
}

// Way stands for the options that bear on what is made of a file.
func (r *Reader) Way() string { return fmt.Sprintf("%q %q %v", r.Fields, r.Converters, r.ConvertLimit) }

func extensionOf(name string) string { return strings.ToLower(strings.TrimPrefix(path.Ext(name), ".")) }

// Read returns the content of a file, of which it needs only the name's ending and the bytes. The caller may change it.
// styleSheet returns the sheet that a page links to, or nil, and may itself be nil.
//
// If extract.IsTextless holds for the error, the file is sound. If it is a Passing, the file may be read another time.
func (r *Reader) Read(name string, data []byte, styleSheet func(href string) []byte) (Content, error) {
	if IsText(name) {
		return readPlain(name, data, r.Fields)
	}
	if kindOf(name, data) == html && r.Converters[extensionOf(name)] == nil { // its bytes alone may not decide its text
		return r.readPage(name, data, styleSheet)
	}
	return r.remember(r.parsed, memo.KeyOf(extensionOf(name)+r.Way(), data), func() (Content, error) {
		return r.parseFile(name, data)
	})
}

// errLinked keeps a page's content out of the cache.
var errLinked = Passing{errors.New("the page has a style sheet")}

func (r *Reader) readPage(name string, data []byte, styleSheet func(href string) []byte) (Content, error) {
	var linked *outcome
	content, err := r.remember(r.parsed, memo.KeyOf(extensionOf(name)+r.Way(), data), func() (Content, error) {
		isLinked := false
		content, err := readHTML(name, data, func(href string) []byte {
			if isLinked = true; styleSheet == nil {
				return nil
			}
			return styleSheet(href)
		})
		if isLinked {
			linked = &outcome{content, err}
			return Content{}, errLinked
		}
		return content, err
	})
	switch {
	case linked != nil:
		return linked.Content, linked.err
	case errors.Is(err, errLinked): // another file has the same bytes, and maybe other sheets
		return readHTML(name, data, styleSheet)
	}
	return content, err
}

func readHTML(name string, data []byte, styleSheet func(href string) []byte) (Content, error) {
	read := extract.HTML
	if extensionOf(name) == "xhtml" {
		read = extract.XHTML
	}
	if styleSheet == nil {
		styleSheet = func(string) []byte { return nil }
	}
	text, err := read(data, styleSheet)
	return contentOf(text, ""), err
}

// parse reads a file or an attachment. A library that fails on damaged bytes stops no other file.
func (r *Reader) parse(name string, data []byte, u *unpacking) (content Content, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			content, err = Content{}, fmt.Errorf("it is damaged in a way that its reader doesn't expect: %.100v", cause)
		}
	}()
	if len(data) == 0 {
		return Content{}, nil
	}
	if extension := extensionOf(name); r.Converters[extension] != nil {
		return r.convert(r.Converters[extension], extension, data)
	}
	if IsText(name) {
		return readPlain(name, data, nil)
	}
	var text extract.Text
	switch kind := kindOf(name, data); kind {
	case pdf:
		return r.readPDF(data)
	case html:
		return readHTML(name, data, nil)
	case eml, msg:
		return r.readMessage(kind, data, u)
	default:
		text, err = readOffice(kind, data, &u.reading)
		return contentOf(text, kind), err
	}
}

func readOffice(kind string, data []byte, reading *extract.Reading) (extract.Text, error) {
	switch kind {
	case word:
		return extract.Word(data)
	case sheets:
		return reading.Workbook(data)
	case slides:
		return reading.Slides(data)
	}
	return extract.Text{}, errCannotRead(cmp.Or(kind, "such"))
}

// readPDF serves the pages that have text even if the others can't be converted.
func (r *Reader) readPDF(data []byte) (Content, error) {
	text, err := extract.PDF(data)
	own, command := contentOf(text, pdf), r.Converters[convert.Scan]
	if command == nil || !text.HasScans && !errors.Is(err, extract.ErrScan) {
		return own, err
	}
	converted, failure := r.convert(command, "pdf", data)
	switch {
	case failure == nil && converted.Document != nil, errors.As(failure, new(Passing)):
		return converted, failure
	case err != nil:
		return Content{}, unconverted{cmp.Or(failure, errNoText)}
	}
	own.Doubts = append(own.Doubts, cmp.Or(failure, errNoText).Error())
	return own, nil
}

var errNoText = errors.New("its converter found no text")

// An unconverted is the error of a scan that stays one.
type unconverted struct{ error }

func (unconverted) Unwrap() error { return extract.ErrScan }

func (r *Reader) convert(command convert.Command, extension string, data []byte) (Content, error) {
	limit := cmp.Or(r.ConvertLimit, convert.DefaultLimit)
	return r.remember(r.converted, memo.KeyOf(fmt.Sprintf("%s %q", extension, command), data), func() (Content, error) {
		output, err := command.Run(r.ctx, extension, data, limit)
		if errors.As(err, new(convert.Failure)) {
			return Content{}, fmt.Errorf("it can't be converted, and only --retry tries again: %w", err)
		} else if err != nil {
			return Content{}, Passing{fmt.Errorf("it can't be converted: %w", err)}
		}
		content, err := (&Reader{}).parseFile(nameByContent(output), output)
		if errors.Is(err, extract.ErrScan) {
			return Content{}, unconverted{errNoText}
		} else if err != nil {
			return Content{}, fmt.Errorf("what its converter made can't be read: %w", err)
		}
		if content.Document != nil && kindOf("", output) == pdf {
			content.Document.EarlierReading = nil // no earlier release has read it
		}
		return content, nil
	})
}
