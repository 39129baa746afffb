package extract

import (
	"image"
	"slices"
	"strings"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// A formField is a box of a form, and what it shows.
type formField struct {
	area image.Rectangle
	// tick is set for a box that can be ticked. Any other has words.
	tick  string
	words []word
	// isFilled says that the file holds a value for it, which its words may fail to show.
	isFilled bool
	// typed is the value of a field that takes any text.
	typed string
}

// asideNotes are the annotations that add nothing to what a page says.
var asideNotes = []enums.FPDF_ANNOTATION_SUBTYPE{
	enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_TEXT, enums.FPDF_ANNOT_SUBTYPE_POPUP,
	enums.FPDF_ANNOT_SUBTYPE_HIGHLIGHT, enums.FPDF_ANNOT_SUBTYPE_UNDERLINE, enums.FPDF_ANNOT_SUBTYPE_SQUIGGLY,
}

// eachAnnotation goes from the last to the first, so that visit may have one removed by returning false.
func (p *pdfPage) eachAnnotation(visit func(note references.FPDF_ANNOTATION, kind enums.FPDF_ANNOTATION_SUBTYPE) bool) {
	count := ask(p, p.reader.FPDFPage_GetAnnotCount, requests.FPDFPage_GetAnnotCount{Page: p.page}).Count
	for i := count - 1; i >= 0; i-- {
		opened, err := p.reader.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: p.page, Index: i})
		if err != nil { // the list may hold a null
			continue
		}
		note := opened.Annotation
		stays := visit(note, ask(p, p.reader.FPDFAnnot_GetSubtype, requests.FPDFAnnot_GetSubtype{Annotation: note}).Subtype)
		if ask(p, p.reader.FPDFPage_CloseAnnot, requests.FPDFPage_CloseAnnot{Annotation: note}); !stays {
			ask(p, p.reader.FPDFPage_RemoveAnnot, requests.FPDFPage_RemoveAnnot{Page: p.page, Index: i})
		}
	}
}

func (p *pdfPage) isHidden(note references.FPDF_ANNOTATION) bool {
	flags := ask(p, p.reader.FPDFAnnot_GetFlags, requests.FPDFAnnot_GetFlags{Annotation: note}).Flags
	return flags&(enums.FPDF_ANNOT_FLAG_HIDDEN|enums.FPDF_ANNOT_FLAG_NOVIEW) != 0
}

// readAnnotations finds what they strike out. A stamp, a typed note, a drawing or any other kind gets a doubt.
func (p *pdfPage) readAnnotations(drawn *drawnPage) (hasFields bool) {
	p.eachAnnotation(func(note references.FPDF_ANNOTATION, kind enums.FPDF_ANNOTATION_SUBTYPE) bool {
		switch {
		case kind == enums.FPDF_ANNOT_SUBTYPE_STRIKEOUT, kind == enums.FPDF_ANNOT_SUBTYPE_REDACT:
			p.struck = append(p.struck, p.struckBy(note)...)
		case kind == enums.FPDF_ANNOT_SUBTYPE_WIDGET:
			hasFields = true
		case !slices.Contains(asideNotes, kind) && !p.isHidden(note):
			drawn.doubts = append(drawn.doubts, "what is stamped, typed, drawn or attached on top of a page")
			if kind != enums.FPDF_ANNOT_SUBTYPE_WATERMARK {
				p.addSketch(note)
			}
		}
		return true
	})
	return hasFields
}

// readFields reads what fields show, which may differ from their values: an amount has its format, and a choice its label.
// PDFium draws and reads them only once they are part of the page, so this changes the page, and comes last.
func (p *pdfPage) readFields(views ...view) {
	form := ask(p, p.reader.FPDFDOC_InitFormFillEnvironment,
		requests.FPDFDOC_InitFormFillEnvironment{Document: p.document, FormFillInfo: noViewer}).FormHandle
	p.eachAnnotation(func(note references.FPDF_ANNOTATION, kind enums.FPDF_ANNOTATION_SUBTYPE) bool {
		if kind != enums.FPDF_ANNOT_SUBTYPE_WIDGET || p.isHidden(note) {
			return !p.isHidden(note) // it may cover a field
		}
		field, hasWords := p.fieldOf(form, note)
		for _, v := range views {
			field.area = v.areaOf(note)
			v.drawn.fields = append(v.drawn.fields, field)
		}
		return hasWords
	})
	ask(p, p.reader.FPDFDOC_ExitFormFillEnvironment, requests.FPDFDOC_ExitFormFillEnvironment{FormHandle: form})
	ask(p, p.reader.FPDFPage_Flatten, requests.FPDFPage_Flatten{Page: p.page, Usage: requests.FPDFPage_FlattenUsageNormalDisplay})
	for _, v := range views {
		v.readAnswers(v.drawn)
	}
}

// readAnswers gives each field the words that it has added to the page.
func (p *pdfPage) readAnswers(drawn *drawnPage) {
	fields := drawn.fields
	p.ground = colourPicture{} // it lacks the fields' own lines
	isOwn := map[image.Rectangle]bool{}
	for _, w := range drawn.words {
		for _, letter := range w.letters {
			isOwn[letter] = true
		}
	}
	for _, w := range p.words() {
		if w = w.without(isOwn); len(w.letters) == 0 {
			continue
		}
		middle := middleOf(w.box())
		if i := slices.IndexFunc(fields, func(f formField) bool { return f.tick == "" && middle.In(f.area) }); i >= 0 {
			fields[i].words = append(fields[i].words, w)
		} else { // it has run out of its box
			drawn.doubts = append(drawn.doubts, formAnswer)
		}
	}
	drawn.filledIn = &drawnPage{picture: p.draw()}
}

