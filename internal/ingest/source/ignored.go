package source

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkmoor.example/picket/internal/ingest/ignored"
)

// ignoredColumn copies nothing, and refuses a value that may be the time at which its document ends.
func ignoredColumn(about ignored.Column, path []string, t parquet.Type) column {
	spell := dateSpellerFor(t)
	if spell == nil {
		return nil
	}
	now := time.Now()
	return func(_ *row, values []parquet.Value) error {
		for _, v := range values {
			if v.IsNull() {
				continue
			}
			// A longer text is a summary or a body, whose dates are what the document says, unless its heading names an end.
			if cell := spell(v); (about.NamesEnd || len(cell) <= ignored.LongestDate) && about.MayEnd(cell, now) {
				return fmt.Errorf("the column %q has %.80q, so it may say when this document ends, and ignoring it would serve the document for good; "+
					"if so, call it expires_at, and if not, pass --ignore-column %q", strings.Join(path, "."), cell, path[0]+ignored.NoEnd)
			}
		}
		return nil
	}
}

// dateSpellerFor returns nil for a type that can hold no date.
func dateSpellerFor(t parquet.Type) func(parquet.Value) string {
	switch read := timeReaderFor(t, time.UTC); {
	case holdsText(t):
		return func(v parquet.Value) string { return strings.TrimSpace(v.String()) }
	case read != nil:
		return func(v parquet.Value) string {
			at, _ := read(v) // only text and other zones can fail
			return at.UTC().Format(time.RFC3339)
		}
	case t.Kind() == parquet.Int32 || t.Kind() == parquet.Int64:
		return parquet.Value.String
	case t.Kind() == parquet.Double:
		return func(v parquet.Value) string { return strconv.FormatFloat(v.Double(), 'f', -1, 64) }
	}
	return nil
}
