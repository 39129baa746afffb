package extract

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
)

// A password turns a Word file into the container of the older format, with a stream of this name.
const oldContainer, encryptedStream = "\xd0\xcf\x11\xe0", "EncryptedPackage"

// Word reads a DOCX file, as it would be with every change accepted. It leaves out headers and footers.
func Word(data []byte) (Text, error) {
	f, err := openWordFile(data)
	if err != nil {
		return Text{}, err
	}
	top := f.related("")
	main := cmp.Or(top["officeDocument"], "word/document.xml")
	parts := f.related(main)
	document, sheet, numbering := f.part(main), f.part(parts["styles"]), f.part(parts["numbering"])
	footnotes, endnotes := f.part(parts["footnotes"]), f.part(parts["endnotes"])
	body, statedPages := document.child("body"), f.optionalPart(top["extended-properties"]).child("Pages")
	if f.err == nil && body == nil {
		f.err = errors.New("it is no Word document")
	}
	if f.err != nil {
		return Text{}, f.err
	}
	styles := &wordStyles{
		styles: sheet.by("styleId"), defaults: sheet.child("docDefaults", "rPrDefault", "rPr"),
		defaultStyle: defaultParagraphStyle(sheet),
		theme:        f.optionalPart(parts["theme"]).child("themeElements", "clrScheme"),
		paper:        hexColour(document.child("background").attribute("color")).over(&white),
	}
	earlier := readEarlierWord(body, styles, notesOf(footnotes, endnotes), statedPages)
	page := marginsOf(body)
	read := func(b builder, covered map[*element]bool, stores map[string]*element) *builder {
		w := &wordReader{
			builder: b, wordStyles: styles, notes: notesOf(footnotes, endnotes), lists: newWordLists(numbering, styles),
			covered: covered, margins: page, stores: stores, stale: map[*element]bool{},
		}
		w.read(body, place{paper: w.paper})
		if w.addAsides(); w.inFieldCode() {
			w.doubt("what follows a field that is never closed")
		}
		w.dropUnsurePages(w.Paragraphs, statedPages, w.page, w.size)
		return &w.builder
	}
	cited := newCitations(earlier)
	previous := read(builder{page: 1, cited: cited, asPrevious: true}, nil, nil)
	styles.knowsEffects = true
	covered, stores := coveredParagraphs(body, page, sheet.child("docDefaults"), styles.styles[styles.defaultStyle]), f.stores(top)
	return read(builder{page: 1, cited: cited}, covered, stores).finishAfter(earlier, previous, func() *builder {
		return read(builder{page: 1, cited: cited, asRecent: true}, covered, stores)
	})
}

func openWordFile(data []byte) (*wordFile, error) {
	if bytes.HasPrefix(data, []byte(oldContainer)) {
		var name []byte
		for _, unit := range utf16.Encode([]rune(encryptedStream)) {
			name = append(name, byte(unit), 0)
		}
		if bytes.Contains(data, name) {
			return nil, ErrLocked
		}
		return nil, errors.New("it is in Word's old format; save it as DOCX")
	}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, fmt.Errorf("it is no Word file, or is cut short: %w", err)
	}
	return &wordFile{zip: archive}, nil
}

type wordReader struct {
	builder
	*wordStyles
	pageBreaks
	notes wordNotes
	lists *wordLists
	// asides has the notes and text boxes of the open paragraph or row, which are read after it.
	asides []func()
	fields []*wordField
	// covered has the paragraphs that a shape may lie over.
	covered map[*element]bool
	margins margins
	// stores has the XML that content controls are bound to.
	stores map[string]*element
	// stale has the rows and cells that lie in a control whose data has changed.
	stale map[*element]bool
}

// wordNotes has the footnotes and endnotes that are not yet read, by the name and id of their references.
type wordNotes map[string]map[string]*element

func notesOf(footnotes, endnotes *element) wordNotes {
	return wordNotes{"footnoteReference": footnotes.by("id"), "endnoteReference": endnotes.by("id")}
}

func (n wordNotes) take(reference *element) *element {
	notes, id := n[reference.name()], reference.attribute("id")
	note := notes[id]
	delete(notes, id)
	return note
}

