// Package textfile reads input files as UTF-8.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"larkmoor.example/picket/internal/base/refusal"
)

// ErrEncoding is for bytes that are no text. Guessing a code page could turn one id into another.
var ErrEncoding = errors.New("the text is not UTF-8, nor UTF-16 with a byte-order mark; save the file as UTF-8")

// ErrLineEnds is for files as the classic Mac OS saved them.
var ErrLineEnds = errors.New("lines end in a bare carriage return; save the file with Unix or Windows line ends")

// Decode follows and drops a byte-order mark. Other bytes pass as they are.
func Decode(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Check returns ErrEncoding unless decoded bytes are text. UTF-16 without a mark shows as NULs.
func Check(text []byte) error {
	if !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return ErrEncoding
	}
	return nil
}

// A Position is where something stands in the input.
type Position struct {
	File string
	// Line counts from 1, and is a row's number in a table. It is 0 for a whole file.
	Line int
}

func (p Position) String() string {
	if p.Line == 0 {
		return p.File
	}
	return fmt.Sprintf("%s:%d", p.File, p.Line)
}

// Wrap puts the position before an error's message.
func (p Position) Wrap(err error) error {
	if err == nil {
		return nil
	}
	if refusal.ReasonOf(err) != "" { // its code means nothing to the file's author
		return fmt.Errorf("%s: %s", p, refusal.Message(err))
	}
	return fmt.Errorf("%s: %w", p, err)
}
