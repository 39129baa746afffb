package extract

import (
	"cmp"
	"encoding/xml"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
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
func (w *wordReader) isStale(control *element) bool {
	properties := control.child("sdtPr")
	binding := properties.child("dataBinding")
	store := w.stores[strings.ToUpper(binding.attribute("storeItemID"))]
	if store == nil || cmp.Or(properties.child("picture"), properties.child("repeatingSection")) != nil {
		return false
	}
	value, exists := valueAt(store, binding.attribute("xpath"))
	isUnfilled := value == "" && properties.child("showingPlcHdr").isOn()
	return exists && !isUnfilled && !shows(properties, textIn(control.child("sdtContent")), value)
}

// shows reports whether a control's text stands for a value, which each kind of control stores in its own form.
func shows(properties *element, text, value string) bool {
	if box := properties.child("checkbox"); box != nil {
		return showsTick(box, text, value)
	}
	if isSameDay(properties.child("date").attribute("fullDate"), value) {
		return true
	}
	choices, rich := cmp.Or(properties.child("dropDownList"), properties.child("comboBox")), &element{}
	if label := choices.by("value")[value].attribute("displayText"); label != "" {
		value = label
	} else if xml.Unmarshal([]byte(value), rich) == nil && rich.name() == "package" {
		value = textIn(rich.find("body"))
	}
	return bareLetters(value) == bareLetters(text)
}

func showsTick(box *element, text, value string) bool {
	isTicked, _ := strconv.ParseBool(strings.TrimSpace(value)) // anything else is no tick
	opposite := cmp.Or(box.child("checkedState").value(), "2612")
	if isTicked {
		opposite = cmp.Or(box.child("uncheckedState").value(), "2610")
	}
	sign, _ := strconv.ParseInt(opposite, 16, 32) // a malformed one is in no text
	return box.child("checked").isOn() == isTicked && text != string(rune(sign))
}

// isSameDay allows for document systems that store a local midnight in UTC.
func isSameDay(a, b string) bool {
	const farthestZone = 14 * time.Hour
	first, second := storedTime(a), storedTime(b)
	isWrittenAlike := first.Format(time.DateOnly) == second.Format(time.DateOnly)
	return !first.IsZero() && (isWrittenAlike || first.Sub(second).Abs() <= farthestZone)
}

// storedTime returns the zero time for text that is none.
func storedTime(text string) time.Time {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02Z07:00", time.DateOnly} {
		if t, err := time.Parse(layout, strings.TrimSpace(text)); err == nil {
			return t
		}
	}
	return time.Time{}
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
