package extract

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

// mostTags bounds the memory that one part's tree takes.
const mostTags = 4_000_000

// An element is any of a Word file's XML, by its local name. A nil one is empty.
type element struct {
	XMLName    xml.Name
	Attributes []xml.Attr `xml:",any,attr"`
	Children   []*element `xml:",any"`
	Text       string     `xml:",chardata"`
}

func (e *element) children() []*element {
	if e == nil {
		return nil
	}
	return e.Children
}

// child follows a path of names down.
func (e *element) child(names ...string) *element {
	for _, name := range names {
		i := slices.IndexFunc(e.children(), func(c *element) bool { return c.XMLName.Local == name })
		if i < 0 {
			return nil
		}
		e = e.Children[i]
	}
	return e
}

func (e *element) lastChild(name string) *element {
	for _, c := range slices.Backward(e.children()) {
		if c.XMLName.Local == name {
			return c
		}
	}
	return nil
}

func (e *element) name() string { return e.XMLName.Local }

// find returns the first element of a name at any depth.
func (e *element) find(name string) *element {
	for _, c := range e.children() {
		if c.name() == name {
			return c
		}
		if found := c.find(name); found != nil {
			return found
		}
	}
	return nil
}

// number returns an element's value, or else a default.
func (e *element) number(otherwise int) int {
	if n, err := strconv.Atoi(e.value()); err == nil {
		return n
	}
	return otherwise
}

func (e *element) attribute(name string) string {
	if e != nil {
		for _, a := range e.Attributes {
			if a.Name.Local == name {
				return a.Value
			}
		}
	}
	return ""
}

func (e *element) value() string { return e.attribute("val") }

// isOn reads a property that is true unless it says otherwise.
func (e *element) isOn() bool {
	return e != nil && !slices.Contains([]string{"0", "false", "off"}, e.value())
}

// by indexes an element's children by one of their attributes.
func (e *element) by(attribute string) map[string]*element {
	found := map[string]*element{}
	for _, c := range e.children() {
		found[c.attribute(attribute)] = c
	}
	return found
}

// A wordFile is a zip of XML parts. It keeps the first error.
type wordFile struct {
	zip *zip.Reader
	err error
}

// spelling returns a part's name as the archive has it, which may be in another case.
func (f *wordFile) spelling(name string) (_ string, exists bool) {
	if _, err := fs.Stat(f.zip, name); err == nil {
		return name, true
	}
	if i := slices.IndexFunc(f.zip.File, func(file *zip.File) bool { return strings.EqualFold(file.Name, name) }); i >= 0 {
		return f.zip.File[i].Name, true
	}
	return name, false
}

// optionalPart is for one that has no bearing on what is shown.
func (f *wordFile) optionalPart(name string) *element {
	return (&wordFile{zip: f.zip}).part(name)
}

// part returns nil for one that is missing.
func (f *wordFile) part(name string) *element {
	if f.err != nil || name == "" {
		return nil
	}
	name, _ = f.spelling(name)
	file, err := f.zip.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		f.err = fmt.Errorf("it lacks its part %s", name)
		return nil
	}
	var data []byte
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(io.LimitReader(file, maxText+1))
	}
	if len(data) > maxText || bytes.Count(data, []byte("<")) > mostTags {
		f.err = errTooLarge
		return nil
	}
	root := &element{}
	if err == nil {
		err = xml.Unmarshal(data, root)
	}
	if err != nil {
		f.err = fmt.Errorf("its part %s is damaged: %w", name, err)
	}
	return root
}

// related returns the names of the parts that one part refers to, by the last word of their type.
func (f *wordFile) related(name string) map[string]string {
	names := map[string]string{}
	for _, r := range f.eachRelation(name) {
		names[r.kind] = r.part
	}
	return names
}
