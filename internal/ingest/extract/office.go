package extract

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"strings"
)

// MaxUnpacked bounds what the parts of one workbook or presentation, or of all that are attached to one message, unpack to.
const MaxUnpacked = 512 << 20

// ErrUnpacked is for a file that is past MaxUnpacked.
var ErrUnpacked = fmt.Errorf("it unpacks to more than %d MiB", MaxUnpacked>>20)

// UnpackedSize returns what a zip archive says that it holds, up to just past MaxUnpacked, or 0 for other bytes.
// Reading a part fails once it is longer than the archive says.
func UnpackedSize(data []byte) (size int64) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return 0
	}
	for _, file := range archive.File {
		size += int64(min(file.UncompressedSize64, MaxUnpacked+1))
	}
	return min(size, MaxUnpacked+1)
}

// openOffice opens a workbook or a presentation, which are packed as a Word file is. The format is its extension, in capitals.
func openOffice(data []byte, format string) (*wordFile, error) {
	f, err := openWordFile(data)
	switch {
	case errors.Is(err, ErrLocked):
		return nil, err
	case err != nil && bytes.HasPrefix(data, []byte(oldContainer)):
		return nil, fmt.Errorf("it is in Office's old format; save it as %s", format)
	case err != nil:
		return nil, fmt.Errorf("it is no %s file, or is cut short", format)
	case UnpackedSize(data) > MaxUnpacked:
		return nil, ErrUnpacked
	}
	return f, nil
}

// A relation leads from one part to another. Its kind is the last word of its type.
type relation struct{ kind, part string }

// relations returns those of a part, by their ids.
func (f *wordFile) relations(name string) map[string]relation {
	return maps.Collect(f.eachRelation(name))
}

func (f *wordFile) eachRelation(name string) iter.Seq2[string, relation] {
	return func(yield func(string, relation) bool) {
		folder, base := path.Split(name)
		list := folder + "_rels/" + base + ".rels"
		if _, exists := f.spelling(list); !exists {
			return
		}
		for _, r := range f.part(list).children() {
			target, isAbsolute := strings.CutPrefix(r.attribute("Target"), "/")
			if !isAbsolute {
				target = path.Join(folder, target)
			}
			if !yield(r.attribute("Id"), relation{path.Base(r.attribute("Type")), target}) {
				return
			}
		}
	}
}

// relationID returns an element's r:id, beside which it may have an id of its own.
func (e *element) relationID() string {
	for _, a := range e.Attributes {
		if a.Name.Local == "id" && a.Name.Space != "" {
			return a.Value
		}
	}
	return ""
}

func isFalse(value string) bool { return value == "0" || value == "false" }

// endSection says which section the paragraphs from some position on belong to.
func (b *builder) endSection(first int, section string) {
	b.endParagraph()
	for i := first; i < len(b.Paragraphs); i++ {
		b.Paragraphs[i].Section = section
	}
}
