package extract

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

var characters = map[string]string{"tab": "\t", "ptab": "\t", "cr": "\n", "br": "\n", "noBreakHyphen": "-"}

func (w *wordReader) readRun(run *element, at place) {
	shown := w.isRunShown(run, at)
	if at.isUnsure {
		shown = min(shown, maybe)
	}
	for _, e := range run.Children {
		w.readInRun(e, run, shown, at)
	}
}

func (w *wordReader) readInRun(e, run *element, shown truth, at place) {
	switch name := e.name(); {
	case name == "fldChar":
		w.markField(e, shown)
	case name == "instrText":
		w.addFieldCode(e.Text)
	case name == "lastRenderedPageBreak":
		isMidway := w.hasWords
		w.laidOut = true
		w.breakPage(at.inCell)
		w.isContinuation = w.isContinuation || isMidway && !w.hasWords
	case shown == no || w.inFieldCode():
	case name == "br" && e.attribute("type") == "page":
		if w.breakPage(at.inCell); w.hasWords {
			w.write("\n")
		}
	case name == "t":
		w.cite(e)
		w.writeRunText(inFont(w.fontOf(run, at), strings.ReplaceAll(e.Text, "\n", " ")), run, shown, at)
	case name == "sym":
		w.writeRunText(symbolOf(e), run, shown, at)
	case characters[name] != "":
		w.write(characters[name])
	case w.notes[name] != nil:
		note := w.notes.take(e)
		if note == nil {
			w.doubt("a note that the file lacks")
		}
		w.asides = append(w.asides, func() { w.read(note, place{paper: w.paper}) })
	case name == "AlternateContent":
		for _, c := range alternative(e).children() {
			w.readInRun(c, run, shown, at)
		}
	case name == "drawing", name == "pict":
		w.pictures++
		w.endsInPicture = w.endsInPicture || e.child("inline") != nil || e.child("shape", "imagedata") != nil
		for _, shape := range e.Children {
			w.readShape(shape, place{paper: at.paper, isUnsure: !w.asPrevious && w.margins.mayBeOffPage(shape, at.inCell)})
		}
	case name == "object", name == "contentPart":
		w.omit(embeddedPart)
	default:
		w.readElement(e, at)
	}
}

func (w *wordReader) fontOf(run *element, at place) string {
	for _, fonts := range append([]*element{run.child("rPr", "rFonts")}, w.inherited(run, at, "rFonts")...) {
		if font := cmp.Or(fonts.attribute("asciiTheme"), fonts.attribute("ascii"), fonts.attribute("hAnsi")); font != "" {
			return font
		}
	}
	return ""
}

func symbolOf(e *element) string {
	code, err := strconv.ParseUint(e.attribute("char"), 16, 16)
	if err != nil {
		return "\ufffd"
	}
	return inFont(e.attribute("font"), string(rune(code)))
}

func (w *wordReader) writeRunText(text string, run *element, shown truth, at place) {
	// A writer may also raise text by hand. The unit is half a point.
	const leastRaise = 4
	switch align := w.runProperty(run, at, "vertAlign").value(); {
	case align == "superscript", run.child("rPr", "position").number(0) >= leastRaise && isAlphanumeric(w.lastLetter()):
		text = raised(text, w.lastLetter())
	case align == "subscript":
		text = lowered(text, w.lastLetter())
	}
	w.writeIf(shown, text)
}

// readShape looks through a part of a drawing for what has text.
func (w *wordReader) readShape(e *element, at place) {
	switch name := e.name(); {
	case name == "Fallback" || isHiddenShape(e):
	case name == "txbxContent":
		w.asides = append(w.asides, func() { w.read(e, at) })
	case name == "p":
		w.asides = append(w.asides, func() { w.readElement(e, at) })
	case name == "graphicData" && !isPlainGraphic(e), name == "textpath", name == "control", name == "contentPart":
		w.doubt(embeddedPart)
	default:
		if isLargePicture(e) {
			w.doubt(largePicture)
		}
		inside := at
		inside.paper = w.shapeGround(e, at.paper)
		for _, part := range e.Children {
			w.readShape(part, inside)
		}
	}
}

// isPlainGraphic is true of pictures and shapes, but not of charts, diagrams and the like.
func isPlainGraphic(graphic *element) bool {
	uri := graphic.attribute("uri")
	kind := uri[strings.LastIndex(uri, "/")+1:]
	return slices.Contains([]string{"", "picture", "wordprocessingShape", "wordprocessingGroup", "wordprocessingCanvas"}, kind)
}

// isLargePicture is true of one that takes about a third of a page.
func isLargePicture(e *element) bool {
	const unitsPerInch, leastSquareInches = 914400.0, 30
	width, _ := strconv.ParseFloat(e.child("extent").attribute("cx"), 64) // no size is a small one
	height, _ := strconv.ParseFloat(e.child("extent").attribute("cy"), 64)
	return width*height >= leastSquareInches*unitsPerInch*unitsPerInch && e.find("blip") != nil
}

// readFormula writes fractions, powers, subscripts, square roots and brackets on one line.
func (w *wordReader) readFormula(e *element, at place) {
	part := func(name string) string { return w.inline(func() { w.read(e.child(name), at) }) }
	switch name := e.name(); {
	case e.child(name+"Pr", "ctrlPr", "del") != nil:
	case name == "oMathPara":
		for _, line := range e.Children {
			w.write("\n")
			w.readElement(line, at)
		}
		w.write("\n")
	case name == "f" && e.child("fPr", "type").value() != "noBar":
		w.writeTerms(part("num"), "/", part("den"))
	case name == "sSup":
		w.writeTerms(part("e"), "^", part("sup"))
	case name == "sSub":
		w.writeTerms(part("e"), "_", part("sub"))
	case name == "rad" && e.child("deg").find("t") == nil:
		w.write("√(" + part("e") + ")")
	case name == "d" && e.child("e") == e.lastChild("e"):
		bracket := func(end, usual string) string {
			if own := e.child("dPr", end); own != nil {
				return own.value()
			}
			return usual
		}
		w.write(bracket("begChr", "(") + part("e") + bracket("endChr", ")"))
	default:
		w.omit(formulaPart)
	}
}
