package extract

import (
	"cmp"
	"slices"
	"strings"
)

// A wordField has a code, and then usually the result that Word last worked out, as ordinary text.
type wordField struct {
	code      string
	hasResult bool
	// form has the state of a form's box or list, which have no result.
	form  *element
	shown truth
}

// silentFields show nothing unless they have a result.
var silentFields = strings.Fields("XE TC TA RD SET ASK ADVANCE PRIVATE ADDIN PRINT HYPERLINK TOC FORMTEXT PAGE NUMPAGES PAGEREF")

func (f *wordField) kind() string {
	for word := range strings.FieldsSeq(f.code) {
		return strings.ToUpper(word)
	}
	return ""
}

// hidesResult is true of the fields whose result is a value that they keep for others to show.
func (w *wordReader) hidesResult(f *wordField) bool {
	return !w.asPrevious && (f.kind() == "SET" || f.kind() == "ASK")
}

func (w *wordReader) inFieldCode() bool {
	return slices.ContainsFunc(w.fields, func(f *wordField) bool { return !f.hasResult })
}

func (w *wordReader) addFieldCode(code string) {
	const longest = 64 // only its first word counts
	if last := len(w.fields) - 1; last >= 0 && len(strings.TrimSpace(w.fields[last].code)) < longest {
		w.fields[last].code += code
	}
}

func (w *wordReader) markField(mark *element, shown truth) {
	switch kind, last := mark.attribute("fldCharType"), len(w.fields)-1; {
	case kind == "begin":
		w.fields = append(w.fields, &wordField{form: mark.child("ffData"), shown: shown})
	case last < 0:
	case kind == "separate":
		// Some writers repeat a box or a list as a result, which is then passed over.
		form := w.fields[last].form
		w.fields[last].hasResult = form.child("checkBox") == nil && form.child("ddList") == nil && !w.hidesResult(w.fields[last])
	default:
		field := w.fields[last]
		if w.fields = w.fields[:last]; !field.hasResult && !w.inFieldCode() && field.shown != no {
			w.writeField(field)
		}
	}
}

func (w *wordReader) readSimpleField(e *element, at place) {
	field := &wordField{code: e.attribute("instr"), shown: yes}
	if w.hidesResult(field) {
		return
	}
	if w.read(e, at); e.find("r") == nil && !w.inFieldCode() {
		w.writeField(field)
	}
}

// writeField is for a field without a result.
func (w *wordReader) writeField(f *wordField) {
	box, list := f.form.child("checkBox"), f.form.child("ddList")
	switch kind := f.kind(); {
	case box != nil:
		w.writeIf(f.shown, " "+tickBox(cmp.Or(box.child("checked"), box.child("default")).isOn())+" ")
	case list != nil:
		entries := slices.DeleteFunc(slices.Clone(list.Children), func(e *element) bool { return e.name() != "listEntry" })
		if chosen := cmp.Or(list.child("result"), list.child("default")).number(0); 0 <= chosen && chosen < len(entries) {
			w.writeIf(f.shown, entries[chosen].value())
		} else {
			w.omit(formAnswer)
		}
	case kind != "" && !slices.Contains(silentFields, kind):
		w.omit("a field that has no stored result")
	}
}
