package display

import (
	"io"
	"os"
	"strings"
	"unicode"

	"golang.org/x/term"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// These stand for the escape sequences of bold type until a table has been laid out. They have no width, and Safe
// takes them out of users' text.
const boldOn, boldOff = '\x01', '\x02'

var boldSequences = strings.NewReplacer(string(boldOn), "\x1b[1m", string(boldOff), "\x1b[22m")

func showsBold(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd())) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}

// withMatches is Safe for a cell of a table, with the matches in bold.
func withMatches(text string, matches []*picketv1.Match) string {
	var marked []rune
	for i, r := range []rune(text) {
		if len(matches) > 0 && i == int(matches[0].GetStart()) {
			marked = append(marked, boldOn)
		}
		if steersTerminal(r) && !unicode.IsSpace(r) {
			r = unicode.ReplacementChar
		}
		marked = append(marked, r)
		if len(matches) > 0 && i+1 == int(matches[0].GetEnd()) {
			marked, matches = append(marked, boldOff), matches[1:]
		}
	}
	return strings.Join(strings.Fields(string(marked)), " ")
}
