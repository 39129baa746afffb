package extract

import (
	"path"
	"regexp"
	"strconv"
	"strings"
)

// stores returns the XML that content controls may be bound to, by its id in capitals.
func (f *wordFile) stores(top map[string]string) map[string]*element {
	found := map[string]*element{
		"{6C3C8BC8-F283-45AE-878A-BAB7291924A1}": f.optionalPart(top["core-properties"]),
		"{6668398D-A668-4E3E-A5EB-62B293D839F1}": f.optionalPart(top["extended-properties"]),
	}
	for _, file := range f.zip.File {
		if strings.EqualFold(path.Dir(file.Name), "customXml") {
			properties := (&wordFile{zip: f.zip}).related(file.Name)["customXmlProps"]
			if id := f.optionalPart(properties).attribute("itemID"); id != "" {
				found[strings.ToUpper(id)] = f.optionalPart(file.Name)
			}
		}
	}
	return found
}

var pathStep = regexp.MustCompile(`^(@?)(?:[^:]+:)?([^\[]+)(?:\[(\d+)\])?$`)

// valueAt follows a path such as /ns0:claim[1]/decision[1], which is the only kind that Word writes.
func valueAt(root *element, xpath string) (value string, exists bool) {
	e := &element{Children: []*element{root}}
	for step := range strings.SplitSeq(strings.TrimPrefix(xpath, "/"), "/") {
		found := pathStep.FindStringSubmatch(step)
		if found == nil {
			return "", false
		}
		if found[1] == "@" {
			return e.attribute(found[2]), true
		}
		position, _ := strconv.Atoi(found[3]) // none is the first
		var named []*element
		for _, c := range e.Children {
			if c.name() == found[2] {
				named = append(named, c)
			}
		}
		if position = max(position, 1); position > len(named) {
			return "", false
		}
		e = named[position-1]
	}
	return e.Text, len(e.Children) == 0
}

// isStale reports whether a content control holds other text than the value that it is bound to, which readers are shown.
// A date, a tick or rich text is stored in another form than it is shown in, so those aren't compared.
func (w *wordReader) isStale(control *element) bool {
	properties := control.child("sdtPr")
	binding := properties.child("dataBinding")
	store := w.stores[strings.ToUpper(binding.attribute("storeItemID"))]
	choices := properties.child("dropDownList")
	if choices == nil {
		choices = properties.child("comboBox")
	}
	if store == nil || properties.child("text") == nil && choices == nil {
		return false
	}
	value, exists := valueAt(store, binding.attribute("xpath"))
	if label := choices.by("value")[value].attribute("displayText"); label != "" {
		value = label
	}
	isUnfilled := value == "" && properties.child("showingPlcHdr").isOn()
	return exists && !isUnfilled && bareLetters(value) != bareLetters(textIn(control.child("sdtContent")))
}

func textIn(parent *element) string {
	var text strings.Builder
	for _, e := range parent.children() {
		if e.name() == "t" {
			text.WriteString(e.Text)
		} else if !isUnshown(e.name()) {
			text.WriteString(textIn(e))
		}
	}
	return text.String()
}
