package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/ignored"
)

// A row is one row of a Parquet file. Its doc has no chunks.
type row struct {
	doc                     *picketv1.Document
	chunk                   *picketv1.Chunk
	position                *uint64
	metadata, chunkMetadata pairs
}

// A column copies one leaf column's values into a row. It is nil for one that need not be read.
type column func(r *row, values []parquet.Value) error

var columnAliases = map[string]string{"document_id": "id", "embedding": "vector"}

// findColumns returns a column for each leaf of the schema.
func findColumns(table *parquet.File, options Options) ([]column, error) {
	arrow, err := readArrowSchema(table)
	if err != nil {
		return nil, err
	}
	schema, namesakes := table.Schema(), map[string]int{}
	for _, field := range schema.Fields() {
		namesakes[field.Name()]++
	}
	var columns []column
	source := map[string]string{} // which of the file's columns gives each field
	for _, path := range schema.Columns() {
		name := strings.ToLower(path[0])
		named := func(given string) bool { return strings.EqualFold(given, name) }
		if name == "__index_level_0__" {
			columns = append(columns, nil)
			continue
		}
		leaf, _ := schema.Lookup(path...)
		if about := ignored.Find(options.IgnoredColumns, path[0], path[1:]...); about.IsIgnored {
			columns = append(columns, ignoredColumn(about, path, leaf.Node.Type()))
			continue
		}
		if namesakes[path[0]] > 1 {
			return nil, fmt.Errorf("the file has two columns called %q", path[0])
		}
		name = cmp.Or(columnAliases[name], name)
		if other, ok := source[name]; ok && other != path[0] {
			return nil, fmt.Errorf("the columns %q and %q both give the %s; pass --ignore-column for one", other, path[0], name)
		}
		source[name] = path[0]
		leaf.Path = path // Lookup keeps only its last part
		zone := zoneOf(table, leaf, arrow[path[0]], options.Zone)
		c, takes := columnFor(name, leaf, zone)
		if i := slices.IndexFunc(options.Metadata, named); i >= 0 && takes == "" {
			c, takes = valueColumn(options.Metadata[i], leaf, zone, ofDocument), takesValues
		} else if i := slices.IndexFunc(options.ChunkMetadata, named); i >= 0 && takes == "" {
			c, takes = valueColumn(options.ChunkMetadata[i], leaf, zone, ofChunk), takesValues
		}
		switch {
		case takes == "":
			c = onlyNulls(fmt.Errorf("the column %q is unknown; unless it ends or restricts any document, pass --ignore-column %[1]q, "+
				"or keep it with --metadata or --chunk-metadata", path[0]))
		case arrow[path[0]].countsTime || isInterval(leaf.Node.Type()):
			c = onlyNulls(fmt.Errorf("the column %q holds periods or durations; store them as strings, or as numbers of a known unit", path[0]))
		case c == nil:
			c = onlyNulls(fmt.Errorf("the column %q holds %s, and must hold %s",
				strings.Join(path, "."), leaf.Node.Type(), takes))
		}
		columns = append(columns, c)
	}
	if source["id"] == "" {
		return nil, errors.New(`the file has no column "id"`)
	}
	return columns, nil
}

// zoneOf returns the zone of a column's times, given the operator's. Spark writes INT96 in UTC, and names itself in the footer.
func zoneOf(table *parquet.File, leaf parquet.LeafColumn, arrow arrowColumn, given *time.Location) *time.Location {
	isSparks := func(entry format.KeyValue) bool { return strings.HasPrefix(entry.Key, "org.apache.spark.") }
	isInUTC := arrow.hasZonedTimes && !arrow.hasLocalTimes || slices.ContainsFunc(table.Metadata().KeyValueMetadata, isSparks)
	if leaf.Node.Type().Kind() == parquet.Int96 && isInUTC {
		return time.UTC
	}
	return given
}

// onlyNulls refuses any value. Writers give a column that has none whatever type they like.
func onlyNulls(refusal error) column {
	return func(*row, []parquet.Value) error { return refusal }
}