var (
	// wrapperParts add nothing to what they hold.
	wrapperParts = strings.Fields(`sdt sdtContent customXml smartTag hyperlink ins moveTo dir ruby rubyBase oMath`)
	// unshownParts hold only what no reader sees.
	unshownParts = strings.Fields(`del moveFrom delText delInstrText rt tblGrid tblPrEx proofErr permStart permEnd
		bookmarkStart bookmarkEnd commentReference annotationRef footnoteRef endnoteRef separator continuationSeparator
		softHyphen fldData`)
)

// isUnshown also knows properties, and the ends of ranges, by their names.
func isUnshown(name string) bool {
	return slices.Contains(unshownParts, name) ||
		strings.HasSuffix(name, "Pr") || strings.HasSuffix(name, "RangeStart") || strings.HasSuffix(name, "RangeEnd")
}

func (w *wordReader) read(parent *element, at place) {
	var runOn []*element
	for _, e := range parent.children() {
		switch {
		case e.name() == "p" && isMarkGone(e) && w.rewords():
			runOn = append(runOn, e)
		case e.name() == "p":
			w.readParagraph(append(runOn, e), at)
			runOn = nil
		case !isUnshown(e.name()):
			w.readParagraph(runOn, at)
			runOn = nil
			w.readElement(e, at)
		}
	}
	w.readParagraph(runOn, at)
}

// isMarkGone reports whether a tracked change has taken a paragraph's end away.
func isMarkGone(p *element) bool {
	return cmp.Or(p.child("pPr", "rPr", "del"), p.child("pPr", "rPr", "moveFrom")) != nil
}

// readElement leaves out, with a doubt, whatever it doesn't know.
func (w *wordReader) readElement(e *element, at place) {
	switch name := e.name(); {
	case isUnshown(name):
	case name == "p":
		w.readParagraph([]*element{e}, at)
	case slices.Contains(wrapperParts, name):
		at.isUnsure = at.isUnsure || name == "sdt" && w.isStale(e)
		w.read(e, at)
	case name == "AlternateContent":
		w.read(alternative(e), at)
	case name == "r":
		w.readRun(e, at)
	case name == "tbl":
		w.readTable(e, at)
	case name == "fldSimple":
		w.readSimpleField(e, at)
	case name == "altChunk", name == "subDoc":
		w.omit(embeddedPart)
	case w.inFieldCode():
	case strings.HasSuffix(e.XMLName.Space, "/math"):
		w.readFormula(e, at)
	default:
		w.omit(unknownPart)
	}
}

// alternative returns one of the forms in which a file has the same content.
func alternative(e *element) *element {
	choice, fallback := e.child("Choice"), e.child("Fallback")
	if choice == nil || choice.find("t") == nil && fallback.find("t") != nil {
		return fallback
	}
	return choice
}

// A script without spaces or capitals shows no cut word. There, a short text without punctuation is taken for a heading,
// if leastStatement bytes follow it.
var unspacedHeading = regexp.MustCompile(`^[^、。，]{0,40}[\p{Han}\p{Hiragana}\p{Katakana}]$`)

const leastStatement = 15

// readParagraph takes one that may be in several parts, of which only the last has kept its end, and so its style.
func (w *wordReader) readParagraph(parts []*element, around place) {
	if len(parts) == 0 {
		return
	}
	p := parts[len(parts)-1]
	at := w.inParagraph(p, around)
	if w.endParagraph(); !at.inCell && w.paragraphProperty(p, at, "pageBreakBefore").isOn() {
		w.breakPage(false)
	}
	w.heading, at.isUnsure = w.isHeading(at), at.isUnsure || w.covered[p]
	w.numberParagraph(p, at)
	afterHeading := false
	for i, part := range parts {
		inside := w.inParagraph(part, around)
		if size, _ := ownText(part); i > 0 && w.hasWords {
			w.endsPart, w.endsHeading = true, afterHeading && !w.isHeading(inside) || size >= leastStatement && unspacedHeading.Match(w.text)
		}
		if part.find("t") != nil {
			afterHeading = w.isHeading(inside)
		}
		inside.isUnsure = inside.isUnsure || w.covered[part]
		w.read(part, inside)
	}
	if w.endsPart = false; w.label != "" && !w.hasWords && at.inCell { // a cell may hold nothing but its row's number
		w.write(w.label)
		w.label = ""
	}
	runsOn := w.hasWords && p.child("pPr", "rPr", "del") != nil
	w.endParagraph()
	w.heading, w.label, w.isContinuation = false, "", runsOn && len(w.asides) == 0
	if !at.inCell {
		w.addAsides()
	}
	if !at.inCell && endsPage(p) {
		w.breakPage(false)
	}
}