// without returns a word that belongs to no page, and lacks some letters.
func (w word) without(letters map[image.Rectangle]bool) word {
	rest := word{startsLine: w.startsLine, invisible: w.invisible}
	for i, letter := range w.letters {
		if !letters[letter] {
			rest.letters, rest.reading = append(rest.letters, letter), append(rest.reading, w.reading[i])
		}
	}
	rest.spelling = rest.reading
	return rest
}

func middleOf(box image.Rectangle) image.Point { return box.Min.Add(box.Max).Div(2) }

func (p *pdfPage) fieldOf(form references.FPDF_FORMHANDLE, note references.FPDF_ANNOTATION) (_ formField, hasWords bool) {
	var field formField
	entry := func(key string) string {
		return ask(p, p.reader.FPDFAnnot_GetStringValue, requests.FPDFAnnot_GetStringValue{Annotation: note, Key: key}).Value
	}
	// PDFium knows a field's kind and value, which it may inherit, unless the file's list of fields lacks it.
	kind, value := enums.FPDF_FORMFIELD_TYPE_UNKNOWN, entry("V")
	known, err := p.reader.FPDFAnnot_GetFormFieldType(&requests.FPDFAnnot_GetFormFieldType{FormHandle: form, Annotation: note})
	if err == nil {
		kind = known.FormFieldType
		held, err := p.reader.FPDFAnnot_GetFormFieldValue(&requests.FPDFAnnot_GetFormFieldValue{FormHandle: form, Annotation: note})
		if err == nil {
			value = held.FormFieldValue
		}
	}
	isOn := func(state string) bool { return state != "" && state != "Off" }
	switch state := entry("AS"); {
	case kind == enums.FPDF_FORMFIELD_TYPE_PUSHBUTTON:
	case kind == enums.FPDF_FORMFIELD_TYPE_CHECKBOX && state == "Off" && isOn(value):
		field.isFilled = true // readers differ about it
	case state != "" && kind != enums.FPDF_FORMFIELD_TYPE_TEXTFIELD:
		field.tick = tickBox(isOn(state))
	case kind == enums.FPDF_FORMFIELD_TYPE_CHECKBOX:
		field.tick = tickBox(isOn(value))
	case kind == enums.FPDF_FORMFIELD_TYPE_LISTBOX, kind == enums.FPDF_FORMFIELD_TYPE_RADIOBUTTON:
		field.isFilled = true // only its look says what is chosen
	default:
		if field.isFilled, hasWords = value != "", true; kind == enums.FPDF_FORMFIELD_TYPE_TEXTFIELD {
			field.typed = value
		}
	}
	return field, hasWords
}

// noViewer has the callbacks that PDFium requires of a viewer of forms.
var noViewer = structs.FPDF_FORMFILLINFO{
	FFI_Invalidate:         func(references.FPDF_PAGE, float64, float64, float64, float64) {},
	FFI_SetCursor:          func(enums.FXCT) {},
	FFI_SetTimer:           func(int, func(int)) int { return 0 },
	FFI_KillTimer:          func(int) {},
	FFI_GetLocalTime:       func() structs.FPDF_SYSTEMTIME { return structs.FPDF_SYSTEMTIME{} },
	FFI_GetPage:            func(references.FPDF_DOCUMENT, int) *references.FPDF_PAGE { return nil },
	FFI_GetRotation:        func(references.FPDF_PAGE) enums.FPDF_PAGE_ROTATION { return enums.FPDF_PAGE_ROTATION_NONE },
	FFI_ExecuteNamedAction: func(string) {},
}

// answerOf returns the words that stand for a field.
func (p *drawnPage) answerOf(field formField, b *builder) []word {
	words := p.filledIn.shownWords(field.words, func() { b.doubt(maybeHidden) })
	sign := field.tick
	switch {
	// A program may have changed the value and not the look, and then viewers differ about which they show.
	case len(words) > 0 && (field.typed == "" || unformatted(field.typed) == unformatted(segment{words: words}.text())):
		return words
	case field.isFilled:
		b.doubt(formAnswer)
		sign = gap
	case sign == "" || !field.area.Overlaps(p.picture.Rect):
		return nil
	}
	// A box is taller than the letters beside it.
	area := field.area
	area.Min.Y, area.Max.Y = area.Min.Y+area.Dy()/6, area.Max.Y-area.Dy()/6
	return []word{{reading: []string{sign}, letters: []image.Rectangle{area}, startsLine: true}}
}

func unformatted(text string) string {
	parts := strings.FieldsFunc(text, func(r rune) bool { return !isAlphanumeric(r) })
	return strings.Trim(strings.Join(parts, ""), "0")
}

// withAnswer puts an answer after the nearest word to its left, or else before that to its right, or else after that above it.
func withAnswer(words, answer []word) []word {
	if len(answer) == 0 {
		return words
	}
	const otherLine = 1 << 20
	first := answer[0].box()
	at, nearest := 0, 4*otherLine
	for i, w := range words {
		box, place, distance := w.box(), i+1, nearest
		switch {
		case isLevel(box, first) && box.Min.X <= first.Min.X:
			distance = first.Min.X - box.Min.X
		case isLevel(box, first):
			place, distance = i, otherLine+box.Min.X-first.Min.X
		case box.Max.Y <= middleOf(first).Y && (i+1 == len(words) || words[i+1].startsLine):
			distance = 2*otherLine + first.Min.Y - box.Max.Y
		}
		if distance < nearest {
			at, nearest = place, distance
		}
	}
	if at < len(words) {
		words[at].startsLine = true
	}
	return slices.Insert(words, at, answer...)
}
