package display

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strings"
	"text/tabwriter"
)

// A Table prints rows in aligned columns, or as CSV.
type Table struct {
	csv  *csv.Writer
	text *tabwriter.Writer
}

// NewTable begins with a header.
func NewTable(out io.Writer, asCSV bool, columns ...any) *Table {
	t := &Table{text: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	if asCSV {
		t.csv = csv.NewWriter(out)
	}
	t.Row(columns...)
	return t
}

// formula finds what a spreadsheet would run: at the start of a cell, or where another separator would begin one.
// Of several separators in a row, it matches from the last.
var formula = regexp.MustCompile(`(^|[;\t\r\n])([ \f"]*[=+\-@＝＋－＠])`)

// Row adds one. In CSV, whatever could be a formula gets an apostrophe before it.
func (t *Table) Row(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		if row[i] = fmt.Sprint(cell); t.csv == nil {
			row[i] = Safe(row[i])
		} else if strings.ContainsAny(row[i], "=+-@＝＋－＠") {
			row[i] = formula.ReplaceAllString(row[i], "$1'$2")
		}
	}
	if t.csv != nil {
		_ = t.csv.Write(row) // Flush reports it
	} else {
		fmt.Fprintln(t.text, strings.Join(row, "\t"))
	}
}

// Flush prints the rows so far.
func (t *Table) Flush() error {
	if t.csv == nil {
		return t.text.Flush()
	}
	t.csv.Flush()
	return t.csv.Error()
}