func (w *wordReader) addAsides() {
	w.endParagraph()
	asides := w.asides
	w.asides = nil
	for _, read := range asides {
		read()
	}
}

// partsOf returns a table's rows or a row's cells, through any wrappers.
func (w *wordReader) partsOf(parent *element, name string) (parts []*element) {
	for _, e := range parent.children() {
		switch {
		case e.name() == name:
			parts = append(parts, e)
		case slices.Contains(wrapperParts, e.name()):
			inside := w.partsOf(e, name)
			if parts = append(parts, inside...); w.isStale(e) {
				for _, part := range inside {
					w.stale[part] = true
				}
			}
		case !isUnshown(e.name()):
			w.doubt(unknownPart)
		}
	}
	return parts
}

func (w *wordReader) readTable(table *element, at place) {
	w.endParagraph()
	at = at.within(table)
	rows := w.partsOf(table, "tr")
	shown := len(slices.DeleteFunc(slices.Clone(rows), isRowHidden))
	hasMerges := shown < len(rows) && table.find("vMerge") != nil
	var above []cell
	for _, at.row = range rows {
		if isRowHidden(at.row) {
			if hasMerges && w.rewords() { // it may end a merged cell
				above = w.readCells(above, at)
			}
			continue
		}
		w.rowBroke = w.rowBroke && at.inCell
		above = w.readCells(above, at)
		if w.addRow(above, shown == 1); !at.inCell {
			w.addAsides()
		}
	}
}

// readCells returns a cell for each column of a row.
func (w *wordReader) readCells(above []cell, at place) []cell {
	blanks := func(n int) []cell { return make([]cell, min(max(n, 0), mostColumns)) }
	cells := blanks(at.row.child("trPr", "gridBefore").number(0))
	parts := w.partsOf(at.row, "tc")
	for _, e := range parts {
		inside, merge := at, e.child("tcPr", "vMerge")
		inside.inCell, inside.paper = true, w.cellShade(e, at).over(at.paper)
		inside.isUnsure = at.isUnsure || w.stale[at.row] || w.stale[e] || !w.asPrevious && isRowFlat(at.row) || w.mayStyleHide(e, at) ||
			!w.asPrevious && isMergedAway(e)
		switch column := len(cells); {
		case e.child("tcPr", "cellDel") != nil:
			cells = append(cells, cell{})
		case merge != nil && merge.value() != "restart" && column < len(above):
			cells = append(cells, above[column].repeated())
		case isRowHidden(at.row):
			cells = append(cells, cell{})
		default:
			cells = append(cells, w.captureCell(func() { w.read(e, inside) }))
		}
		if len(parts) > 1 && len(cells) < mostColumns {
			cells = append(cells, blanks(e.child("tcPr", "gridSpan").number(1)-1)...)
		}
	}
	return cells
}

// pageBreaks counts once what Word marks several times: in each cell of a row, and after a break made by hand.
type pageBreaks struct {
	// sizeAtBreak is how much text there was at the last page break.
	sizeAtBreak int
	// laidOut says that Word has noted where it broke pages, and rowBroke that it has within the open row.
	laidOut, rowBroke bool
}

func (p *pageBreaks) isNewBreak(size int, inCell bool) bool {
	if size == p.sizeAtBreak || inCell && p.rowBroke {
		return false
	}
	p.sizeAtBreak, p.rowBroke = size, inCell
	return true
}

func (w *wordReader) breakPage(inCell bool) {
	if w.isNewBreak(w.size, inCell) {
		w.endParagraph()
		w.page++
	}
}

// dropUnsurePages is for a file whose writer didn't note where its pages break.
func (p *pageBreaks) dropUnsurePages(paragraphs []Paragraph, stated *element, counted, size int) {
	const mostOnAPage = 8000 // bytes
	pages := 0
	if stated != nil {
		pages, _ = strconv.Atoi(stated.Text) // a malformed count says nothing
	}
	if !p.laidOut && (pages > counted || size > counted*mostOnAPage) {
		for i := range paragraphs {
			paragraphs[i].Page = 0
		}
	}
}