// columnFor says what a known column takes, and returns nil if the leaf holds something else.
func columnFor(name string, leaf parquet.LeafColumn, zone *time.Location) (c column, takes string) {
	t := leaf.Node.Type()
	when := func(fits bool, c column) column {
		if fits {
			return c
		}
		return nil
	}
	flat := len(leaf.Path) == 1 && leaf.MaxRepetitionLevel == 0
	switch name {
	case "id":
		return when(flat, spelt(spellerFor(t), func(r *row, id string) { r.doc.Id = id })), "strings, numbers, UUIDs or dates"
	case "title":
		return when(flat, spelt(spellerFor(t), func(r *row, title string) { r.doc.Title = title })), "strings"
	case "text":
		return when(flat && holdsText(t), spelt(spellText, func(r *row, text string) { r.chunk.Text = text })), "strings"
	case "chunk":
		return when(flat, counted(name, t, func(r *row, n uint64) { r.position = &n })), "integers"
	case "source_version":
		return when(flat, counted(name, t, func(r *row, n uint64) { r.doc.SourceVersion = &n })), "integers"
	case "vector":
		floats := t.Kind() == parquet.Float || t.Kind() == parquet.Double || holdsHalves(t)
		return when(floats && leaf.MaxRepetitionLevel == 1, readVector), "lists of floats"
	case "expires_at":
		return when(flat, timeColumn(name, t, zone, func(r *row, at *timestamppb.Timestamp) { r.doc.ExpiresAt = at })), takesTimes
	case "moved_at":
		return when(flat, timeColumn(name, t, zone, func(r *row, at *timestamppb.Timestamp) { r.doc.MovedAt = at })), takesTimes
	case "moved_from":
		return when(flat || isList(leaf), spelt(spellerFor(t), addOldID)), "ids, or lists of ids"
	case "metadata":
		return metadataColumn(leaf, zone, ofDocument), "a map of single values, or a struct of " + takesValues
	case "chunk_metadata":
		return metadataColumn(leaf, zone, ofChunk), "a map or struct of single values"
	}
	return nil, ""
}

// spelt returns nil without a speller.
func spelt(spell speller, set func(*row, string)) column {
	if spell == nil {
		return nil
	}
	return func(r *row, values []parquet.Value) (err error) {
		for _, v := range values {
			text := "" // a key of a map may have no value
			if !v.IsNull() {
				if text, err = spell(v); err != nil {
					return err
				}
			}
			set(r, text)
		}
		return nil
	}
}

// counted reads a whole number that isn't negative. It returns nil for a type that holds no numbers.
func counted(name string, t parquet.Type, set func(*row, uint64)) column {
	spell := numberSpellerFor(t)
	if spell == nil {
		return nil
	}
	return func(r *row, values []parquet.Value) error {
		text, err := spell(values[0])
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		n, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("%s is %s, and must be a whole number that isn't negative", name, text)
		}
		set(r, n)
		return nil
	}
}

func readVector(r *row, values []parquet.Value) error {
	r.chunk.Vector = make([]float32, len(values))
	for i, v := range values {
		switch v.Kind() {
		case parquet.Float:
			r.chunk.Vector[i] = v.Float()
		case parquet.Double:
			r.chunk.Vector[i] = float32(v.Double())
		case parquet.FixedLenByteArray:
			r.chunk.Vector[i] = float16Of(v)
		default:
			return errors.New("the vector holds a null")
		}
	}
	return nil
}

const takesTimes = "timestamps, dates or strings"

// timeColumn returns nil for a type that holds no times.
func timeColumn(name string, t parquet.Type, zone *time.Location, set func(*row, *timestamppb.Timestamp)) column {
	read, isText := timeReaderFor(t, zone), holdsText(t)
	if read == nil {
		return nil
	}
	return func(r *row, values []parquet.Value) error {
		if isText && len(values[0].ByteArray()) == 0 {
			return nil
		}
		at, err := read(values[0])
		if err != nil {
			return fmt.Errorf("%s %w", name, err)
		}
		set(r, timestamppb.New(at))
		return nil
	}
}

// isList reports whether a leaf is the element of a list of single values, and no part of a map or struct.
func isList(leaf parquet.LeafColumn) bool {
	return leaf.MaxRepetitionLevel == 1 && (len(leaf.Path) == 1 || len(leaf.Path) == 3 && leaf.Path[1] == "list")
}

// addOldID passes over a null or an empty string, which is how tables say that there is none.
func addOldID(r *row, id string) {
	if id != "" {
		r.doc.MovedFrom = append(r.doc.MovedFrom, id)
	}
}

func readRow(columns []column, values parquet.Row) (r *row, err error) {
	r = &row{doc: &picketv1.Document{}, chunk: &picketv1.Chunk{}}
	values.Range(func(i int, values []parquet.Value) bool {
		awaitsValue := len(r.metadata.keys) > len(r.metadata.values) || len(r.chunkMetadata.keys) > len(r.chunkMetadata.values)
		if columns[i] != nil && (len(values) > 1 || !values[0].IsNull() || awaitsValue) {
			err = columns[i](r, values)
		}
		return err == nil
	})
	if err != nil {
		return r, err
	}
	return r, r.finishMetadata()
}
