package synonym

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file has a rule on each line. That covers Solr's and Elasticsearch's files, and a spreadsheet with a rule in each row
// however it was saved. No entry can hold a separator or a quotation mark, so a cell that has one is refused, unless it is
// its row's only cell: nothing tells a list of entries from "Harlow, Mead and Thorne".
const (
	separators  = ",;\t|，、；"
	quotes      = `"“”„«»「」『』`
	commentMark = "#"
	arrow       = "=>"
)

// heading matches a spreadsheet's first row, such as "Term,Synonym 1,Synonym 2", and the line by which Excel names its separator.
var heading = regexp.MustCompile(`(?i)^sep=.?$|(^|[` + separators + `])\s*"?synonym(s|[ _]?\d+)?"?\s*($|[` + separators + `])`)

// ParseLine reads "car, vehicle" or "TP => third party".
func ParseLine(line string) (*Rule, error) {
	before, after, isOneWay := strings.Cut(line, arrow)
	r := &Rule{Words: entriesOf(before), Finds: entriesOf(after)}
	switch {
	case strings.Count(line, `"`)%2 == 1:
		return nil, errors.New("a quotation mark has no partner, as when a cell has several lines")
	case hasDividedCell(line):
		return nil, errors.New("a cell has a comma or another separator: give each entry a cell of its own, and write a name without its commas")
	case isOneWay && len(r.Finds) == 0:
		return nil, errors.New("nothing follows " + arrow)
	}
	return checked(r)
}

// padding matches the tabs that only align a file, which separate no cells.
var padding = regexp.MustCompile(`\s*([,;]|` + arrow + `)\s*`)

func isSeparator(r rune) bool { return strings.ContainsRune(separators, r) }

// hasDividedCell reports whether a line has separators of two kinds: different marks, or both within and outside quotes.
func hasDividedCell(line string) bool {
	type kind struct {
		mark   rune
		quoted bool
	}
	kinds, quoted := map[kind]bool{}, false
	for _, r := range padding.ReplaceAllString(strings.Trim(line, separators+" "), "$1") {
		if quoted = quoted != (r == '"'); isSeparator(r) {
			kinds[kind{r, quoted}] = true
		}
	}
	return len(kinds) > 1
}

func entriesOf(text string) (entries []string) {
	for cell := range strings.FieldsFuncSeq(text, isSeparator) {
		entries = append(entries, strings.Trim(tidy(cell), quotes+" "))
	}
	return slices.DeleteFunc(entries, func(entry string) bool { return entry == "" })
}

// ParseFile reads a file's text. It passes over comments, empty rows and a heading.
func ParseFile(name, text string) (rules []*Rule, _ error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for i, line := range strings.Split(text, "\n") {
		line = withoutComment(line)
		if len(entriesOf(line)) == 0 || len(rules) == 0 && heading.MatchString(line) {
			continue
		}
		r, err := ParseLine(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, i+1, err)
		}
		rules = append(rules, r)
	}
	return rules, nil
}

// comment is a whole line, or else begins with a mark that stands alone. So "C#" and "form #12" get an error, and aren't cut short.
var comment = regexp.MustCompile(`^\s*"?` + commentMark + `.*|\s` + commentMark + `(\s.*)?$`)

func withoutComment(line string) string { return comment.ReplaceAllString(line, "") }
