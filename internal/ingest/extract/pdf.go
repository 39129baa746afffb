package extract

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	pdferrors "github.com/klippa-app/go-pdfium/errors"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

const (
	mostPages = 20_000
	// pdfMemory bounds each reader, and pageTimeout the work on any one page.
	pdfMemory, wasmPage = 1 << 30, 64 << 10
	pageTimeout         = 2 * time.Minute
)

// readers run PDFium in WebAssembly, where it can reach no file.
var readers = sync.OnceValues(func() (pdfium.Pool, error) {
	most := min(runtime.GOMAXPROCS(0), 8)
	return webassembly.Init(webassembly.Config{
		Context: experimental.WithCompilationWorkers(context.Background(), most),
		MaxIdle: most, MaxTotal: most, ReuseWorkers: true,
		FSConfig: wazero.NewFSConfig(), Stdout: io.Discard, Stderr: io.Discard,
		RuntimeConfig: wazero.NewRuntimeConfig().WithMemoryLimitPages(pdfMemory / wasmPage).WithCloseOnContextDone(true).
			WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling),
	})
})

// PDF draws each page, and reads the words that leave a mark on it.
func PDF(data []byte) (Text, error) { return withReader(data, readPDF) }

// A pdfReading calls progress before each page.
type pdfReading[T any] func(reader pdfium.Pdfium, document references.FPDF_DOCUMENT, pages int, progress func()) (T, error)

func withReader[T any](data []byte, read pdfReading[T]) (none T, _ error) {
	pool, err := readers()
	if err != nil {
		return none, err
	}
	reader, err := pool.GetInstanceWithContext(context.Background())
	if err != nil {
		return none, err
	}
	watchdog := time.AfterFunc(pageTimeout, func() { _ = reader.Kill() }) // the call under way then fails
	result, err := openPDF(reader, data, read, func() { watchdog.Reset(pageTimeout) })
	if !watchdog.Stop() {
		return none, fmt.Errorf("one of its pages takes over %v to draw", pageTimeout)
	}
	if err != nil {
		_ = reader.Kill() // its memory may be spent
		return none, err
	}
	return result, reader.Close()
}

func openPDF[T any](reader pdfium.Pdfium, data []byte, read pdfReading[T], progress func()) (none T, _ error) {
	opened, err := reader.OpenDocument(&requests.OpenDocument{File: &data})
	if errors.Is(err, pdferrors.ErrPassword) || errors.Is(err, pdferrors.ErrSecurity) {
		return none, ErrLocked
	} else if err != nil {
		return none, fmt.Errorf("it is no PDF, or is damaged: %w", err)
	}
	count, err := reader.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: opened.Document})
	if err != nil {
		return none, err
	}
	if count.PageCount > mostPages {
		return none, fmt.Errorf("it has %d pages; the limit is %d", count.PageCount, mostPages)
	}
	return read(reader, opened.Document, count.PageCount, progress)
}

func readPDF(reader pdfium.Pdfium, document references.FPDF_DOCUMENT, pages int, progress func()) (Text, error) {
	earlier := newEarlierBuilder()
	b := builder{cited: newCitations(&earlier)}
	previous := builder{cited: b.cited, asPrevious: true}
	recent := builder{cited: b.cited, asRecent: true}
	var textless []int // pages that aren't blank
	var hasStamps, hasText bool
	for b.page = 1; b.page <= pages && b.size <= maxText; b.page++ {
		progress()
		older, drawn, err := drawPage(reader, document, b.page-1)
		if err != nil {
			return Text{}, fmt.Errorf("page %d can't be read: %w", b.page, err)
		}
		earlier.page, previous.page, recent.page = b.page, b.page, b.page
		clear(b.cited.numbers)
		older.writeEarlier(&earlier)
		older.writeTo(&previous)
		drawn.writeTo(&recent)
		before := b.size
		switch isStampedScan := drawn.writeTo(&b); {
		case isStampedScan:
			hasStamps = true
		case b.size > before:
			hasText = true
		case drawn.hasContrast(drawn.picture.Rect):
			textless = append(textless, b.page)
		}
	}
	if hasStamps && !hasText {
		return Text{}, ErrScan
	}
	if len(textless) > 0 && len(b.Paragraphs) > 0 {
		b.Doubts = append(b.Doubts, fmt.Sprintf(
			"no text is served from %d of its pages, first page %d; if they are scans, run it through OCR",
			len(textless), textless[0]))
	}
	b.HasScans = len(textless) > 0
	b.Doubts, b.pictures = append(b.Doubts, unreadParts(reader, document)...), len(textless)
	b.Paragraphs, previous.Paragraphs = joinPages(b.Paragraphs), joinPages(previous.Paragraphs)
	return b.finishAfter(&earlier, &previous, func() *builder {
		recent.Paragraphs = joinPages(recent.Paragraphs)
		return &recent
	})
}

