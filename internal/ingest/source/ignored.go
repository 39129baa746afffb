package source

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"larkmoor.example/picket/internal/ingest/ignored"
)

// ignoredColumn copies nothing, and refuses a value that may say that its document ends: a date, or any words.
func ignoredColumn(about ignored.Column, path []string, t parquet.Type) column {
	spell := endSpellerFor(t)
	if spell == nil {
		return nil
	}
	now, hasWords := time.Now(), holdsText(t) || t.Kind() == parquet.Boolean
	return func(_ *row, values []parquet.Value) error {
		for _, v := range values {
			if v.IsNull() {
				continue
			}
			if cell := spell(v); about.MayEnd(cell, now) || hasWords && cell != "" && about.MayQualify(cell) {
				return fmt.Errorf("the column %q has %.80q, so it may say when this document ends, and ignoring it would serve the document for good; "+
					"if so, call it expires_at, and if not, pass --ignore-column %q", strings.Join(path, "."), cell, path[0]+ignored.NoEnd)
			}
		}
		return nil
	}
}

// endSpellerFor returns nil for a type that can hold neither a date nor a word.
func endSpellerFor(t parquet.Type) func(parquet.Value) string {
	_, isDecimal := logicalType(t).(*format.DecimalType)
	switch read := timeReaderFor(t, time.UTC); {
	case holdsText(t):
		return func(v parquet.Value) string { return strings.TrimSpace(v.String()) }
	case read != nil:
		return func(v parquet.Value) string {
			at, _ := read(v) // only text and other zones can fail
			return at.UTC().Format(time.RFC3339)
		}
	case isDecimal && numberSpellerFor(t) != nil:
		return func(v parquet.Value) string {
			digits, _ := numberSpellerFor(t)(v) // a decimal never fails
			return digits
		}
	case t.Kind() == parquet.Float:
		return func(v parquet.Value) string { return strconv.FormatFloat(float64(v.Float()), 'f', -1, 32) }
	case t.Kind() == parquet.Int32 || t.Kind() == parquet.Int64 || t.Kind() == parquet.Boolean:
		return parquet.Value.String
	case t.Kind() == parquet.Double:
		return func(v parquet.Value) string { return strconv.FormatFloat(v.Double(), 'f', -1, 64) }
	}
	return nil
}
