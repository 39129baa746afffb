package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A row is one row of a Parquet file. Its doc has no chunks.
type row struct {
	doc          *picketv1.Document
	chunk        *picketv1.Chunk
	position     *int64
	keys, values []string
}

// A column copies one leaf column's values into a row. It is nil for an ignored one.
type column func(r *row, values []parquet.Value) error

var columnAliases = map[string]string{"document_id": "id", "embedding": "vector"}

// findColumns returns a column for each leaf of the schema.
func findColumns(schema *parquet.Schema, ignored []string) ([]column, error) {
	var columns []column
	source := map[string]string{} // which of the file's columns gives each field
	for _, path := range schema.Columns() {
		name := strings.ToLower(path[0])
		if name == "__index_level_0__" || slices.ContainsFunc(ignored, func(n string) bool { return strings.EqualFold(n, name) }) {
			columns = append(columns, nil)
			continue
		}
		name = cmp.Or(columnAliases[name], name)
		if other, ok := source[name]; ok && other != path[0] {
			return nil, fmt.Errorf("the columns %q and %q both give the %s; pass --ignore-column for one", other, path[0], name)
		}
		source[name] = path[0]
		leaf, _ := schema.Lookup(path...)
		leaf.Path = path // Lookup keeps only its last part
		c, takes := columnFor(name, leaf)
		switch {
		case holdsOnlyNulls(leaf.Node.Type()):
			c = nil
		case takes == "":
			return nil, fmt.Errorf("the column %q is unknown; remove it, or pass --ignore-column %q", path[0], path[0])
		case c == nil:
			return nil, fmt.Errorf("the column %q holds %s, and must hold %s", path[0], leaf.Node.Type(), takes)
		}
		columns = append(columns, c)
	}
	if source["id"] == "" {
		return nil, errors.New(`the file has no column "id"`)
	}
	return columns, nil
}

// holdsOnlyNulls recognises the type that Arrow gives a column without values.
func holdsOnlyNulls(t parquet.Type) (only bool) {
	if logical := t.LogicalType(); logical != nil {
		_, only = logical.Value.(*format.NullType)
	}
	return only
}

// columnFor says what a known column takes, and returns nil if the leaf holds something else.
func columnFor(name string, leaf parquet.LeafColumn) (c column, takes string) {
	kind, repeated := leaf.Node.Type().Kind(), leaf.MaxRepetitionLevel
	text := kind == parquet.ByteArray && repeated == 0
	integer := (kind == parquet.Int32 || kind == parquet.Int64) && repeated == 0
	when := func(fits bool, c column) column {
		if fits {
			return c
		}
		return nil
	}
	switch name {
	case "id":
		return when(text || integer, scalar(func(r *row, v parquet.Value) { r.doc.Id = v.String() })), "strings or integers"
	case "title":
		return when(text, scalar(func(r *row, v parquet.Value) { r.doc.Title = v.String() })), "strings"
	case "text":
		return when(text, scalar(func(r *row, v parquet.Value) { r.chunk.Text = v.String() })), "strings"
	case "chunk":
		return when(integer, scalar(func(r *row, v parquet.Value) { r.position = new(v.Int64()) })), "integers"
	case "source_version":
		return when(integer, readSourceVersion), "integers"
	case "vector":
		return when(repeated == 1 && (kind == parquet.Float || kind == parquet.Double), readVector), "lists of 32-bit or 64-bit floats"
	case "expires_at":
		return when(repeated == 0, expiryColumn(leaf.Node.Type())), "timestamps, dates or strings"
	case "metadata":
		return when(kind == parquet.ByteArray, metadataColumn(leaf)), "a map or struct of strings"
	}
	return nil, ""
}

func scalar(set func(*row, parquet.Value)) column {
	return func(r *row, values []parquet.Value) error {
		set(r, values[0])
		return nil
	}
}

func readSourceVersion(r *row, values []parquet.Value) error {
	if values[0].Int64() < 0 {
		return errors.New("source_version is negative")
	}
	r.doc.SourceVersion = new(values[0].Uint64())
	return nil
}

func readVector(r *row, values []parquet.Value) error {
	r.chunk.Vector = make([]float32, len(values))
	for i, v := range values {
		switch v.Kind() {
		case parquet.Float:
			r.chunk.Vector[i] = v.Float()
		case parquet.Double:
			r.chunk.Vector[i] = float32(v.Double())
		default:
			return errors.New("the vector holds a null")
		}
	}
	return nil
}

func expiryColumn(t parquet.Type) column {
	set := func(at func(parquet.Value) time.Time) column {
		return scalar(func(r *row, v parquet.Value) { r.doc.ExpiresAt = timestamppb.New(at(v)) })
	}
	if t.Kind() == parquet.ByteArray {
		return readSpeltExpiry
	}
	if t.LogicalType() == nil {
		return nil
	}
	switch logical := t.LogicalType().Value.(type) {
	case *format.DateType:
		return set(func(v parquet.Value) time.Time { return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.Int32())) })
	case *format.TimestampType:
		switch logical.Unit.Value.(type) {
		case *format.MilliSeconds:
			return set(func(v parquet.Value) time.Time { return time.UnixMilli(v.Int64()) })
		case *format.MicroSeconds:
			return set(func(v parquet.Value) time.Time { return time.UnixMicro(v.Int64()) })
		case *format.NanoSeconds:
			return set(func(v parquet.Value) time.Time { return time.Unix(0, v.Int64()) })
		}
	}
	return nil
}

func readSpeltExpiry(r *row, values []parquet.Value) error {
	if len(values[0].ByteArray()) == 0 {
		return nil
	}
	at, err := parseTime(values[0].String())
	r.doc.ExpiresAt = timestamppb.New(at)
	return err
}

// metadataColumn reads a field of a struct, or the keys or values of a map.
func metadataColumn(leaf parquet.LeafColumn) column {
	field := leaf.Path[len(leaf.Path)-1]
	switch {
	case len(leaf.Path) == 2 && leaf.MaxRepetitionLevel == 0:
		return scalar(func(r *row, v parquet.Value) { r.keys, r.values = append(r.keys, field), append(r.values, v.String()) })
	case leaf.MaxRepetitionLevel != 1 || field != "key" && field != "value":
		return nil
	}
	return func(r *row, values []parquet.Value) error {
		for _, v := range values {
			if field == "key" {
				r.keys = append(r.keys, string(v.ByteArray()))
			} else {
				r.values = append(r.values, string(v.ByteArray()))
			}
		}
		return nil
	}
}

func readRow(columns []column, values parquet.Row) (r *row, err error) {
	r = &row{doc: &picketv1.Document{}, chunk: &picketv1.Chunk{}}
	values.Range(func(i int, values []parquet.Value) bool {
		if columns[i] != nil && (len(values) > 1 || !values[0].IsNull()) {
			err = columns[i](r, values)
		}
		return err == nil
	})
	if err == nil && len(r.keys) != len(r.values) {
		return nil, errors.New("a metadata key has no value")
	}
	if err == nil && len(r.keys) > 0 {
		r.doc.Metadata = make(map[string]string, len(r.keys))
		for i, key := range r.keys {
			r.doc.Metadata[key] = r.values[i]
		}
	}
	return r, err
}
