package keys

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// AppendFolded appends a form of a name that is equal for names that people take for
// the same: those that differ only in case, Unicode form, spaces or invisible characters.
func AppendFolded(out, name []byte) []byte {
	start := len(out)
	for _, c := range name {
		switch {
		case c >= utf8.RuneSelf:
			return append(out[:start], strings.Map(dropBlank, PlainForm(string(name)))...)
		case 'A' <= c && c <= 'Z':
			out = append(out, c-'A'+'a')
		case dropBlank(rune(c)) >= 0:
			out = append(out, c)
		}
	}
	return out
}

// PlainForm is equal for names that differ only in case or Unicode form.
func PlainForm(name string) string { return cases.Fold().String(norm.NFKD.String(name)) }

func dropBlank(r rune) rune {
	if r <= ' ' || r >= utf8.RuneSelf && (unicode.IsSpace(r) || unicode.Is(unicode.Cf, r)) {
		return -1
	}
	return r
}

// Folded is AppendFolded for a string.
func Folded(name string) string { return string(AppendFolded(nil, []byte(name))) }

// Suggestion offers a known name for an unknown one. Where the two would look alike, it spells out their characters.
func Suggestion(unknown, similar string) string {
	if norm.NFC.String(unknown) == norm.NFC.String(similar) {
		return fmt.Sprintf("did you mean %q? It is in another Unicode form: %+q, not %+q", similar, similar, unknown)
	}
	return fmt.Sprintf("did you mean %q?", similar)
}
