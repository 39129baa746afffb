// Package extract reads the text of PDF, Office and HTML files and of e-mail, as a reader would see it.
// Text that is deleted, hidden or commented out is left out. So is whatever can't be read
// for sure, and then the Text has a doubt that says so.
package extract

import (
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/schema/validate"
)

// maxText bounds a file's text, and each part of it once that is unpacked.
const maxText = validate.MaxRequestBytes

// These are for a sound file whose text can't be had.
var (
	ErrLocked  = errors.New("it is locked; save it without a password")
	ErrScan    = errors.New("it has no text, only pictures; run it through OCR")
	ErrUnclear = errors.New("none of its text is sure to be shown")
)

// IsTextless reports whether an error is one of those.
func IsTextless(err error) bool {
	return errors.Is(err, ErrLocked) || errors.Is(err, ErrScan) || errors.Is(err, ErrUnclear)
}

var errTooLarge = fmt.Errorf("it unpacks to more than %d MiB", maxText>>20)

// A Text is what a file shows.
type Text struct {
	// Title is the file's own, if it has one that readers see.
	Title      string
	Paragraphs []Paragraph
	// Doubts say where this may differ from what a reader sees.
	Doubts []string
	// HasScans says that some pages of a PDF have pictures and no text.
	HasScans bool
	// Earlier is the same file in the wording in which text may have been retracted. See earlier.go.
	Earlier *Text
	// Previous is the same for release 0.1.2. See previous.go.
	Previous *Text
	// Recent has its paragraphs as release 0.3.0 worded them, unless that is today's wording.
	Recent []Paragraph
}

// A Paragraph begins on one page, and leaves it only to finish a sentence.
type Paragraph struct {
	Text    string
	Heading bool
	// Row says that it is a row of a table, with a bar between any two cells and none within one.
	Row bool
	// Page counts from 1, and is 0 if the file doesn't say.
	Page int
	// Section names its sheet, or numbers its slide or how deep it is quoted. A chunk has only one.
	Section string
	// Earlier has the positions of the earlier reading's paragraphs that come from the same part of the file.
	Earlier []int
	// Previous and Recent are the same for those readings.
	Previous, Recent []int
	// pieces has the numbers of the pieces of the file that it cites, until those above are set.
	pieces []int
	// continues says that only the end of a page or column, or a deleted mark, parts it from the paragraph before.
	continues bool
}
