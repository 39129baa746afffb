// Package display lays out results and reports for a terminal.
package display

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rivo/uniseg"
	"golang.org/x/term"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Safe makes users' text fit to print on one line: it can't move the cursor,
// change colours or reverse what follows.
func Safe(text string) string {
	return strings.Map(func(r rune) rune {
		if steersTerminal(r) {
			return unicode.ReplacementChar
		}
		return r
	}, strings.Join(strings.Fields(text), " "))
}

// SafeLines is Safe for a message of several lines, whose layout it keeps.
func SafeLines(text string) string {
	return strings.Map(func(r rune) rune {
		if steersTerminal(r) && r != '\n' && r != '\t' {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

func steersTerminal(r rune) bool { return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) }

// EscapeJSON writes as escapes the controls that JSON allows raw in a string: DEL, C1 and those of
// bidirectional text. A program reads the same values as before.
func EscapeJSON(encoded []byte) []byte {
	escaped := make([]byte, 0, len(encoded))
	for _, r := range string(encoded) {
		if r >= unicode.MaxASCII && steersTerminal(r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, r)
		} else {
			escaped = utf8.AppendRune(escaped, r)
		}
	}
	return escaped
}

// JSON prints a value or a protobuf message, indented and safe for a terminal.
func JSON(out io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		data, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(data)
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := out.Write(EscapeJSON(encoded.Bytes()))
	return err
}

// width is the number of columns that out has, or a readable number if it is no terminal.
func width(out io.Writer) int {
	if file, ok := out.(*os.File); ok {
		if columns, _, err := term.GetSize(int(file.Fd())); err == nil && columns > 0 {
			return columns
		}
	}
	return 120
}

// wrap breaks text at spaces into lines of at most the given width, except where
// one word is wider.
func wrap(text string, width int) []string {
	lines := []string{""}
	for word := range strings.FieldsSeq(text) {
		last := &lines[len(lines)-1]
		switch {
		case *last == "":
			*last = word
		case uniseg.StringWidth(*last)+1+uniseg.StringWidth(word) <= width:
			*last += " " + word
		default:
			lines = append(lines, word)
		}
	}
	return lines
}

// table prints rows in aligned columns. The last column wraps, and a newline in
// it starts a new line.
func table(out io.Writer, rows [][]string) error {
	const gap, narrowest = 2, 40
	last := len(rows[0]) - 1
	widths := make([]int, last)
	indent := 0
	for i := range widths {
		for _, row := range rows {
			widths[i] = max(widths[i], uniseg.StringWidth(row[i])+gap)
		}
		indent += widths[i]
	}
	var page bytes.Buffer
	for _, row := range rows {
		margin := ""
		for i, cell := range row[:last] {
			margin += cell + strings.Repeat(" ", widths[i]-uniseg.StringWidth(cell))
		}
		for paragraph := range strings.SplitSeq(row[last], "\n") {
			for _, line := range wrap(paragraph, max(width(out)-indent, narrowest)) {
				fmt.Fprintln(&page, strings.TrimRight(margin+line, " "))
				margin = strings.Repeat(" ", indent)
			}
		}
	}
	_, err := boldSequences.WriteString(out, page.String())
	return err
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// Command spells a command line so that it can be pasted into a shell.
func Command(words ...string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		if quoted[i] = word; !plainWord.MatchString(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
