package extract

import (
	"image"
	"slices"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/zeebo/xxh3"
)

const mostStampLetters = 8 * mostStampWords

// Scans is the pages of a PDF that show only pictures.
type Scans struct {
	// Hashes is sorted. A hash covers all of its page's pixels, so it outlasts a layer of text, a rotation and lossless
	// compression. They are stored, and must not change.
	Hashes []uint64
	// HaveLayer says that one has text that isn't seen, as from OCR. AmongTyped says that other pages are typed.
	HaveLayer, AmongTyped bool
}

// ScannedPages finds the scans in a PDF.
func ScannedPages(data []byte) (Scans, error) {
	return withReader(data, func(reader pdfium.Pdfium, document references.FPDF_DOCUMENT, pages int, progress func()) (scans Scans, _ error) {
		for index := range pages {
			progress()
			page := requests.Page{ByIndex: &requests.PageByIndex{Document: document, Index: index}}
			p := &picturePage{pdfPage: &pdfPage{reader: reader, document: document, page: page}}
			if hash := p.hash(); hash != 0 && p.err == nil {
				scans.Hashes, scans.HaveLayer = append(scans.Hashes, hash), scans.HaveLayer || p.texts > len(p.typed)
			} else if len(p.typed) > 0 {
				scans.AmongTyped = true
			}
		}
		slices.Sort(scans.Hashes)
		scans.Hashes = slices.Compact(scans.Hashes)
		return scans, nil
	})
}

// A picturePage tells a scan from a page with a logo or a letterhead.
type picturePage struct {
	*pdfPage
	pictures []references.FPDF_PAGEOBJECT
	// covered is the area of the pictures, and half that of half the page.
	covered, half int
	// typed is the text objects that are drawn, and not beneath a picture of half the page.
	typed     []references.FPDF_PAGEOBJECT
	hasShapes bool
	// texts counts all text objects.
	texts int
}

func areaOf(box image.Rectangle) int { return box.Dx() * box.Dy() }

// hash is 0 unless the page is a scan.
func (p *picturePage) hash() (sum uint64) {
	size := ask(p.pdfPage, p.reader.GetPageSize, requests.GetPageSize{Page: p.page})
	p.half = int(size.Width * size.Height / 2)
	for i := range ask(p.pdfPage, p.reader.FPDFPage_CountObjects, requests.FPDFPage_CountObjects{Page: p.page}).Count {
		found := ask(p.pdfPage, p.reader.FPDFPage_GetObject, requests.FPDFPage_GetObject{Page: p.page, Index: i})
		p.add(found.PageObject, func(x, y float64) point { return complex(x, y) })
	}
	if isBare := len(p.typed) == 0 && !p.hasShapes; !isBare && (p.covered < p.half || !p.hasOnlyAStamp()) {
		return 0
	}
	for _, picture := range p.pictures {
		bitmap := ask(p.pdfPage, p.reader.FPDFImageObj_GetBitmap, requests.FPDFImageObj_GetBitmap{ImageObject: picture}).Bitmap
		sum += xxh3.Hash(ask(p.pdfPage, p.reader.FPDFBitmap_GetBuffer, requests.FPDFBitmap_GetBuffer{Bitmap: bitmap}).Buffer)
		ask(p.pdfPage, p.reader.FPDFBitmap_Destroy, requests.FPDFBitmap_Destroy{Bitmap: bitmap})
	}
	return sum
}

func (p *picturePage) add(object references.FPDF_PAGEOBJECT, outer transform) {
	placed := func() transform {
		return outer.within(ask(p.pdfPage, p.reader.FPDFPageObj_GetMatrix, requests.FPDFPageObj_GetMatrix{PageObject: object}).Matrix)
	}
	switch ask(p.pdfPage, p.reader.FPDFPageObj_GetType, requests.FPDFPageObj_GetType{PageObject: object}).Type {
	case enums.FPDF_PAGEOBJ_FORM:
		inner := placed()
		for i := range ask(p.pdfPage, p.reader.FPDFFormObj_CountObjects, requests.FPDFFormObj_CountObjects{PageObject: object}).Count {
			request := requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)}
			p.add(ask(p.pdfPage, p.reader.FPDFFormObj_GetObject, request).PageObject, inner)
		}
	case enums.FPDF_PAGEOBJ_IMAGE:
		area := areaOf(placed().box(0, 0, 1, 1))
		if p.pictures, p.covered = append(p.pictures, object), p.covered+area; area >= p.half {
			p.typed = nil
		}
	case enums.FPDF_PAGEOBJ_TEXT:
		p.texts++
		mode := ask(p.pdfPage, p.reader.FPDFTextObj_GetTextRenderMode, requests.FPDFTextObj_GetTextRenderMode{PageObject: object})
		if mode.TextRenderMode != enums.FPDF_TEXTRENDERMODE_INVISIBLE {
			p.typed = append(p.typed, object)
		}
	default:
		p.hasShapes = true
	}
}

func (p *picturePage) hasOnlyAStamp() bool {
	text := ask(p.pdfPage, p.reader.FPDFText_LoadPage, requests.FPDFText_LoadPage{Page: p.page}).TextPage
	defer ask(p.pdfPage, p.reader.FPDFText_ClosePage, requests.FPDFText_ClosePage{TextPage: text})
	letters := 0
	for _, object := range p.typed {
		letters += len(ask(p.pdfPage, p.reader.FPDFTextObj_GetText, requests.FPDFTextObj_GetText{PageObject: object, TextPage: text}).Text)
		if letters > mostStampLetters {
			return false
		}
	}
	return true
}
