package extract

import (
	"slices"
	"strings"
)

// An earlierWordReader is frozen. See earlier.go.
type earlierWordReader struct {
	earlierBuilder
	*wordStyles
	notes    wordNotes
	dueNotes []*element
	// fields has, for each field that is open, whether its code is still being read.
	fields []bool
	pageBreaks
}

func readEarlierWord(body *element, styles *wordStyles, notes wordNotes, statedPages *element) *earlierBuilder {
	w := &earlierWordReader{earlierBuilder: newEarlierBuilder(), wordStyles: styles, notes: notes}
	w.page = 1
	w.read(body, place{paper: w.paper})
	w.endParagraph()
	w.dropUnsurePages(w.Paragraphs, statedPages, w.page, w.size)
	return &w.earlierBuilder
}

var (
	earlierUnshownParts = []string{"del", "moveFrom", "Fallback", "pPr", "rPr", "sdtPr", "rt"}
	earlierCharacters   = map[string]string{"tab": " ", "ptab": " ", "cr": "\n", "br": "\n", "noBreakHyphen": "-"}
)

func (w *earlierWordReader) read(parent *element, at place) {
	for _, e := range parent.children() {
		inside := at
		switch name := e.name(); {
		case slices.Contains(earlierUnshownParts, name), name == "tr" && isRowHidden(e):
		case name == "p" && !strings.Contains(e.XMLName.Space, "drawingml"):
			w.readParagraph(e, w.inParagraph(e, at))
		case name == "r":
			w.readRun(e, at)
		case name == "tbl":
			inside = inside.within(e)
			w.read(e, inside)
		case name == "tr":
			w.endParagraph()
			w.rowBroke, inside.row = false, e
			w.read(e, inside)
			w.endParagraph()
		case name == "tc" && e.child("tcPr", "cellDel") == nil:
			w.write(" | ")
			inside.inCell, inside.paper = true, w.cellShade(e, at).over(at.paper)
			w.read(e, inside)
		case name != "tc" && !isHiddenShape(e):
			inside.paper = shapeShade(e, at.paper)
			w.read(e, inside)
		}
	}
}

func (w *earlierWordReader) readParagraph(p *element, at place) {
	if at.inCell {
		w.read(p, at)
		w.write(" ")
		return
	}
	if w.endParagraph(); w.paragraphProperty(p, at, "pageBreakBefore").isOn() {
		w.breakPage(false)
	}
	w.heading = w.isHeading(at)
	w.read(p, at)
	w.endParagraph()
	w.heading = false
	for len(w.dueNotes) > 0 {
		note := w.dueNotes[0]
		w.dueNotes = w.dueNotes[1:]
		w.read(note, place{paper: w.paper})
	}
	if endsPage(p) {
		w.breakPage(false)
	}
}

func (w *earlierWordReader) readRun(run *element, at place) {
	shown := w.isRunShown(run, at)
	for _, e := range run.Children {
		switch name := e.name(); {
		case name == "fldChar":
			w.markField(e.attribute("fldCharType"))
		case name == "lastRenderedPageBreak":
			w.laidOut = true
			w.breakPage(at.inCell)
		case shown == no || slices.Contains(w.fields, true) || slices.Contains(earlierUnshownParts, name):
		case name == "br" && e.attribute("type") == "page":
			w.breakPage(at.inCell)
		case name == "t" && w.runProperty(run, at, "vertAlign").value() == "superscript":
			w.writePiece(e, shown, raisedDigits.Replace(e.Text))
		case name == "t":
			w.writePiece(e, shown, strings.ReplaceAll(e.Text, "\n", " "))
		case earlierCharacters[name] != "":
			w.write(earlierCharacters[name])
		case w.notes[name] != nil:
			w.dueNotes = append(w.dueNotes, w.notes.take(e))
		default:
			w.read(e, place{inCell: at.inCell, paper: at.paper})
		}
	}
}

func (w *earlierWordReader) markField(mark string) {
	switch last := len(w.fields) - 1; {
	case mark == "begin":
		w.fields = append(w.fields, true)
	case last >= 0 && mark == "separate":
		w.fields[last] = false
	case last >= 0:
		w.fields = w.fields[:last]
	}
}

func (w *earlierWordReader) breakPage(inCell bool) {
	if w.isNewBreak(w.size, inCell) {
		w.endParagraph()
		w.page++
	}
}