// unreadParts returns a doubt for what a file has besides its pages.
func unreadParts(reader pdfium.Pdfium, document references.FPDF_DOCUMENT) (doubts []string) {
	attached, err := reader.FPDFDoc_GetAttachmentCount(&requests.FPDFDoc_GetAttachmentCount{Document: document})
	if err != nil || attached.AttachmentCount > 0 {
		doubts = append(doubts, "the files that are attached to it are left out")
	}
	form, err := reader.FPDF_GetFormType(&requests.FPDF_GetFormType{Document: document})
	if err != nil || form.FormType == enums.FPDF_FORMTYPE_XFA_FULL {
		doubts = append(doubts, "its XFA form is left out; print it to a new PDF")
	}
	return doubts
}

// drawnSize is a page's longer side in pixels, which gives A4 about 100 to the inch.
const drawnSize = 1200

// sizeToDraw gives a page that is longer than legal paper as many pixels to the inch, as far as memory allows.
func (p *pdfPage) sizeToDraw() int {
	const longestPaper, pixelsPerPoint, mostPixels, longest = 1010, 1.4, 24 << 20, 60_000
	page := ask(p, p.reader.GetPageSize, requests.GetPageSize{Page: p.page})
	length := max(page.Width, page.Height)
	if length <= longestPaper {
		return drawnSize
	}
	return int(min(longest, length*min(pixelsPerPoint, math.Sqrt(mostPixels/(page.Width*page.Height)))))
}

// A view is a page, as one reading has it.
type view struct {
	*pdfPage
	drawn *drawnPage
}

func (p *pdfPage) view() (_ view, hasFields bool) {
	drawn := &drawnPage{picture: p.draw()}
	p.toPixels = p.transform(drawn.picture.Rect.Size())
	hasFields = p.readAnnotations(drawn)
	p.findStrokes()
	drawn.strokes, drawn.images, drawn.rounds = p.strokes, p.images, p.rounds
	return view{p, drawn}, hasFields
}

func (v view) readWords() {
	v.struckLetters, v.underline = nil, underline{}
	v.drawn.words = v.words()
	v.drawn.struckLetters = v.struckLetters
}

// drawPage returns a page as the older readings have it, and with the sight of its words judged.
func drawPage(reader pdfium.Pdfium, document references.FPDF_DOCUMENT, index int) (older, judged *drawnPage, err error) {
	page := requests.Page{ByIndex: &requests.PageByIndex{Document: document, Index: index}}
	p := &pdfPage{reader: reader, document: document, page: page, size: drawnSize}
	p.turnUpright()
	old, hasFields := p.view()
	old.readWords()
	size := p.sizeToDraw()
	now := view{new(*p), new(*old.drawn)}
	now.drawn.words, now.drawn.doubts = slices.Clone(old.drawn.words), slices.Clone(old.drawn.doubts)
	if size != drawnSize {
		now, _ = (&pdfPage{reader: reader, document: document, page: page, size: size, err: p.err}).view()
	}
	if len(now.texts) > 0 {
		now.ground = now.drawWith(func(textKey) bool { return false })
		if size != drawnSize || len(old.struckLetters) > 0 || now.hasNestedText || now.hasUnevenNumber {
			now.readWords()
		}
		now.judge(now.drawn.words)
		now.doubtCrossed(now.drawn.words)
	}
	if hasFields {
		p.readFields(old, now)
	}
	return old.drawn, now.drawn, cmp.Or(p.err, now.err)
}

func (p *pdfPage) draw() *image.Gray {
	rendered := ask(p, p.reader.RenderPageInPixels, requests.RenderPageInPixels{
		Page: p.page, Width: p.size, Height: p.size,
		RenderFlags: enums.FPDF_RENDER_FLAG_ANNOT, ImageFormat: requests.RenderImageFormatGrayscale,
	})
	if p.err != nil {
		return &image.Gray{}
	}
	defer rendered.Cleanup()
	return copyOf(rendered.Result.RenderedImage)
}
